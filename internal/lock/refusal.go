package lock

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The kernel reports the last close of a file after close(2) has returned, so a stored lock may already have
// ended, unless it IsProcessOwned or HasDescriptor. A conflict with it is therefore reported only if it outlasts a recall that was written
// during the request: the holder deletes a recall only after it has completed the closes that preceded it.

// readConfirmedConflict is readConflict for a lock that was held at an instant of the call.
func (a Advisory) readConfirmedConflict(ctx context.Context, request meta.AdvisoryLock) (*advisoryState, *HeldLock, error) {
	var recalled []uint64
	for {
		state, conflict, err := a.readConflict(ctx, request, &recalled)
		if conflict != nil && a.incarnation.Lifetime.Err() != nil {
			return nil, nil, kv.ErrFenced // A close may have failed to delete this node's lock.
		} else if err != nil || conflict == nil || slices.Contains(recalled, conflict.Incarnation) {
			return state, conflict, err
		}
		if isCurrent, err := a.isKnownCurrent(ctx, conflict); isCurrent || err != nil {
			return state, conflict, err
		}
		if err := a.recallHolders(ctx, conflict.Incarnation); err != nil {
			return nil, nil, err
		}
		recalled = append(recalled, conflict.Incarnation)
	}
}

func mayHaveEnded(lock meta.AdvisoryLock) bool { return !lock.IsProcessOwned && !lock.HasDescriptor }

// MarkDescriptors sets HasDescriptor in those of this node's locks that are in marked, and clears it in the others.
func (a Advisory) MarkDescriptors(ctx context.Context, marked meta.AdvisoryLocks) error {
	return a.updateOwnLocks(ctx, func(state *advisoryState) meta.AdvisoryLocks {
		locks := slices.Clone(state.own)
		for index, lock := range locks {
			lock.HasDescriptor = false
			locks[index].HasDescriptor = !lock.IsProcessOwned && slices.Contains(marked, lock)
		}
		return locks
	})
}

// isKnownCurrent reports whether a close cannot have ended lock. Without its lease, a holder's close leaves the key.
func (a Advisory) isKnownCurrent(ctx context.Context, lock *HeldLock) (bool, error) {
	if mayHaveEnded(lock.AdvisoryLock) {
		return false, nil
	} else if lock.Incarnation == a.incarnation.ID {
		return true, nil
	}
	return a.incarnation.ReadIsResponsive(ctx, lock.Incarnation)
}

// completeCloses is waitForCloses, unless no close can have ended a lock of this node. That wait includes the
// page faults of the file, which may themselves wait for the node that has sent the recall.
func (a Advisory) completeCloses(ctx context.Context) error {
	state, err := a.getState(ctx)
	if err != nil || !slices.ContainsFunc(state.own, mayHaveEnded) {
		return err
	}
	return a.waitForCloses(ctx, a.inode)
}

type recallTarget struct{ inode, holder uint64 }

// recallRound is one recall, which all callers share that asked for it before it began. err is set before done is closed.
type recallRound struct {
	done chan struct{}
	err  error
}

// recallHolders returns once each of holders has served a recall that began during the call, or has been fenced.
func (a Advisory) recallHolders(ctx context.Context, holders ...uint64) error {
	var rounds []*recallRound
	for _, holder := range holders {
		rounds = append(rounds, a.requestRecall(holder))
	}
	for _, round := range rounds {
		select {
		case <-round.done:
			if round.err != nil {
				return round.err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (a Advisory) requestRecall(holder uint64) *recallRound {
	target := recallTarget{a.inode, holder}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	next, isRunning := a.nextRecalls[target]
	if next == nil {
		next = &recallRound{done: make(chan struct{})}
		a.nextRecalls[target] = next
	}
	if !isRunning {
		go a.runRecalls(target)
	}
	return next
}

func (a Advisory) takeNextRecall(target recallTarget) *recallRound {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	next := a.nextRecalls[target]
	if a.nextRecalls[target] = nil; next == nil {
		delete(a.nextRecalls, target)
	}
	return next
}

func (a Advisory) runRecalls(target recallTarget) {
	ctx := a.incarnation.Lifetime
	for round := a.takeNextRecall(target); round != nil; round = a.takeNextRecall(target) {
		var err error
		if target.holder == a.incarnation.ID {
			err = a.waitForCloses(ctx, a.inode)
		} else {
			err = a.manager.notifyMembers(ctx, meta.GetDelegationNumber(a.inode), []uint64{target.holder})
		}
		round.err = a.manager.translateError(err)
		close(round.done)
	}
}
