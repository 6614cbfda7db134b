package kernelcopy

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
//   - Otherwise, the kernel's old size is a size limit; see size.go.
//
// The stores beyond the old end must become zeros on every kernel, also if their page is written back before the kernel zeroes it. So
// the writeback of that page ends at the old size until its next fill. The node does not raise the kernel's size meanwhile, and a
// reply that changes the size makes the kernel drop the page before the call returns.

// runningExtension is the state of a SETATTR that has extended the file, until its reply is ready.
type runningExtension struct {
	isRunning atomic.Bool
	// zeroing is set if the kernel has the old size and its page. It is written under the inode's mutex.
	zeroing atomic.Pointer[sizeChange]
}

type sizeChange struct{ oldSize, newSize uint64 }

// extensionReply is a reply with a size above oldSize, which is the kernel's. It has no effect once lastReply differs.
type extensionReply struct {
	reply   *attributeReply
	oldSize uint64
	// keepsLock means that the exclusive lock has kept other nodes' data out of the new range.
	keepsLock bool
}

// getReplySizeLimit returns the offset from which the kernel may truncate or zero the page cache for reply, which may be nil.
func (n *File) getReplySizeLimit(reply *attributeReply) uint64 {
	if extended := n.size.extensionReply.Load(); extended != nil && extended.reply == reply && !extended.keepsLock {
		return min(extended.oldSize, reply.getSizeLimit())
	}
	return reply.getSizeLimit()
}

// delaysRelease reports whether the node keeps its exclusive lock until the kernel has applied reply, which may be nil.
func (n *File) delaysRelease(reply *attributeReply) bool {
	extended := n.size.extensionReply.Load()
	return reply != nil && (reply.kind == allocationReply || (extended != nil && extended.reply == reply && extended.keepsLock))
}

// NoteTruncation requires the inode's mutex and the exclusive lock.
func (n *File) NoteTruncation(oldSize, newSize uint64) {
	z, pages := &n.size, n.pages.Load()
	z.extension.isRunning.Store(newSize > oldSize)
	if newSize > oldSize && pages != nil && pages.Overlaps(pageset.Range{Offset: oldSize, Length: 1}) {
		if pages.staleTailOffset = oldSize; n.getSizeLimit() >= newSize && z.confirmed.CompareAndSwap(oldSize+1, newSize+1) {
			z.extension.zeroing.Store(&sizeChange{oldSize, newSize})
			return
		}
		pages.lowerSizeLimit(oldSize)
	}
	if newSize != oldSize || !z.isConfirmed(oldSize) {
		z.confirmed.Store(0)
	}
}

// lowerSizeLimit requires the inode's mutex.
func (p *Pages) lowerSizeLimit(limit uint64) { p.sizeLimit.Store(min(limit, p.sizeLimit.Load())) }

// noteTailFill requires the inode's mutex. The kernel fills a page only after the writeback of the previous one.
func (p *Pages) noteTailFill(offset, end uint64) {
	if offset <= p.staleTailOffset && p.staleTailOffset < end {
		p.staleTailOffset = 0
	}
}

// keepsOldKernelSize requires the inode's mutex. It reports whether only the reply to an extension may raise the kernel's size.
func (n *File) keepsOldKernelSize() bool {
	reply := n.lastReply.Load()
	return n.size.extension.zeroing.Load() != nil || (n.delaysRelease(reply) && reply.kind == truncationReply)
}

// cancelZeroing requires the inode's mutex. It withdraws the early confirmation by NoteTruncation, unless tryKeepLockForZeroing has succeeded.
func (n *File) cancelZeroing() {
	if cancelled := n.size.extension.zeroing.Swap(nil); cancelled != nil {
		n.size.confirmed.Store(0)
		if pages := n.pages.Load(); pages != nil {
			pages.lowerSizeLimit(cancelled.oldSize)
		}
	}
}

// FinishExtension precedes the reply to a truncating SETATTR, also one that has failed.
func (n *File) FinishExtension() {
	extension := &n.size.extension
	if extension.isRunning.Store(false); extension.zeroing.Load() != nil {
		n.inode.Mutex.MustLock()
		defer n.inode.Mutex.Unlock()
		n.cancelZeroing()
	}
}

// tryKeepLockForZeroing reports whether reply, which has size, may be sent while the kernel has its old size.
func (n *File) tryKeepLockForZeroing(reply *attributeReply, size uint64) bool {
	z := &n.size
	if reply.kind != truncationReply || z.extension.zeroing.Load() == nil {
		return false
	}
	n.inode.Mutex.MustLock()
	defer n.inode.Mutex.Unlock()
	change := z.extension.zeroing.Load()
	if change == nil || change.newSize != size || n.getSizeLimit() < size {
		n.cancelZeroing()
		return false
	}
	z.extensionReply.Store(&extensionReply{reply: reply, oldSize: change.oldSize, keepsLock: true})
	z.extension.zeroing.Store(nil)
	return true
}

// needsRaiseForExtension also reports true for a file without fills, because the first one can be in the kernel's queue.
func (n *File) needsRaiseForExtension() bool {
	if !n.size.extension.isRunning.Load() {
		return false
	}
	return n.subscription.HasReader()
}

// LimitUnappliedExtension requires the inode's mutex, and follows the release or loss of the exclusive lock.
func (n *File) LimitUnappliedExtension() {
	z := &n.size
	n.cancelZeroing()
	if extended := z.extensionReply.Load(); extended != nil && extended.keepsLock {
		z.extensionReply.Store(&extensionReply{reply: extended.reply, oldSize: extended.oldSize})
	}
}
