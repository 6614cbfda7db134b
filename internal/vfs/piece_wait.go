package vfs

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// The kernel ends a write without a request if it cannot pin the next piece. So each piece of a synchronous call can be its
// last, and waits until all kernels have the size. A subscriber's refresh can need the lock, which the node keeps for the next piece.
// If a release waits for that, the wait therefore moves to the end of the call, where the node stops the caller. A caller that cannot be
// stopped keeps waiting, and lockInodeForRelease ends the deadlock.

// pieceWait is the state of those waits for one call.
type pieceWait struct {
	isSystemCall bool
	// delaysReturn means that the caller will be stopped, and blocksRelease that a piece waits beside a release instead.
	delaysReturn, blocksRelease atomic.Bool
}

// isBlockingRelease accepts a nil receiver.
func (w *pieceWait) isBlockingRelease() bool { return w != nil && w.blocksRelease.Load() }

// waitForKernels follows the publication of the piece before a. It returns nil only if the call cannot return successfully before
// all kernels have the size. tryDelayReturn is that of the piece's WriteOptions.
func (a *splitAppend) waitForKernels(s *session, tryDelayReturn func(task func() error) bool) error {
	n, w := a.handle.inode, cmp.Or(a.sizeWait, &pieceWait{})
	if w.delaysReturn.Load() {
		return nil
	} else if !n.subscription.IsNotificationDue() && !n.kernel.HasAppendEnd() {
		return nil
	}
	outcome := s.kernel.StartWait(&n.kernel, func(ctx context.Context) error { return n.sendWrittenSize(ctx, s) })
	defer w.blocksRelease.Store(false)
	for {
		select {
		case err := <-outcome:
			return err
		case <-time.After(pieceDelay):
		}
		if n.FindRunningRelease() == nil || w.blocksRelease.Load() {
			continue
		} else if w.isSystemCall && tryDelayReturn != nil && tryDelayReturn(func() error { return a.finishCall(s) }) {
			w.delaysReturn.Store(true)
			return nil
		}
		w.blocksRelease.Store(true)
	}
}

// finishCall runs while the caller is stopped at the end of its call.
func (a *splitAppend) finishCall(s *session) error {
	n := s.fs.table.acquire(a.handle.inode.GetNumber())
	defer s.fs.table.release(n)
	if pending := n.open.splitAppend.Load(); pending != nil && pending.sizeWait == a.sizeWait {
		n.endSplitWrite(pending)
	}
	return n.sendWrittenSize(s.Lifetime, s)
}

// sendWrittenSize returns once all kernels have the size from this node's publications.
func (n *inode) sendWrittenSize(ctx context.Context, s *session) error {
	return cmp.Or(s.subscriptions.NotifyAfterChange(ctx, &n.subscription), s.kernel.RaiseSizeAfterAppend(ctx, &n.kernel))
}
