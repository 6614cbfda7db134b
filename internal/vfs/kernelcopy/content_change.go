package kernelcopy

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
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

// ContentChange is the bytes that a call writes or zeroes. The zero value changes none.
type ContentChange struct {
	// Offset is the kernel's, also if IsAppend.
	Offset, Length uint64
	IsAppend       bool
	// isWriteRequest means that the kernel then raises its size to offset plus length.
	isWriteRequest bool
	// The call of a write can have other pieces. laterByteCount is the length of those that follow.
	isLaterPiece   bool
	laterByteCount uint64
}

// DescribeWrite returns the change of a WRITE request.
func DescribeWrite(offset uint64, data []byte, isAppend bool) ContentChange {
	return ContentChange{Offset: offset, Length: uint64(len(data)), IsAppend: isAppend, isWriteRequest: true}
}

// AsPiece returns c as a piece of a call, of which remainingByteCount bytes are not yet written.
func (c ContentChange) AsPiece(isLaterPiece bool, remainingByteCount uint64) ContentChange {
	c.isLaterPiece, c.laterByteCount = isLaterPiece, max(remainingByteCount, c.Length)-c.Length
	return c
}

// getRange includes the gap after the end of a file that has size bytes.
func (c ContentChange) getRange(size uint64) pageset.Range {
	if c.IsAppend {
		return pageset.Range{Offset: size, Length: c.Length}
	}
	start := min(c.Offset, size)
	return pageset.Range{Offset: start, Length: c.Offset + c.Length - start}
}

// LockForChange is Files.LockExclusive at an instant when the kernel has no page that change affects.
func (m *Manager) LockForChange(ctx context.Context, n *File, mayShare bool, change ContentChange) error {
	if change != (ContentChange{}) && !change.IsAppend && !change.isWriteRequest {
		return m.lockForAllocation(ctx, n, change)
	}
	return m.lockWithoutAffectedPages(ctx, n, mayShare, change)
}

// lockForAllocation keeps the lock until the kernel has applied the reply to a fallocate. That zeroes the range in the
// page cache, which must not have another node's later write by then.
func (m *Manager) lockForAllocation(ctx context.Context, n *File, change ContentChange) error {
	n.NoteInodeLockHolder()
	if released := n.inode.FindRunningRelease(); released != nil {
		// Otherwise one call after another could keep the lock from a node that waits for it.
		select {
		case <-*released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := m.lockWithoutAffectedPages(ctx, n, false, change)
	if err == nil {
		n.lastReply.Store(&attributeReply{kind: allocationReply})
		if change.Length > 0 {
			n.zeroing.Store(&zeroing{offset: change.Offset, end: change.Offset + change.Length})
		}
	}
	return err
}

// LockInodeAfterAllocation calls lockForRelease, which acquires the inode's Mutex, at an instant when no reply that delaysRelease can reach a page. The call of
// such a reply needs only a CPU and this node's fills, which have the lock, so the wait has no timeout.
func (m *Manager) LockInodeAfterAllocation(n *File, lockForRelease func() error) error {
	needsWait := func() bool {
		// A reader can open the file before the kernel has zeroed the range.
		return n.delaysRelease(n.lastReply.Load()) && n.inode.GetMode() == metacache.Exclusive &&
			(n.content.HasReadableHandle() || (n.zeroing.Load() != nil && n.content.IsOpen()))
	}
	extendRecall := func(progress kernelcall.Progress) error {
		if progress == kernelcall.Runnable {
			m.config.Cache.NoteProgress(n.inode)
		}
		return nil
	}
	for ; ; n.inode.Mutex.Unlock() {
		if needsWait() {
			if err := m.watchAttributeReply(m.incarnation.Lifetime, n, n.subscription.GetOpener(), extendRecall); err != nil {
				return err
			}
		}
		if err := lockForRelease(); err != nil || !needsWait() {
			return err
		}
	}
}

// noteUnappliedZeroing requires the inode's mutex. It precedes the loss of the lock of incarnation.
func (n *File) noteUnappliedZeroing(incarnation uint64) {
	pending := n.zeroing.Load()
	if pending == nil || pending.changeTimeAtRelease != 0 || n.inode.GetMode() != metacache.Exclusive || !n.content.IsOpen() {
		return // A running fallocate keeps its handle open.
	}
	released := &zeroing{pending.offset, pending.end, unknownChangeTime}
	if record := n.content.GetWorkingRecord(); record.Writer == incarnation {
		released.changeTimeAtRelease = record.ChangeTime
	}
	n.zeroing.CompareAndSwap(pending, released)
}

// mayZeroNewerData requires the inode's mutex and a lock. It reports whether the kernel may yet apply the reply to a
// fallocate to the bytes from offset to end, although another node may have written to them since.
func (n *File) mayZeroNewerData(offset, end uint64) bool {
	pending, reply := n.zeroing.Load(), n.lastReply.Load()
	return pending != nil && reply != nil && reply.kind == allocationReply && offset < pending.end && pending.offset < end &&
		pending.changeTimeAtRelease != 0 && pending.changeTimeAtRelease != n.content.GetWorkingRecord().ChangeTime
}

// lockInOrder is Files.LockExclusive. The first piece of a call waits for all, because the others must keep the lock that an appender may need.
func (m *Manager) lockInOrder(ctx context.Context, n *File, mayShare bool, change ContentChange) error {
	if change.IsAppend || change.isLaterPiece {
		return m.files.LockExclusive(ctx, n.inode, mayShare)
	}
	return m.files.LockAfterEarlierAppends(ctx, n.inode, change.Offset+change.Length+change.laterByteCount)
}

func (m *Manager) lockWithoutAffectedPages(ctx context.Context, n *File, mayShare bool, change ContentChange) error {
	if err := m.lockInOrder(ctx, n, mayShare, change); err != nil {
		return err
	}
	for {
		size, pages := n.content.GetWorkingRecord().Size, n.pages.Load()
		var err error
		if end := change.Offset + change.Length; change.isWriteRequest && n.getSizeLimit() < end {
			n.inode.Mutex.Unlock()
			err = m.removeSizeLimit(ctx, n, end)
		} else if affected := change.getRange(size); pages != nil && pages.Overlaps(affected) {
			n.inode.Mutex.Unlock()
			if err = m.lockInodeWithoutPages(ctx, n, affected); err == nil {
				if n.inode.GetMode() == metacache.Exclusive && !n.inode.GetRecord().HasExcessExtentBlocks() {
					continue // No fill has had the mutex since the drop.
				}
				n.inode.Mutex.Unlock()
			}
		} else if pages != nil && pages.mayHaveLateWriteback() { // Another call is dropping pages.
			n.inode.Mutex.Unlock()
			err = m.waitForInvalidatedPages(ctx, n, pages)
		} else {
			if change.IsAppend && change.isWriteRequest && change.Offset > size {
				n.mayBeStale.Store(true)
			}
			return nil
		}
		if err == nil {
			err = m.files.LockExclusive(ctx, n.inode, mayShare)
		}
		if err != nil {
			return err
		}
	}
}
