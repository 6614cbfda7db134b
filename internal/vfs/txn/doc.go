// Package txn commits each change that a node's calls make to an inode, an entry or a directory's times, and keeps package metacache,
// the usage log and the orphan list consistent with it.
//
//   - Manager.Run repeats an optimistic Transaction on up to two inodes, and recalls other nodes' locks for it.
//   - Manager.CommitRecord writes the next version of a file that the node has locked, or is compacting.
//   - Manager.PlanOrphanChange shrinks or deletes an orphan for package reclaim.
//   - Manager.Commit writes the keys that are no part of a record, such as pins and subscriptions.
//
// A plan declares all its conditions and writes in one kv.Operation. Callers get an opaque Revision.
//
// The first attempt plans from the records of the preceding lookups, and its conditions verify them. A create tests its parent but does
// not rewrite it. A directory that moves to another parent also advances one volume-wide key. That key, or the records of its new
// ancestors, prove that its check for a cycle still holds. If the store rejects a batch as invalid, the node sends each of its operations alone.
//
// # Lock order
//
//  1. Tickets, in order of inode number. They are awaited between two attempts, without any Mutex except those of an inserted inode and its time lease.
//  2. The metacache.Inode.Mutex of the edited inodes, in order of number, until the end of the attempt.
//  3. That of one time lease at a time, and the inner locks of package metacache.
//  4. Manager.mutex, which is a leaf.
package txn
