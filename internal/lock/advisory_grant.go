package lock

import (
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
)

// One commit grants all requests that nothing blocks in one state, and that do not conflict with each other. That equals a series of
// single grants: none of them passes an unblocked request that it conflicts with, and each group gets one turn.

// maxGrantsPerCommit leaves room in an operation for its wake-ups.
const maxGrantsPerCommit = kv.MaxWidth - 2*maxInlineWakeUps

// pendingGrant is a request that nothing blocks.
type pendingGrant struct {
	group  *waiterGroup
	waiter *advisoryWaiter
	call   *lockCall
}

// tryGrants answers the first of candidates unless state is out of date, and the others if they share its commit. They join only
// inside its WrapGrant, so that the wait for that does not delay their cancellation.
func (q *advisoryQueue) tryGrants(state *advisoryState, candidates []pendingGrant) {
	first := candidates[0]
	first.call.granting.MustLock()
	defer first.call.granting.Unlock()
	if first.call.isCancelled {
		return
	}
	isAnswered := false
	err := first.call.advisory.wrapGrant(first.call.ctx, func() error {
		change, err := planGrant(state, first.waiter.request)
		if err != nil {
			return err
		}
		grants := []pendingGrant{first}
		for _, next := range candidates[1:] {
			next.call.granting.MustLock()
			defer next.call.granting.Unlock()
			if next.call.isCancelled || (next.call.advisory.WrapGrant != nil && first.call.advisory.WrapGrant == nil) {
				continue
			} else if locks := AddRange(change.locks, next.waiter.request); len(locks) <= maxAdvisoryLocks {
				change.locks, grants = locks, append(grants, next)
			}
		}
		if err := q.commitGrants(state, change, grants); err != nil {
			return err
		}
		for _, granted := range grants {
			q.answerRequest(granted, granted.call.advisory.noteGrant())
		}
		isAnswered = true
		return nil
	})
	if !isAnswered && !errors.Is(err, kv.ErrConflict) {
		q.answerRequest(first, err)
	}
}

// commitGrants stores change, which includes the locks of grants, and gives up the positions of their groups.
func (q *advisoryQueue) commitGrants(state *advisoryState, change lockChange, grants []pendingGrant) error {
	q.mutex.Lock()
	change.startsTimeSlice = len(grants[0].group.waiters) >= minWaitersForTimeSlice
	q.mutex.Unlock()
	for _, granted := range grants {
		if granted.group.key != "" {
			change.queueKeys = append(change.queueKeys, granted.group.key)
		}
	}
	slices.Sort(change.queueKeys)
	err := q.replaceOwnLocks(state, change)
	if err == nil && !state.isInMemory {
		for _, granted := range grants {
			granted.group.key = ""
		}
	}
	return err
}

// answerRequest requires the call's granting mutex. It moves the group to the end.
func (q *advisoryQueue) answerRequest(answered pendingGrant, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	g := answered.group
	g.waiters, q.groups = removeElement(g.waiters, answered.waiter), append(removeElement(q.groups, g), g)
	answered.call.result <- err
}
