package vfs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// Once shared append mode has ended, buffered appends need the exclusive lock. Its holder can keep that until this node has
// acknowledged a notification. So a refresh does not wait for such appends, and adds their length to the size.

// appendLockWait is the wait of a publication of appends for the exclusive lock. It ends before any of them is written.
type appendLockWait struct{ byteCount int }

// countBlockedBytes returns the length of all buffered appends while they wait for the lock, and otherwise 0. No version
// of the file that was read before the call has any of them.
func (a *appendBuffer) countBlockedBytes() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if lockWait := a.lockWait.Load(); lockWait != nil {
		return uint64(lockWait.byteCount + len(a.data))
	}
	return 0
}

// getAttributesForRefresh is getAttributes without a wait for another node's lock.
func (s *session) getAttributesForRefresh(ctx context.Context, n *inode) (Attributes, error) {
	a := &n.appends
	if !a.isPending.Load() {
		return s.getAttributesWithoutAppends(ctx, n)
	}
	published := make(chan error, 1)
	s.fs.table.retain(n)
	s.tasks.Go(func() {
		defer s.fs.table.release(n)
		published <- n.tryPublishAppends(s.Lifetime, s)
	})
	for {
		if lockWait := a.lockWait.Load(); lockWait != nil {
			attributes, err := s.getAttributesWithoutAppends(ctx, n)
			if attributes.Size += a.countBlockedBytes(); err != nil || a.lockWait.Load() == lockWait {
				return attributes, err
			}
		}
		select {
		case err := <-published:
			if err != nil {
				return Attributes{}, err
			} else if a.retention.GetCause() != retention.None {
				return n.getAttributesWithRetainedAppends(ctx, s)
			}
			return s.getAttributesWithoutAppends(ctx, n)
		case <-ctx.Done():
			return Attributes{}, ctx.Err()
		case <-time.After(kernelcopy.InodeLockPollInterval):
		}
	}
}
