package lock

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// advisoryQueue has this node's blocking requests for one inode. One goroutine reads the store for all of them.
type advisoryQueue struct {
	Advisory
	listener    *listener
	isRecalling atomic.Bool
	// drained is closed when the queue leaves the table.
	drained chan struct{}
	// groups is guarded by AdvisoryTable.mutex. A group moves to the end after each grant.
	groups []*waiterGroup
}

// waiterGroup has the requests for one range and type. They share one position in the store, which each grant gives up.
type waiterGroup struct {
	// pattern is the result of getPattern for their requests.
	pattern meta.AdvisoryLock
	// blocked is closed by markBlocked, once the group has had to wait for another request.
	blocked     chan struct{}
	markBlocked func()
	// key is empty without a position. Only the queue's goroutine uses it.
	key string

	// These are guarded by AdvisoryTable.mutex. storedRequest is the value of key.
	waiters       []*advisoryWaiter
	storedRequest meta.AdvisoryLock
}

// getPattern returns request without the fields of its owner.
func getPattern(request meta.AdvisoryLock) meta.AdvisoryLock {
	request.Owner, request.PID, request.IsProcessOwned = 0, 0, false
	return request
}

// findOrAddGroup requires AdvisoryTable.mutex.
func (q *advisoryQueue) findOrAddGroup(request meta.AdvisoryLock) *waiterGroup {
	request = getPattern(request)
	if index := slices.IndexFunc(q.groups, func(g *waiterGroup) bool { return g.pattern == request }); index >= 0 {
		return q.groups[index]
	}
	g := &waiterGroup{pattern: request, blocked: make(chan struct{})}
	g.markBlocked, q.groups = sync.OnceFunc(func() { close(g.blocked) }), append(q.groups, g)
	return g
}

func (q *advisoryQueue) serveWaiters() {
	defer close(q.drained)
	defer q.listener.close()
	for {
		q.listener.startCheck()
		groups := q.pruneGroups()
		if len(groups) == 0 {
			return
		}
		if err := q.serveGroups(groups); err != nil {
			q.failWaiters(q.manager.translateError(err))
		}
	}
}

// pruneGroups returns the groups that have waiters, and deletes the keys of requests that have ended. A queue
// without a group leaves the table.
func (q *advisoryQueue) pruneGroups() []*waiterGroup {
	var staleKeys []string
	q.mutex.Lock()
	q.groups = slices.DeleteFunc(q.groups, func(g *waiterGroup) bool {
		if g.key != "" && !slices.ContainsFunc(g.waiters, func(w *advisoryWaiter) bool { return w.request == g.storedRequest }) {
			staleKeys, g.key = append(staleKeys, g.key), ""
		}
		return len(g.waiters) == 0
	})
	groups := slices.Clone(q.groups)
	if len(groups) == 0 {
		delete(q.queues, q.inode)
	}
	q.mutex.Unlock()
	for keys := range slices.Chunk(staleKeys, kv.MaxWidth) {
		var dequeue kv.Operation
		for _, key := range keys {
			dequeue.Delete(key)
		}
		q.manager.commitRelease(&dequeue)
	}
	if len(staleKeys) > 0 {
		q.manager.wakeListeners(q.getQueueTopic()) // The next queue of this node may already wait behind those keys.
		go q.wakeSuccessors(nil)
	}
	return groups
}

func (q *advisoryQueue) failWaiters(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, g := range q.groups {
		for _, w := range g.waiters {
			if w.call != nil {
				w.call.result <- err
			}
		}
		g.waiters = nil
	}
}

// serveGroups takes one step: it tries a batch of grants, returns the delegation, stores positions, or waits for a wake-up.
func (q *advisoryQueue) serveGroups(groups []*waiterGroup) error {
	ctx := q.incarnation.Lifetime
	state, err := q.getStateForClaim(ctx, true)
	if err != nil {
		return err
	}
	var blockers []uint64
	var grants []pendingGrant
	index := q.indexBlockers(state)
	for _, g := range groups {
		w, call := q.selectWaiter(g, index)
		if w == nil {
			continue
		}
		request := HeldLock{w.request, q.incarnation.ID}
		switch blocker := index.findBlocker(request, g.key, 0); {
		case !state.covers(w.request) || (state.isInMemory && blocker != 0 && blocker != q.incarnation.ID):
			if len(grants) == 0 {
				return q.returnDelegation(ctx)
			}
		case blocker != 0:
			g.markBlocked()
			blockers = append(blockers, blocker)
		case slices.ContainsFunc(index.delegations, request.conflictsWith):
			q.startRecall(state.delegates)
		case !slices.ContainsFunc(grants, func(earlier pendingGrant) bool {
			return request.conflictsWith(HeldLock{earlier.waiter.request, q.incarnation.ID})
		}):
			grants = append(grants, pendingGrant{g, w, call})
		}
		if len(grants) == maxGrantsPerCommit || (len(grants) > 0 && state.isReserved) {
			break
		}
	}
	if len(grants) > 0 {
		q.tryGrants(state, grants)
		return nil
	}
	if state.isReserved {
		return q.endReservation(ctx, state.ownRevision)
	} else if !state.isInMemory {
		if hasEnqueued, err := q.enqueueGroups(groups); hasEnqueued || err != nil {
			return err
		}
	}
	if predecessor := q.findEqualPredecessor(state, groups); predecessor != nil && !q.listener.hasSilentBlocker {
		return q.waitForPredecessor(predecessor)
	}
	return q.listener.waitForWakeUp(ctx, membership.HeartbeatInterval, blockers)
}

// findEqualPredecessor returns the request directly ahead of this node's only position, if that cannot be granted first, or else nil.
// Whatever blocks an equal exclusive request also blocks this node's, unless this node holds it.
func (q *advisoryQueue) findEqualPredecessor(state *advisoryState, groups []*waiterGroup) *queuedRequest {
	index := slices.IndexFunc(state.queue, func(r queuedRequest) bool { return r.key == groups[0].key })
	if len(groups) > 1 || index < 1 || len(state.own) > 0 {
		return nil
	}
	if r := &state.queue[index-1]; r.Incarnation != q.incarnation.ID && r.IsExclusive && getPattern(r.AdvisoryLock) == groups[0].pattern {
		return r
	}
	return nil
}

// waitForPredecessor returns after a wake-up, or once predecessor has left the queue or is silent. Its polls read one key.
func (q *advisoryQueue) waitForPredecessor(predecessor *queuedRequest) error {
	for ctx := q.incarnation.Lifetime; ; {
		err := q.listener.waitForWakeUp(ctx, membership.HeartbeatInterval, []uint64{predecessor.Incarnation})
		if err != nil || !q.listener.startCheck() || q.incarnation.IsKnownRevoked(predecessor.Incarnation) {
			return err
		} else if pair, err := q.incarnation.Client.ReadKey(ctx, predecessor.key); err != nil || !pair.Exists() {
			return err
		}
	}
}

// selectWaiter returns the first waiter of g that is not cancelled, or nil. If a lock blocks that one, it prefers
// a waiter that owns that lock.
func (q *advisoryQueue) selectWaiter(g *waiterGroup, blockers *blockerIndex) (*advisoryWaiter, *lockCall) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(g.waiters, func(w *advisoryWaiter) bool { return w.call != nil })
	if index < 0 {
		return nil, nil
	}
	if conflict := blockers.own.findConflict(HeldLock{g.waiters[index].request, q.incarnation.ID}, nil); conflict != nil {
		index = max(index, slices.IndexFunc(g.waiters, func(w *advisoryWaiter) bool { return w.call != nil && w.request.Owner == conflict.Owner }))
	}
	return g.waiters[index], g.waiters[index].call
}

func (q *advisoryQueue) startRecall(delegates []uint64) {
	if q.isRecalling.CompareAndSwap(false, true) {
		go func() {
			err := q.recallHolders(q.incarnation.Lifetime, delegates...)
			if q.isRecalling.Store(false); err == nil {
				wait.Signal(q.listener.wakeUps)
			}
		}()
	}
}

// enqueueGroups stores positions for up to kv.MaxWidth groups that have none.
func (q *advisoryQueue) enqueueGroups(groups []*waiterGroup) (hasEnqueued bool, err error) {
	var enqueue kv.Operation
	q.mutex.Lock()
	for _, g := range groups {
		if g.key == "" && len(g.waiters) > 0 && enqueue.GetWidth() < kv.MaxWidth {
			g.key, g.storedRequest = meta.ClassAdvisoryWait.Key(q.inode, q.incarnation.ID, q.manager.lastPosition.Add(1)), g.waiters[0].request
			enqueue.Put(g.key, meta.AdvisoryLocks{g.storedRequest}.Encode())
			hasEnqueued = true
		}
	}
	if q.mutex.Unlock(); hasEnqueued {
		_, err = q.incarnation.Committer.Commit(&enqueue)
	}
	return hasEnqueued, err
}
