package lock

import (
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The kernel reports the last close of a file after close(2) has returned, so a stored lock may already have
// ended. A conflict is therefore reported only if it outlasts a recall that was created during the request:
// the holder deletes a recall only after it has completed the closes that preceded it.

// readConfirmedConflict is readConflict for a lock that was held at an instant of the call.
func (a Advisory) readConfirmedConflict(ctx context.Context, request meta.AdvisoryLock) (*advisoryState, *HeldLock, error) {
	var confirmedHolders []uint64
	for {
		state, conflict, err := a.readConflict(ctx, request)
		if err != nil || conflict == nil || slices.Contains(confirmedHolders, conflict.Incarnation) {
			return state, conflict, err
		}
		if confirmedHolders = append(confirmedHolders, conflict.Incarnation); conflict.Incarnation == a.incarnation.ID {
			err = a.waitForCloses(ctx, a.inode)
		} else {
			err = a.waitForNewRecall(ctx, conflict.Incarnation)
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

// waitForNewRecall returns once holder has served a recall that was created during the call, or has been fenced.
// Concurrent callers share recalls.
func (a Advisory) waitForNewRecall(ctx context.Context, holder uint64) error {
	// Both are create revisions of the recall key.
	var awaited, firstSeen int64
	var recall kv.Pair
	for poller := (queuePoller{incarnation: a.incarnation}); !a.incarnation.IsKnownVoid(holder); {
		var err error
		switch {
		case awaited != 0 && recall.CreateRevision != awaited:
			return nil
		case !recall.Exists():
			if awaited, err = a.createRecall(holder, &kv.Operation{}); err != nil && !errors.Is(err, kv.ErrConflict) {
				return err
			}
		case firstSeen == 0:
			firstSeen = recall.CreateRevision
		case recall.CreateRevision != firstSeen:
			awaited = recall.CreateRevision
		}
		if err = poller.sleep(ctx, 0, []uint64{holder}); err == nil {
			recall, err = a.incarnation.Client.ReadKey(ctx, a.getRecallKey(holder))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// createRecall returns kv.ErrConflict if the recall exists, or if holder is no member.
func (a Advisory) createRecall(holder uint64, operation *kv.Operation) (revision int64, err error) {
	operation.RequirePresent(meta.ClassMember.Key(holder))
	operation.RequireRevision(a.getRecallKey(holder), 0)
	operation.Put(a.getRecallKey(holder), nil)
	return a.incarnation.Committer.Commit(operation)
}
