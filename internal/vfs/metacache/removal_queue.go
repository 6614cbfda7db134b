package metacache

import (
	"context"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
)

// A removal holds the kernel's lock of its directory for a whole commit, and that lock is granted in order of arrival. A create or a
// lookup needs it only briefly, but would wait for the commits of all earlier removals. So the removals of a directory wait in their
// permission check, before that lock, and go on to it one at a time. Other calls then wait for at most one of them.
//
// This only delays a request, so a wrong hint affects nothing but speed.

// stallCommitCount is the number of usual hold times without a finished removal after which delayed ones are released. The
// awaited removal has then failed one of the kernel's checks, is queued behind renames, which are not delayed, or only lacks CPU time.
// So the first such stall releases one, and each further one twice as many.
const stallCommitCount = 4

// removalQueue is the part of a lookupQueue that delays removals. The mutex of that guards it.
type removalQueue struct {
	// delayed is in order of arrival. Its names move to lookupQueue.names when they are released.
	delayed []*queuedName
	// running is the removal between its lookup and its end, or nil. isCommitting means that it has passed the kernel's checks.
	running      *queuedName
	isCommitting bool
	// lastUnqueuedName is from the last lookup that no waiting name predicted. It may belong to a removal that holds the lock.
	lastUnqueuedName string
	// stallTimer is armed while delayed is not empty.
	stallTimer   *time.Timer
	stallTimeout time.Duration
	// stallReleaseCount is the number of removals that the last stall has released, or 0 if one has passed the kernel's checks and ended since.
	stallReleaseCount int
}

// needsDelay reports whether a new hint must wait. The kernel repeats the permission check under the lock, after the lookup.
func (r *removalQueue) needsDelay(thread uint32, hint NameHint) bool {
	mayHoldLock := hint.Name == r.lastUnqueuedName || (r.running != nil && r.running.thread == thread && r.running.NameHint == hint)
	return hint.Use == NameRemove && !mayHoldLock && (r.isCommitting || len(r.delayed) > 0)
}

// delayRemoval requires mutex. The caller must then call waitForRelease.
func (q *lookupQueue) delayRemoval(name *queuedName, timing kv.Timing) {
	r := &q.removals
	name.released, r.delayed, r.stallTimeout = make(chan struct{}), append(r.delayed, name), stallCommitCount*q.predictHoldTime(NameRemove, timing)+leaseMargin
	if r.stallTimer == nil {
		r.stallTimer = time.AfterFunc(r.stallTimeout, q.releaseStalledRemovals)
	} else if len(r.delayed) == 1 {
		r.stallTimer.Reset(r.stallTimeout)
	}
}

func (q *lookupQueue) waitForRelease(ctx context.Context, name *queuedName) {
	select {
	case <-name.released:
	case <-ctx.Done():
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.removals.delayed = slices.DeleteFunc(q.removals.delayed, func(other *queuedName) bool { return other == name })
	}
}

// releaseRemovals requires mutex, and releases the first count of the delayed removals.
func (q *lookupQueue) releaseRemovals(count int) {
	r := &q.removals
	for _, name := range r.delayed[:count] {
		name.isAwaited, q.names = true, append(q.names, name)
		close(name.released)
	}
	r.delayed = slices.Delete(r.delayed, 0, count)
}

func (q *lookupQueue) releaseStalledRemovals() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	r := &q.removals
	for _, name := range q.names {
		name.isAwaited = false
	}
	r.stallReleaseCount = min(max(1, 2*r.stallReleaseCount), len(r.delayed))
	if q.releaseRemovals(r.stallReleaseCount); len(r.delayed) > 0 {
		r.stallTimer.Reset(r.stallTimeout)
	}
}

// endRemoval requires mutex, and follows each sign that the running removal has ended or failed.
func (q *lookupQueue) endRemoval() {
	r := &q.removals
	if r.running == nil {
		return
	} else if r.isCommitting {
		r.stallReleaseCount = 0
	}
	if r.running, r.isCommitting = nil, false; len(r.delayed) == 0 {
		return
	}
	if !slices.ContainsFunc(q.names, func(name *queuedName) bool { return name.isAwaited }) {
		q.releaseRemovals(1)
	}
	if len(r.delayed) > 0 {
		r.stallTimer.Reset(r.stallTimeout)
	} else {
		r.stallTimer.Stop()
	}
}

// noteAbsence follows a lookup that has found no entry, with which a removal fails.
func (p PrefetchedName) noteAbsence() {
	if p.name != nil && p.name.Use == NameRemove {
		p.queue.endRemovalOf(p.name)
	}
}

func (q *lookupQueue) endRemovalOf(name *queuedName) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.removals.running == name {
		q.endRemoval()
	}
}

// StartRemoval precedes the transaction that removes key. The caller must call Finish on the result.
func (c *Cache) StartRemoval(key NameKey) RunningRemoval {
	q := c.table.findLookupQueue(key.Parent)
	if q == nil {
		return RunningRemoval{}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if r := &q.removals; r.running != nil && r.running.Name == key.Name {
		r.isCommitting = true
		return RunningRemoval{q, r.running}
	}
	return RunningRemoval{}
}

// RunningRemoval delays the later removals of its directory. The zero value stands for one without a hint, and delays none.
type RunningRemoval struct {
	queue *lookupQueue
	name  *queuedName
}

// Finish releases the next removal.
func (r RunningRemoval) Finish() {
	if r.queue != nil {
		r.queue.endRemovalOf(r.name)
	}
}
