package vfs

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
)

// The node changes a file's bytes only while the kernel has no page of them, because writeback replaces whole pages. The
// kernel's own invalidation does not suffice: a fault can refill a page before the request, and an append lands elsewhere.

const (
	// zeroedFillTimeout ends a fill's wait for the reply to a fallocate, whose caller can be waiting for the page.
	zeroedFillTimeout = 30 * time.Second
	// unknownChangeTime is the changeTimeAtRelease of a node that has read another node's record before it learned of its fence.
	unknownChangeTime = -1
)

var errUnappliedZeroing = errors.New("the kernel may yet zero the page for a fallocate that preceded another node's write")

// zeroing is the range that the kernel zeroes in its page cache after the reply to a fallocate.
type zeroing struct {
	offset, end uint64
	// changeTimeAtRelease is 0 unless the lock was lost before the kernel was known to have applied the reply.
	changeTimeAtRelease int64
}

// contentChange is the bytes that a call writes or zeroes. The zero value changes none.
type contentChange struct {
	// offset is the kernel's, also if isAppend.
	offset, length uint64
	isAppend       bool
	// isWriteRequest means that the kernel then raises its size to offset plus length.
	isWriteRequest bool
}

func describeWrite(offset uint64, data []byte, isAppend bool) contentChange {
	return contentChange{offset, uint64(len(data)), isAppend, true}
}

// getRange includes the gap after the end of a file that has size bytes.
func (c contentChange) getRange(size uint64) pageset.Range {
	if c.isAppend {
		return pageset.Range{Offset: size, Length: c.length}
	}
	start := min(c.offset, size)
	return pageset.Range{Offset: start, Length: c.offset + c.length - start}
}

// lockForChange is lockExclusive at an instant when the kernel has no page that change affects.
func (s *session) lockForChange(ctx context.Context, n *inode, mayShare bool, change contentChange) error {
	if change != (contentChange{}) && !change.isAppend && !change.isWriteRequest {
		return s.lockForAllocation(ctx, n, change)
	}
	return s.lockWithoutAffectedPages(ctx, n, mayShare, change)
}

// lockForAllocation keeps the lock until the kernel has applied the reply to a fallocate. That zeroes the range in the
// page cache, which must not have another node's later write by then.
func (s *session) lockForAllocation(ctx context.Context, n *inode, change contentChange) error {
	n.noteInodeLockHolder()
	if released := n.released.Load(); released != nil {
		// Otherwise one call after another could keep the lock from a node that waits for it.
		select {
		case <-*released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := s.lockWithoutAffectedPages(ctx, n, false, change)
	if err == nil {
		n.kernel.lastReply.Store(&attributeReply{kind: allocationReply})
		if change.length > 0 {
			n.kernel.zeroing.Store(&zeroing{offset: change.offset, end: change.offset + change.length})
		}
	}
	return err
}

// lockInodeAfterAllocation is lockInodeForRelease at an instant when no reply that delaysRelease can reach a page. The call of
// such a reply needs only a CPU and this node's fills, which have the lock, so the wait has no timeout.
func (s *session) lockInodeAfterAllocation(n *inode) error {
	needsWait := func() bool {
		// A reader can open the file before the kernel has zeroed the range.
		return n.delaysRelease(n.kernel.lastReply.Load()) && n.getMode() == exclusive &&
			n.open.hasHandle(func(h *Handle) bool { return !h.options.IsWriteOnly || n.kernel.zeroing.Load() != nil })
	}
	extendRecall := func(progress kernelcall.Progress) error {
		if progress == kernelcall.Runnable {
			s.noteProgress(n)
		}
		return nil
	}
	for ; ; n.mutex.Unlock() {
		if needsWait() {
			if err := s.watchAttributeReply(s.Lifetime, n, n.kernel.subscription.getOpener(), extendRecall); err != nil {
				return err
			}
		}
		if err := s.lockInodeForRelease(n); err != nil || !needsWait() {
			return err
		}
	}
}

// noteUnappliedZeroing requires the inode's mutex. It precedes the loss of the lock of incarnation.
func (n *inode) noteUnappliedZeroing(incarnation uint64) {
	pending := n.kernel.zeroing.Load()
	if pending == nil || pending.changeTimeAtRelease != 0 || n.getMode() != exclusive || n.open.countHandles() == 0 {
		return // A running fallocate keeps its handle open.
	}
	released := &zeroing{pending.offset, pending.end, unknownChangeTime}
	if record := n.getWorkingRecord(); record.Writer == incarnation {
		released.changeTimeAtRelease = record.ChangeTime
	}
	n.kernel.zeroing.CompareAndSwap(pending, released)
}

// mayZeroNewerData requires the inode's mutex and a lock. It reports whether the kernel may yet apply the reply to a
// fallocate to the bytes from offset to end, although another node may have written to them since.
func (n *inode) mayZeroNewerData(offset, end uint64) bool {
	pending, reply := n.kernel.zeroing.Load(), n.kernel.lastReply.Load()
	return pending != nil && reply != nil && reply.kind == allocationReply && offset < pending.end && pending.offset < end &&
		pending.changeTimeAtRelease != 0 && pending.changeTimeAtRelease != n.getWorkingRecord().ChangeTime
}

func (s *session) lockWithoutAffectedPages(ctx context.Context, n *inode, mayShare bool, change contentChange) error {
	if err := s.lockExclusive(ctx, n, mayShare); err != nil {
		return err
	}
	for {
		size, pages := n.getWorkingRecord().Size, n.kernelPages.Load()
		var err error
		if end := change.offset + change.length; change.isWriteRequest && n.getSizeLimit() < end {
			n.mutex.Unlock()
			err = s.removeSizeLimit(ctx, n, end)
		} else if affected := change.getRange(size); pages != nil && pages.Overlaps(affected) {
			n.mutex.Unlock()
			if err = s.lockInodeWithoutPages(ctx, n, affected); err == nil {
				if n.getMode() == exclusive && !n.record.Load().HasExcessExtentBlocks() {
					continue // No fill has had the mutex since the drop.
				}
				n.mutex.Unlock()
			}
		} else if pages != nil && pages.mayHaveLateWriteback() { // Another call is dropping pages.
			n.mutex.Unlock()
			err = s.waitForInvalidatedPages(ctx, n, pages)
		} else {
			if change.isAppend && change.isWriteRequest && change.offset > size {
				n.kernel.mayBeStale.Store(true)
			}
			return nil
		}
		if err == nil {
			err = s.lockExclusive(ctx, n, mayShare)
		}
		if err != nil {
			return err
		}
	}
}
