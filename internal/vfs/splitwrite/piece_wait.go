package splitwrite

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// The kernel ends a write without a request if it cannot pin the next piece. So each piece of a synchronous call can be its
// last, and waits until all kernels have the size. A subscriber's refresh can need the lock, which the node keeps for the next piece.
// If a release waits for that, the wait therefore moves to the end of the call, where the node stops the caller. A caller that cannot be
// stopped keeps waiting, and LockInodeForRelease ends the deadlock.

// pieceWait is the state of those waits for one call.
type pieceWait struct {
	isSystemCall bool
	// delaysReturn means that the caller will be stopped, and blocksRelease that a piece waits beside a release instead.
	delaysReturn, blocksRelease atomic.Bool
}

// isBlockingRelease accepts a nil receiver.
func (w *pieceWait) isBlockingRelease() bool { return w != nil && w.blocksRelease.Load() }

// WaitForKernels follows the publication of the piece before pending. It returns nil only if the call cannot return successfully before
// all kernels have the size. tryDelayReturn, which may be nil, stops the caller at the end of its call while task runs.
func (m *Manager) WaitForKernels(n *File, pending *Write, tryDelayReturn func(task func() error) bool) error {
	w := cmp.Or(pending.sizeWait, &pieceWait{})
	if w.delaysReturn.Load() {
		return nil
	} else if !n.parts.Subscription.IsNotificationDue() && !n.parts.Kernel.HasAppendEnd() {
		return nil
	}
	outcome := m.config.Kernel.StartWait(n.parts.Kernel, func(ctx context.Context) error { return m.sendWrittenSize(ctx, n) })
	defer w.blocksRelease.Store(false)
	for {
		select {
		case err := <-outcome:
			return err
		case <-time.After(pieceDelay):
		}
		if n.parts.Inode.FindRunningRelease() == nil || w.blocksRelease.Load() {
			continue
		} else if w.isSystemCall && tryDelayReturn != nil && tryDelayReturn(func() error { return m.finishCall(n.parts.Inode.GetNumber(), w) }) {
			w.delaysReturn.Store(true)
			return nil
		}
		w.blocksRelease.Store(true)
	}
}

// finishCall runs while the caller is stopped at the end of the call that has w.
func (m *Manager) finishCall(number uint64, w *pieceWait) error {
	inode := m.config.Table.Acquire(number)
	defer m.config.Table.Release(inode)
	n := m.config.GetFile(inode)
	if pending := n.pending.Load(); pending != nil && pending.sizeWait == w {
		n.endIfPending(pending)
	}
	return m.sendWrittenSize(m.incarnation.Lifetime, n)
}

// sendWrittenSize returns once all kernels have the size from this node's publications.
func (m *Manager) sendWrittenSize(ctx context.Context, n *File) error {
	return cmp.Or(m.config.Subscriptions.NotifyAfterChange(ctx, n.parts.Subscription), m.config.Kernel.RaiseSizeAfterAppend(ctx, n.parts.Kernel))
}
