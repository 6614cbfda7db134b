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

// blockerIndex has what can block a request in one advisoryState.
type blockerIndex struct {
	// own and foreign omit the delegations.
	own, foreign lockIndex
	delegations  []HeldLock
	// unblocked has the queued requests that no held lock blocks, in queue order.
	unblocked lockIndex
	// unblockedCounts has the number of those ahead of each key of the queue, and unblockedCount their total.
	unblockedCounts map[string]int
	unblockedCount  int
}

func (a Advisory) indexBlockers(state *advisoryState) *blockerIndex {
	b := &blockerIndex{unblockedCounts: make(map[string]int, len(state.queue))}
	indexHeldLocks := func(locks []HeldLock) lockIndex {
		for _, lock := range locks {
			if lock.IsDelegation() {
				b.delegations = append(b.delegations, lock)
			}
		}
		return newLockIndex(slices.DeleteFunc(locks, HeldLock.IsDelegation))
	}
	own := make([]HeldLock, len(state.own))
	for index, lock := range state.own {
		own[index] = HeldLock{lock, a.incarnation.ID}
	}
	b.own, b.foreign = indexHeldLocks(own), indexHeldLocks(slices.Clone(state.foreign))
	var unblocked []HeldLock
	for _, r := range state.queue {
		if b.unblockedCounts[r.key] = len(unblocked); b.findHeldConflict(r.HeldLock, nil) == nil {
			unblocked = append(unblocked, r.HeldLock)
		}
	}
	b.unblocked, b.unblockedCount = newLockIndex(unblocked), len(unblocked)
	return b
}

// findHeldConflict prefers the lock of another incarnation.
func (b *blockerIndex) findHeldConflict(request HeldLock, isAccepted func(*indexedLock) bool) *indexedLock {
	if conflict := b.foreign.findConflict(request, isAccepted); conflict != nil {
		return conflict
	}
	return b.own.findConflict(request, isAccepted)
}

// findBlocker returns the incarnation of a held lock, or of an unblocked request ahead of key, that conflicts with request, or 0.
// A key that is not in the queue follows all requests. The locks and requests of the incarnation ignoredID do not count.
func (b *blockerIndex) findBlocker(request HeldLock, key string, ignoredID uint64) uint64 {
	if conflict := b.findHeldConflict(request, func(held *indexedLock) bool { return held.Incarnation != ignoredID }); conflict != nil {
		return conflict.Incarnation
	}
	aheadCount, isQueued := b.unblockedCounts[key]
	if !isQueued {
		aheadCount = b.unblockedCount
	}
	isAhead := func(other *indexedLock) bool { return other.position < aheadCount && other.Incarnation != ignoredID }
	if conflict := b.unblocked.findConflict(request, isAhead); conflict != nil {
		return conflict.Incarnation
	}
	return 0
}

// listSuccessors returns the other incarnations with a request for which only their own node can be a blocker.
func (a Advisory) listSuccessors(state *advisoryState) (successors []uint64) {
	if !a.hasRemoteWaiter(state) {
		return nil
	}
	blockers := a.indexBlockers(state)
	for _, r := range state.queue {
		if r.Incarnation != a.incarnation.ID && !slices.Contains(successors, r.Incarnation) && blockers.findBlocker(r.HeldLock, r.key, r.Incarnation) == 0 {
			successors = append(successors, r.Incarnation)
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
