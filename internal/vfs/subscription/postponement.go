package subscription

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A node that notifies the appenders of a log has no meta.ClassUnsavedAppend key, so the saves that overlap its round would find no
// delegates either, and each would notify all nodes. Its own append is unsaved until its call returns, however. So on a busy log, a save
// without delegates becomes one: it writes the key again, waits for about the duration of a round, deletes the key, and repeats its test once.

const (
	// minAppendersForPostponement is the number of other appenders from which a round costs more than two more commits.
	minAppendersForPostponement = 6
	minPostponementPerAppender  = 250 * time.Microsecond
	maxPostponement             = 100 * time.Millisecond
	// minRefreshesForOverlap during a round show that other nodes notify at the same time. They would be delegates if they postponed too.
	minRefreshesForOverlap = lock.MinDelegateCount
	// overlapMemory is how long the outcome of a round predicts that of the next.
	overlapMemory = time.Second
)

// postponement is guarded by notifier.rounds. Its times are boot times.
type postponement struct {
	// mayHaveKey means that the next round must delete the key before it reads those of the others.
	mayHaveKey bool
	// isBusyUntil follows a delegated or overlapped round, and isUselessUntil any other postponed one.
	isBusyUntil, isUselessUntil time.Duration
	// roundDuration is that of the last round that was not delegated.
	roundDuration time.Duration
}

// notifyOrDelegate is notifyInEpoch with at most one postponement.
func (m *Manager) notifyOrDelegate(ctx context.Context, n *File, round lock.Round) (lock.Subscribers, error) {
	p := &n.notifier.postponement
	round.ShouldPostpone = func(found lock.Subscribers) bool {
		now := m.incarnation.Now()
		return len(found.Appenders) >= minAppendersForPostponement && now >= p.isUselessUntil && (found.DelegateCount > 0 || now < p.isBusyUntil)
	}
	for isPostponed := false; ; isPostponed, round.ShouldPostpone = true, nil {
		if err := m.deleteDelegateKey(n); err != nil {
			return lock.Subscribers{}, err
		}
		start, prepared := m.incarnation.Now(), m.prepareDelegatedRefresh(n)
		subscribers, err := m.notifyInEpoch(ctx, n, round)
		switch now := m.incarnation.Now(); {
		case errors.Is(err, lock.ErrPostponed):
			if err := m.waitAsDelegate(ctx, n, len(subscribers.Appenders)); err != nil {
				return lock.Subscribers{}, err
			}
			continue
		case err != nil:
		case subscribers.IsDelegated:
			m.confirmDelegatedRefresh(n, prepared)
			p.isBusyUntil, p.isUselessUntil = now+overlapMemory, 0
		case m.prepareDelegatedRefresh(n).generation-prepared.generation >= minRefreshesForOverlap:
			p.roundDuration, p.isBusyUntil, p.isUselessUntil = now-start, now+overlapMemory, 0
		case isPostponed:
			p.roundDuration, p.isUselessUntil = now-start, now+overlapMemory
		default:
			p.roundDuration = now - start
		}
		return subscribers, err
	}
}

// waitAsDelegate leaves the key to the next round, which is still due after an error.
func (m *Manager) waitAsDelegate(ctx context.Context, n *File, appenderCount int) error {
	p := &n.notifier.postponement
	var operation kv.Operation
	operation.Put(meta.ClassUnsavedAppend.Key(n.inode.GetNumber(), m.incarnation.ID), nil)
	if _, err := m.config.Transactions.Commit(&operation); err != nil {
		return err
	}
	p.mayHaveKey = true
	n.notifier.isDelegate.Store(true)
	return wait.Sleep(ctx, min(max(p.roundDuration, time.Duration(appenderCount)*minPostponementPerAppender), maxPostponement))
}

func (m *Manager) deleteDelegateKey(n *File) error {
	p := &n.notifier.postponement
	if !p.mayHaveKey {
		return nil
	}
	var operation kv.Operation
	operation.Delete(meta.ClassUnsavedAppend.Key(n.inode.GetNumber(), m.incarnation.ID))
	_, err := m.config.Transactions.Commit(&operation)
	p.mayHaveKey = err != nil
	return err
}
