package vfs

import (
	"context"
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/wait"
)

// Once a successor has the mount, the retired incarnation depends on that process alone: it is renewed while the successor runs, and is
// silent while that is paused or cut off.

// KeepPredecessor renews the lease of the retired incarnation, and returns nil at the end of ctx. Other nodes can be waiting for that
// incarnation, so it fails after timeout without progress of the adoption. A pause or an outage of the store does not count toward that.
func (fs *FileSystem) KeepPredecessor(ctx context.Context, timeout time.Duration) error {
	go fs.releaseRetiredLocks(ctx, fs.config.Membership.Predecessor)
	var adopter *session
	var maxStepCount int64
	for remaining := timeout; remaining > 0; {
		s := fs.session.Load()
		if stepCount := fs.adoptionStepCount.Load(); s != adopter || stepCount > maxStepCount {
			adopter, maxStepCount, remaining = s, stepCount, timeout
		}
		if s.Lifetime.Err() == nil && s.RenewPredecessor(ctx) == nil {
			remaining -= membership.HeartbeatInterval
		}
		if wait.Sleep(ctx, membership.HeartbeatInterval) != nil {
			return nil
		}
	}
	return fmt.Errorf("the takeover has made no progress for %s", timeout)
}

// RevokePredecessor follows the success of the result of AdoptHandles. It returns once the leave of the retired incarnation is recorded, or fs has stopped.
func (fs *FileSystem) RevokePredecessor() {
	for attempt := 0; fs.session.Load().RevokePredecessor(fs.lifetime) != nil && wait.Backoff(fs.lifetime, attempt) == nil; attempt++ {
	}
}

// applyBroadcastsForPredecessor returns once the kernel has the renames and owner changes since the retirement. A revocation of the
// predecessor completes their broadcasts, and the kernel is then updated in the background, as after a fence. So it is
// if the predecessor had not finished such an update.
func (s *session) applyBroadcastsForPredecessor(ctx context.Context) error {
	if err := s.subscriptions.ApplyPendingBroadcasts(ctx); err != nil {
		return err
	} else if isRevoked, err := s.IsRevoked(ctx, s.Predecessor); err != nil || (!isRevoked && !s.fs.HasMissedBroadcasts()) {
		return err
	}
	s.fs.config.Kernel.DropACLs()
	s.startMissedBroadcasts()
	return nil
}
