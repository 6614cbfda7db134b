// Package kernelcopy keeps the kernel's copy of each file consistent with the volume: its size, its permissions and its mapped pages.
// It orders replies, fills and invalidations, and knows which of them the kernel may still ignore or apply.
//
// # Lock order
//
//  1. The release of the inode's lock; see metacache.Cache.StartRelease.
//  2. File.dropping.
//  3. The metacache.Inode.Mutex.
//  4. The mutexes of a pageset.Set and of package subscription, those that Content takes, and File.truncationRequestMutex.
//
// File.updating, sizeTracking.lowering and a run of File.refreshes are entered without any of those. The requests that their
// holders cause take the inode's Mutex on other threads.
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
package kernelcopy
