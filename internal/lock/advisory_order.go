package lock

import (
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// A blocking request lets earlier ones go first only if no held lock blocks them, so the queue adds no deadlock
// to those that the callers can cause themselves. A delegation blocks nobody here: the request that is next recalls it.

// maxInlineWakeUps bounds the wake-ups that share the commit of a change.
const maxInlineWakeUps = 8

// queuedRequest is a decoded ClassAdvisoryWait key.
type queuedRequest struct {
	HeldLock
	key string
}

// decodeQueue returns the requests of members in queue order.
func (a Advisory) decodeQueue(pairs []kv.Pair) ([]queuedRequest, error) {
	var queue []queuedRequest
	for _, pair := range slices.SortedFunc(slices.Values(pairs), comparePositions) {
		requests, err := meta.DecodeAdvisoryLocks(pair)
		if err != nil || len(requests) != 1 {
			return nil, errors.Join(meta.ErrCorrupt, err)
		}
		if id := meta.GetKeyNumber(pair.Key, 1); !a.incarnation.IsKnownRevoked(id) {
			queue = append(queue, queuedRequest{HeldLock{requests[0], id}, pair.Key})
		}
	}
	return queue, nil
}

func (a Advisory) getQueueTopic() topic { return topic{lockNumber: meta.GetDelegationNumber(a.inode)} }

func (a Advisory) hasRemoteWaiter(state *advisoryState) bool {
	return slices.ContainsFunc(state.queue, func(r queuedRequest) bool { return r.Incarnation != a.incarnation.ID })
}

// listHeldLocks returns the locks of state, without delegations.
func (a Advisory) listHeldLocks(state *advisoryState) []HeldLock {
	held := append(make([]HeldLock, 0, len(state.foreign)+len(state.own)), state.foreign...)
	for _, lock := range state.own {
		held = append(held, HeldLock{lock, a.incarnation.ID})
	}
	return slices.DeleteFunc(held, HeldLock.IsDelegation)
}

// listSuccessors returns the other incarnations with a request for which only their own node can be a blocker.
func (a Advisory) listSuccessors(state *advisoryState) (successors []uint64) {
	if !a.hasRemoteWaiter(state) {
		return nil
	}
	blockers := a.listHeldLocks(state)
	heldCount := len(blockers)
	for _, r := range state.queue {
		isRemoteBlocker := func(other HeldLock) bool { return other.Incarnation != r.Incarnation && r.conflictsWith(other) }
		if r.Incarnation != a.incarnation.ID && !slices.Contains(successors, r.Incarnation) && !slices.ContainsFunc(blockers, isRemoteBlocker) {
			successors = append(successors, r.Incarnation)
		}
		if !slices.ContainsFunc(blockers[:heldCount], r.conflictsWith) {
			blockers = append(blockers, r.HeldLock)
		}
	}
	return successors
}

// wakeSuccessors follows a commit that has changed the locks or the queue, and has woken the incarnations in woken.
func (a Advisory) wakeSuccessors(woken []uint64) {
	state, err := a.readStoredState(a.incarnation.Lifetime)
	if err != nil {
		return
	} else if state.own.IsReservation() && a.findQueue() == nil { // It has overtaken the cancellation of its request.
		_ = a.endReservation(a.incarnation.Lifetime, state.ownRevision) // After a failure, the next request recalls it.
	}
	a.manager.sendWakeUps(a.getQueueTopic(), a.listSuccessors(state), woken)
}
