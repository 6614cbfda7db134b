package subscription

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// A full store refuses the key of a subscription or pin, but accepts a deletion. So the opener holds its read horizon, and
// deletes the meta.ClassSubscriptionEpoch key instead. Any node creates that again. The new epoch is confirmed once all
// horizons have reached its revision, because each earlier opener then has its key or has closed the file.
// A writer relies on the absence of keys only in a confirmed epoch, and otherwise notifies all members.

// endSubscriptionEpoch requires a hold on the read horizon that lasts until n has its key. It observes the changes to n that have
// preceded the deletion.
func (m *Manager) endSubscriptionEpoch(ctx context.Context, n *File) error {
	var operation kv.Operation
	operation.Delete(meta.ClassSubscriptionEpoch.Key())
	if _, err := m.incarnation.Client.Apply(ctx, &operation); err != nil { // Each transaction of the Committer has a put.
		return err
	} else if _, err := m.config.Table.ReadPartialView(ctx, n.inode, 0, 0, false); !metacache.IsGone(err) {
		return err
	}
	return nil
}

// advanceEpoch starts an epoch if there is none, and otherwise confirms it if all horizons allow that.
func (m *Manager) advanceEpoch(ctx context.Context) (isConfirmed bool, _ error) {
	key, next := meta.ClassSubscriptionEpoch.Key(), meta.UnconfirmedEpoch
	epoch, err := m.incarnation.Client.ReadKey(ctx, key)
	if err != nil || meta.IsEpochConfirmed(epoch) {
		return err == nil, err
	} else if epoch.Exists() {
		if safeRevision, _, err := alloc.ReadSafeRevision(ctx, m.incarnation.Client); err != nil || safeRevision < epoch.ModRevision {
			return false, err
		}
		next = meta.ConfirmedEpoch
	}
	var operation kv.Operation
	operation.RequireRevision(key, epoch.ModRevision)
	meta.PutEpoch(&operation, next)
	_, err = m.config.Transactions.Commit(&operation) // After a failure, the next notification tries again.
	return err == nil && next == meta.ConfirmedEpoch, nil
}

// notifyInEpoch is lock.Manager.NotifySubscribers, for all members unless the epoch is confirmed.
func (m *Manager) notifyInEpoch(ctx context.Context, n *File, round lock.Round) (lock.Subscribers, error) {
	for round.MayShare = true; ; {
		subscribers, err := m.config.Locks.NotifySubscribers(ctx, n.inode.GetNumber(), round)
		if errors.Is(err, lock.ErrSharedRoundDue) {
			round.MayShare = false
			if stalled, hasEnded := m.tryWaitForSharedRound(ctx); hasEnded {
				// A key from the shared round can be later than the delegates' listing.
				round.FormerHolders, round.MayDelegate = readlease.Holders{Members: stalled}, false
			}
			continue
		} else if !errors.Is(err, lock.ErrUnconfirmedEpoch) {
			return subscribers, err
		}
		if isConfirmed, err := m.advanceEpoch(ctx); err != nil {
			return lock.Subscribers{}, err
		} else if !isConfirmed {
			round.FormerHolders, round.MayShare = readlease.AllHolders, false
		}
	}
}
