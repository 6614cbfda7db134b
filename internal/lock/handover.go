package lock

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// ReleaseRetired deletes the shared locks and queue positions of an incarnation that has ended and has no caches, but is still a member.
// Its background tasks can have been queued, and every later waiter for those inodes would stay behind them.
func ReleaseRetired(ctx context.Context, client *kv.Client, retired uint64) error {
	var keys []string
	for pair, err := range client.Scan(ctx, meta.ClassLock.GetSpan()) {
		if err != nil {
			return err
		} else if meta.GetKeyNumber(pair.Key, 2) == retired {
			keys = append(keys, pair.Key)
		}
	}
	for batch := range slices.Chunk(keys, kv.MaxWidth) {
		var operation kv.Operation
		for _, key := range batch {
			operation.Delete(key)
		}
		if _, err := client.Apply(ctx, &operation); err != nil {
			return err
		}
	}
	return nil
}

// FollowPredecessorNotifications reports the notifications, broadcasts and probes that other nodes send to the retired incarnation of
// this node, until ctx ends. It acknowledges those of this incarnation, which has the same kernel and updates it in each call.
func (m *Manager) FollowPredecessorNotifications(ctx context.Context, serve func(kv.Pair)) {
	i := m.incarnation
	i.Client.Follow(ctx, meta.ClassRecall.Key(i.Predecessor), membership.HeartbeatInterval, func(pair kv.Pair) {
		_, isDelegation := meta.ParseDelegationNumber(meta.GetKeyNumber(pair.Key, 1))
		switch sender := meta.GetKeyNumber(pair.Key, 2); {
		case isWakeUp(pair.Key) || isDelegation || !IsNotification(pair.Key) || sender == i.Predecessor:
		case sender == i.ID:
			go func() {
				var operation kv.Operation
				PlanAcknowledgement(&operation, pair)
				_, _ = i.Committer.Commit(&operation) // After a failure, the key is reported again.
			}()
		default:
			serve(pair)
		}
	})
}

// AdoptAdvisoryLocks replaces the key of the predecessor of i for inode, which may be a delegation, unless locks is empty.
func AdoptAdvisoryLocks(i *membership.Incarnation, inode uint64, locks meta.AdvisoryLocks) error {
	if len(locks) == 0 {
		return nil
	}
	var operation kv.Operation
	operation.RequirePresent(meta.ClassMember.Key(i.Predecessor))
	operation.Delete(meta.ClassAdvisory.Key(inode, i.Predecessor))
	operation.Put(meta.ClassAdvisory.Key(inode, i.ID), locks.Encode())
	if _, err := i.Committer.Commit(&operation); err != nil {
		return fmt.Errorf("take over the advisory locks of inode %d: %w", inode, err)
	}
	return nil
}
