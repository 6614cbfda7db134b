// Package vfs implements the file and directory operations of one node. It knows nothing of FUSE.
//
// Operations name inodes by number and return syscall.Errno for outcomes that POSIX defines. Any
// other error is an I/O error. Callers check permissions. When an operation returns the error of
// its context it has had no effect, except that a Sync or Flush continues in the background.
//
// # Directory times
//
// A directory that has not changed for 1 to 16 s is quiet, and nodes cache its times under a time lease. The first change recalls
// those of other nodes, or waits 2.3 s for that of a dead holder to expire. The holder of a lease also answers small listings from
// memory, and lookups of absent names if it has created the directory.
//
// The GETATTR of a changing directory reads the store, unless /proc shows a call that returns no times, such as open. Each change
// increases the times, whatever the clocks.
//
// # Subscriptions
//
// The kernel answers copy_file_range, asynchronous reads and page faults at the end of a file from its own size, and checks fchmod
// against its own owner. So a node that has a file open for reading subscribes to it with a key. A call that changes the size or
// permissions notifies each subscriber, and waits until that has updated its kernel or is fenced.
//
// A short open under a read lease or lock writes no key. The store tells each writer which nodes have had a lease on the file since
// their read horizon, and they are notified too. A deferred key holds that horizon back, so it can be late by any time.
//
// A rename, link or fsync of a file that another node is writing recalls that node, and then notifies the subscribers itself.
//
// A full etcd refuses the key, but accepts a deletion. So the opener deletes the subscription epoch, a key that each such change
// tests. Writers then notify all members, until every read horizon has passed the start of the next epoch.
//
// A new owner or ACL also reaches the nodes with a pin, and the creator of a recent file. That covers write-only descriptors and
// directories.
//
// # Mapped pages
//
// Pages are filled under the inode's lock, exclusively if they can be written. The node cannot see a store, so it sets a flag in the
// inode, on which another node's read or stat recalls the lock. A recall lets the faulting threads run for up to 50 ms, and then has
// the kernel write back and drop the pages. If a shared log cannot be compacted, read-only pages are filled under the key of a shared
// lock, with the log's gate closed.
//
// Before Linux 6.16 an invalidation misses pages that are queued for writeback. The node waits for those with a direct read of the
// file. It keeps its lock until that read succeeds, and ends its incarnation if it cannot open the file for 30 s.
//
// The kernel suspends writeback until the reply to a truncation, so the node cannot release its lock to the nodes for which that call
// waits. It then replies early, and stops the caller with ptrace as it leaves the kernel. After a wait for appenders the call
// restarts, and after one for subscribers it returns. If the caller cannot be traced, the first fails with EBUSY, and the second with
// EIO after 20 s.
//
// Writeback replaces whole pages, so a write first drops the pages of its range. The kernel also zeroes what a page has beyond its own
// size of the file. So a fill is answered only when that size is current, and the size does not rise while the kernel may still
// truncate its cache to an older reply. A fallocate, or an extension whose last page is cached, keeps the lock until the kernel has
// applied its reply. These waits have no timeout: they end with a request of the next holder of the kernel's lock, or when /proc shows
// that the call has finished.
//
// # Changes of names
//
// Changes are optimistic. The first attempt plans from the records of the preceding lookups, and its conditions verify them. A create
// tests its parent but does not rewrite it. A directory that moves to another parent also advances one volume-wide key. That key, or
// the records of its new ancestors, prove that its check for a cycle still holds. If the store rejects a batch as invalid, the node
// sends each of its operations alone.
//
// A call that waits 50 ms for another node under the kernel's directory lock gets ESTALE. The kernel then unlocks and walks the path
// again, and the node blocks that walk instead.
//
// # Shared appends
//
// When several nodes append to one file, it enters shared append mode. Each node writes its records to its own area and commits an
// append key; the revisions give the order. One node compacts the appends into ordinary chunks in the background.
//
// A truncation waits until other nodes have published their buffered appends.
package vfs
