// Package vfs implements the file and directory operations of one node. It knows nothing of FUSE.
//
// Operations name inodes by number and return syscall.Errno for outcomes that POSIX defines. Any
// other error is an I/O error. Callers check permissions. When an operation returns the error of
// its context it has had no effect, except that a Sync or Flush continues in the background.
//
// # Packages
//
// This package has the handles and the sequence of each call, and composes packages that own the rest of the state. Each has one
// value for an incarnation, in session, and private state for each inode. They call back through the interfaces that fileHooks and
// fileContent implement. Lowest first:
//
//	metacache                  the inode table, and what each lock and lease allows the node to remember
//	txn                        the commit of each change to an inode or entry
//	namespace                  creates, links, renames, removals and listings
//	filereader                 extents, chunks and readahead
//	pin, subscription          what an open file needs from other nodes
//	appendlog, appendbuffer    shared appends
//	kernelcopy                 the kernel's size, permissions and pages of a file
//	inodelock                  waits for locks, recalls and releases
//	filedata, admission        buffered writes, their publication, and their quotas
//	combining                  overwrites of many nodes that share a commit
//	revocation                 the marks, pins and areas that an ended incarnation leaves
//	splitwrite                 write calls that arrive in several pieces
//	lockrange, writeowner,     advisory locks, and the writes and programs that they protect
//	execution
//
// # Lock order
//
//  1. A change of advisory locks (lockrange), the execution lock (execution), or a listing (namespace).
//  2. The wait of a page fill for its lock (inodelock).
//  3. The publication of shared appends (appendbuffer).
//  4. Tickets (txn, inodelock).
//  5. The release of the inode's lock (metacache), and then the drop of its pages (kernelcopy).
//  6. The metacache.Inode.Mutex, several in order of number. It is held across commits and disk I/O, but never while waiting for another node.
//  7. The data of shared appends (appendbuffer).
//  8. openState.mutex.
//  9. The inner mutexes of all packages, whose comments order them.
package vfs
