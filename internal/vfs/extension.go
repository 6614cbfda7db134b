package vfs

import (
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/vfs/pageset"
)

// After a reply with a larger size, Linux 7.3 zeroes its page cache from its own size. It first waits for the fills of those
// pages, and writeback would save the zeros. No page may have another node's data in that range by then, so one of these holds:
//
//   - The node has raised the kernel's size before the reply, and the kernel zeroes nothing.
//   - The kernel has the page of the old end, whose remainder it must zero, because a mapping can store there. The node has held
//     the exclusive lock since the extension, and keeps it until the kernel has applied the reply.
//   - Otherwise, as after a timeout, the kernel's old size is a size limit; see kernel_size.go.

// runningExtension is the state of a SETATTR that has extended the file, until its reply is ready.
type runningExtension struct {
	isRunning atomic.Bool
	// zeroingOffset is 1 plus the old size if sizeTracking.confirmed already has the new one, and otherwise 0.
	zeroingOffset atomic.Uint64
}

// extensionReply is a reply with a size above oldSize, which is the kernel's. It has no effect once lastReply differs.
type extensionReply struct {
	reply   *attributeReply
	oldSize uint64
	// keepsLock means that the exclusive lock has kept other nodes' data out of the new range.
	keepsLock bool
}

// getReplySizeLimit returns the offset from which the kernel may truncate or zero the page cache for reply, which may be nil.
func (n *inode) getReplySizeLimit(reply *attributeReply) uint64 {
	if extended := n.kernel.size.extensionReply.Load(); extended != nil && extended.reply == reply && !extended.keepsLock {
		return min(extended.oldSize, reply.getSizeLimit())
	}
	return reply.getSizeLimit()
}

// delaysRelease reports whether the node keeps its exclusive lock until the kernel has applied reply, which may be nil.
func (n *inode) delaysRelease(reply *attributeReply) bool {
	extended := n.kernel.size.extensionReply.Load()
	return reply != nil && (reply.kind == allocationReply || (extended != nil && extended.reply == reply && extended.keepsLock))
}

// WatchExtensionCall follows a truncating SetAttributes by thread, and precedes its reply. It calls watchCall only if that reply
// delays a release. hasReturned is AllocationCall.HasReturned.
func (fs *FileSystem) WatchExtensionCall(number uint64, thread uint32, watchCall func() (hasReturned func() bool)) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	if reply := n.kernel.lastReply.Load(); n.delaysRelease(reply) && reply.kind == truncationReply && reply.thread == thread {
		// Unlike that of a fallocate, a starved caller does not extend the timeout, because no fill waits for it afterwards.
		reply.call.CompareAndSwap(nil, &AllocationCall{HasReturned: watchCall(), IsStarved: func() bool { return false }})
	}
}

// noteTruncation requires the inode's mutex and the exclusive lock.
func (n *inode) noteTruncation(oldSize, newSize uint64) {
	z, pages := &n.kernel.size, n.kernelPages.Load()
	z.extension.isRunning.Store(newSize > oldSize)
	needsZeroing := newSize > oldSize && pages != nil && pages.Overlaps(pageset.Range{Offset: oldSize, Length: 1})
	if needsZeroing && z.confirmed.CompareAndSwap(oldSize+1, newSize+1) {
		z.extension.zeroingOffset.Store(oldSize + 1)
	} else if newSize != oldSize || !z.isConfirmed(oldSize) {
		z.confirmed.Store(0)
	}
}

// cancelZeroing withdraws the early confirmation by noteTruncation, unless tryKeepLockForZeroing has succeeded.
func (z *sizeTracking) cancelZeroing() {
	if z.extension.zeroingOffset.Swap(0) != 0 {
		z.confirmed.Store(0)
	}
}

// finishExtension precedes the reply to a truncating SETATTR, also one that has failed.
func (z *sizeTracking) finishExtension() {
	z.extension.isRunning.Store(false)
	z.cancelZeroing()
}

// tryKeepLockForZeroing reports whether reply, which has size, may be sent while the kernel has its old size.
func (n *inode) tryKeepLockForZeroing(reply *attributeReply, size uint64) bool {
	z := &n.kernel.size
	if reply.kind != truncationReply || z.extension.zeroingOffset.Load() == 0 {
		return false
	}
	n.mutex.MustLock()
	defer n.mutex.Unlock()
	zeroingOffset := z.extension.zeroingOffset.Swap(0)
	if zeroingOffset == 0 || !z.isConfirmed(size) || n.getSizeLimit() < size {
		z.confirmed.Store(0)
		return false
	}
	z.extensionReply.Store(&extensionReply{reply: reply, oldSize: zeroingOffset - 1, keepsLock: true})
	return true
}

// needsRaiseForExtension also reports true for a file without fills, because the first one can be in the kernel's queue.
func (s *session) needsRaiseForExtension(n *inode) bool {
	if !n.kernel.size.extension.isRunning.Load() {
		return false
	}
	hasReader, _ := n.kernel.subscription.getState(s)
	return hasReader
}

// limitUnappliedExtension requires the inode's mutex, and follows the release or loss of the exclusive lock.
func (n *inode) limitUnappliedExtension() {
	z := &n.kernel.size
	z.cancelZeroing()
	if extended := z.extensionReply.Load(); extended != nil && extended.keepsLock {
		z.extensionReply.Store(&extensionReply{reply: extended.reply, oldSize: extended.oldSize})
	}
}
