package metacache

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// After calls of two threads have overlapped in a directory, names are prefetched for the time of contendedCallCount calls.
	contendedCallCount = 16
	// leaseMargin allows for the error in the predicted time of a lookup.
	leaseMargin = 4 * time.Millisecond
	// maxOvertakeCount is how many later lookups under the exclusive lock show that a name's own will not come.
	maxOvertakeCount = 16
	maxQueuedNames   = 512
	longQueueLength  = 5
	// holdTimeSmoothing is the inverse of a sample's weight in an average.
	holdTimeSmoothing = 8
	// After maxRefusalCount consecutive reads without a lease, as on etcd, prefetching pauses for a quarter of the time
	// since the first one, up to maxRefusalPause. A leader that hands over refuses only briefly.
	maxRefusalCount = 8
	maxRefusalPause = time.Second
)

// NameUse is what a call does with a name, which determines how the kernel locks the directory.
type NameUse uint8

// The values of NameUse.
const (
	// NameRead takes the lock in shared mode, and all others take it exclusively.
	NameRead NameUse = iota
	NameCreate
	NameRenameSource
	// NameRenameTarget and NameRemove are followed by a commit under the lock.
	NameRenameTarget
	NameRemove
)

func (u NameUse) precedesCommit() bool { return u == NameRenameTarget || u == NameRemove }

// getLeaseScope does not lease the absent name that a program polls, because that would delay its creator.
func (u NameUse) getLeaseScope() kv.LeaseScope {
	if u == NameCreate || u == NameRenameTarget {
		return kv.LeaseAlways
	}
	return kv.LeaseIfPresent
}

// NameHint predicts a Lookup. A wrong one costs a read.
type NameHint struct {
	Name string
	Use  NameUse
}

type queuedName struct {
	NameHint
	thread        uint32
	queuedAt      time.Duration
	overtakeCount int
	// lookedUpAt is 0 until the Lookup. The name then stays for the call's later permission checks and lookups.
	lookedUpAt time.Duration
	// requestedAt is the start of the latest read, and reading is closed and cleared at its end.
	requestedAt time.Duration
	reading     chan struct{}
	isRefused   bool
	entry       entryRead
	// released is nil unless the name has been in a removalQueue. isAwaited means that this removal is on its way to the lock.
	released  chan struct{}
	isAwaited bool
}

// lookupQueue mirrors the calls that wait for the kernel's lock of one directory, in order of arrival. Their names
// are read before their turn, so that no read happens under that lock.
//
// A prefetched entry answers only within its read lease, so the hints and their order affect only speed. A long
// queue outlasts a lease. So a name is read when its turn is near, together with the others that one lease can cover.
type lookupQueue struct {
	directory                  uint64
	mutex                      sync.Mutex
	lastThread                 uint32
	lastCallAt, contendedUntil time.Duration
	names                      []*queuedName
	// holder is the name that was last looked up under the exclusive lock.
	holder *queuedName
	// holdTimes has, for each use, the average time from its lookup to that of the next waiter for the exclusive lock.
	holdTimes [NameRemove + 1]time.Duration
	removals  removalQueue
}

func (q *lookupQueue) predictHoldTime(use NameUse, timing kv.Timing) time.Duration {
	if use.precedesCommit() {
		return max(q.holdTimes[use], timing.CommitLatency)
	}
	return q.holdTimes[use]
}

// noteHolder requires mutex. It drops the names whose lookups have not come although they were ahead.
func (q *lookupQueue) noteHolder(index int, timing kv.Timing) {
	current := q.names[index]
	if previous := q.holder; previous != nil && current.queuedAt < previous.lookedUpAt {
		average := &q.holdTimes[previous.Use]
		*average += (min(current.lookedUpAt-previous.lookedUpAt, timing.LeaseDuration) - *average) / holdTimeSmoothing
	}
	for _, earlier := range q.names[:index] {
		if earlier.reading == nil {
			earlier.overtakeCount++
		}
	}
	if q.endRemoval(); current.Use == NameRemove {
		current.isAwaited, q.removals.running = false, current
	}
	q.holder, q.names = current, slices.DeleteFunc(q.names, func(name *queuedName) bool { return name.overtakeCount > maxOvertakeCount })
}

// refusalCounter pauses the prefetches of one kv.LeaseScope while the store grants no lease for them.
type refusalCounter struct {
	count                atomic.Int32
	firstAt, pausedUntil atomic.Int64
}

func (r *refusalCounter) noteOutcome(isLeased bool, now time.Duration) {
	if isLeased {
		r.count.Store(0)
	} else if count := r.count.Add(1); count == 1 {
		r.firstAt.Store(int64(now))
	} else if count >= maxRefusalCount {
		r.pausedUntil.Store(int64(now + min((now-time.Duration(r.firstAt.Load()))/4, maxRefusalPause)))
	}
}

func (t *Table) findLookupQueue(directory uint64) *lookupQueue {
	if n := t.Find(directory); n != nil {
		return n.lookups.Load()
	}
	return nil
}

// NotePathCall records that thread resolves a path through a directory. It reports whether calls contend for the
// kernel's lock of that directory, so that PrefetchNames is worth its cost.
func (c *Cache) NotePathCall(directory uint64, thread uint32) (directoryName string, isContended bool) {
	n := c.table.Find(directory)
	if n == nil || n.record.Load() == nil {
		return "", false
	} else if n.lookups.Load() == nil {
		n.lookups.CompareAndSwap(nil, &lookupQueue{directory: directory, lastThread: thread})
	}
	q, now, timing := n.lookups.Load(), c.incarnation.Now(), c.incarnation.Client.GetTiming()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if callTime := timing.ReadLatency + timing.CommitLatency; thread != q.lastThread && now-q.lastCallAt < callTime {
		q.contendedUntil = now + contendedCallCount*callTime
	}
	q.lastThread, q.lastCallAt = thread, now
	return n.record.Load().Name, now < q.contendedUntil
}

// hasWaiters accepts a nil queue.
func (q *lookupQueue) hasWaiters(minCount int) bool { return q != nil && q.countWaiters() >= minCount }

func (q *lookupQueue) countWaiters() (count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, name := range q.names {
		if name.lookedUpAt == 0 {
			count++
		}
	}
	return count + len(q.removals.delayed)
}

// PrefetchNames follows NotePathCall with the names that the call will look up in the directory. Unless many calls
// are ahead, it waits until it has read them. A removal also waits for the earlier ones; see removalQueue. It ignores a repetition of the thread's last hints.
func (c *Cache) PrefetchNames(ctx context.Context, directory uint64, thread uint32, hints ...NameHint) (hasWaited bool) {
	if q := c.table.findLookupQueue(directory); q != nil {
		if hints[0].Use == NameRemove && !q.hasHint(thread, hints[0]) {
			hasWaited = c.recallBeforeRemoval(ctx, NameKey{directory, hints[0].Name})
		}
		due, delayed := q.addNames(c, thread, hints)
		if len(due) > 0 {
			c.readQueuedNames(ctx, q, due)
			q.moveToTail(thread, c.incarnation.Now())
		}
		if delayed != nil {
			q.waitForRelease(ctx, delayed)
		}
		return hasWaited || len(due) > 0 || delayed != nil
	}
	return hasWaited
}

func (q *lookupQueue) hasHint(thread uint32, hint NameHint) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.names, func(name *queuedName) bool { return name.thread == thread && name.NameHint == hint })
}

// moveToTail follows a read, during which other calls can overtake that of thread.
func (q *lookupQueue) moveToTail(thread uint32, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	moved := make([]*queuedName, 0, 2)
	q.names = slices.DeleteFunc(q.names, func(name *queuedName) bool {
		if name.thread == thread {
			moved, name.queuedAt = append(moved, name), now
		}
		return name.thread == thread
	})
	q.names = append(q.names, moved...)
}

// addNames returns the names that the caller must read, and the removal, if any, for whose release it must wait.
func (q *lookupQueue) addNames(c *Cache, thread uint32, hints []NameHint) (due []*queuedName, delayed *queuedName) {
	now, timing := c.incarnation.Now(), c.incarnation.Client.GetTiming()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var delay time.Duration
	isRepeated := false
	q.names = slices.DeleteFunc(q.names, func(name *queuedName) bool {
		if name.lookedUpAt != 0 && now-name.lookedUpAt > timing.LeaseDuration {
			return true
		} else if name.thread == thread && !slices.Contains(hints, name.NameHint) {
			return true
		}
		if isRepeated = isRepeated || name.thread == thread; name.lookedUpAt == 0 {
			delay += q.predictHoldTime(name.Use, timing)
		}
		return false
	})
	if running := q.removals.running; running != nil && running.thread == thread && running.NameHint != hints[0] {
		q.endRemoval()
	}
	needsDelay := q.removals.needsDelay(thread, hints[0])
	if isRepeated || len(q.names)+len(q.removals.delayed) >= maxQueuedNames {
		return nil, nil
	} else if needsDelay {
		delay += time.Duration(len(q.removals.delayed)+1) * q.predictHoldTime(NameRemove, timing)
	} else if q.holder != nil && q.holder.thread == thread {
		delay = 0 // The thread can take the lock again before the next waiter has woken up.
	}
	for _, hint := range hints {
		isPaused := now < time.Duration(c.prefetchRefusals[hint.Use.getLeaseScope()].pausedUntil.Load())
		name := &queuedName{NameHint: hint, thread: thread, queuedAt: now, isRefused: isPaused || CheckName(hint.Name) != nil}
		if needsDelay {
			delayed = name
			q.delayRemoval(name, timing)
		} else {
			name.isAwaited, q.names = hint.Use == NameRemove, append(q.names, name)
		}
		if canCover(timing, delay) && c.needsRead(q, name, now+delay) {
			due = append(due, name)
		}
	}
	return startReading(due, now), delayed
}

// needsRead reports whether a read could give name a lease at lookupAt that it lacks. It requires the queue's mutex.
func (c *Cache) needsRead(q *lookupQueue, name *queuedName, lookupAt time.Duration) bool {
	if name.isRefused || name.reading != nil || name.entry.expiresAt > lookupAt+leaseMargin {
		return false
	}
	n := c.table.AcquireByName(NameKey{q.directory, name.Name})
	if n == nil {
		return true
	}
	defer c.table.Release(n)
	leased := c.GetLeasedEntry(n)
	return n.GetMode() == Unlocked && (leased == nil || leased.expiresAt <= lookupAt+leaseMargin)
}

// startReading requires the queue's mutex. The result, unless it is empty, must be passed to readQueuedNames.
func startReading(names []*queuedName, now time.Duration) []*queuedName {
	if len(names) > 0 {
		reading := make(chan struct{})
		for _, name := range names {
			name.requestedAt, name.reading = now, reading
		}
	}
	return names
}

func (c *Cache) readQueuedNames(ctx context.Context, q *lookupQueue, names []*queuedName) {
	queries := make([]kv.Query, len(names))
	for index, name := range names {
		queries[index] = kv.Query{Span: kv.Key(NameKey{q.directory, name.Name}.GetEntryKey()), LeaseScope: name.Use.getLeaseScope()}
	}
	start, read := c.incarnation.Now(), c.incarnation.Client.Read
	if q.countWaiters() >= longQueueLength {
		read = c.incarnation.Client.ReadWithoutQueue // A wait for other reads would delay them all, and use up the lease.
	}
	snapshot, err := read(ctx, queries...)
	metrics.PrefetchedNames.Add(float64(len(names)))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	close(names[0].reading)
	for index, name := range names {
		if name.reading = nil; err == nil { // After an error, the Lookup reads and reports.
			name.entry = newEntryRead(queries[index].Span.Start, &snapshot, index, start)
			name.isRefused = name.entry.Duration == 0
			if scope := queries[index].LeaseScope; name.entry.pair.Exists() || scope == kv.LeaseAlways {
				c.prefetchRefusals[scope].noteOutcome(!name.isRefused, start)
			}
		}
	}
}

// AdvanceLookupQueue precedes each Lookup. It returns the name's element in its directory's queue.
func (c *Cache) AdvanceLookupQueue(key NameKey) PrefetchedName {
	q := c.table.findLookupQueue(key.Parent)
	if q == nil {
		return PrefetchedName{}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.names, func(name *queuedName) bool { return name.lookedUpAt == 0 && name.Name == key.Name })
	if index < 0 { // A failed revalidation is followed by a second lookup.
		q.removals.lastUnqueuedName = key.Name
		if index = slices.IndexFunc(q.names, func(name *queuedName) bool { return name.Name == key.Name }); index < 0 {
			return PrefetchedName{}
		}
		return PrefetchedName{q, q.names[index]}
	}
	current, now := q.names[index], c.incarnation.Now()
	if current.lookedUpAt = now; current.Use != NameRead {
		q.noteHolder(index, c.incarnation.Client.GetTiming())
	}
	if due := startReading(c.listDueNames(q, current, now), now); len(due) > 0 {
		wait.Go(func() { c.readQueuedNames(c.incarnation.Lifetime, q, due) })
	}
	return PrefetchedName{q, current}
}

// listDueNames returns the names to read now that current has the lock. That is none unless one is urgent: a
// read at the next advance of the queue would be too late for it. It requires the queue's mutex.
func (c *Cache) listDueNames(q *lookupQueue, current *queuedName, now time.Duration) (due []*queuedName) {
	timing := c.incarnation.Client.GetTiming()
	var delay time.Duration
	if c.needsRead(q, current, now-leaseMargin) {
		due, delay = append(due, current), timing.ReadLatency
	} else if current.Use == NameRead { // Its position says little, because the kernel admits all waiting readers together.
		return nil
	}
	delay += q.predictHoldTime(current.Use, timing)
	urgentDelay, readerDelay := delay+timing.ReadLatency, time.Duration(math.MaxInt64)
	var optional []*queuedName
	for _, name := range append(q.names[:len(q.names):len(q.names)], q.removals.delayed...) {
		if name.lookedUpAt != 0 {
			continue
		}
		nameDelay := delay
		if name.Use == NameRead {
			readerDelay = min(readerDelay, delay)
			nameDelay = readerDelay
		} else if name.overtakeCount == 0 { // Otherwise its position is unknown, and it may not delay the next ones.
			if delay += q.predictHoldTime(name.Use, timing); name.Use.precedesCommit() {
				urgentDelay = min(urgentDelay, nameDelay)
			}
		}
		isUrgent, isRecent := nameDelay <= urgentDelay, name.requestedAt != 0 && now-name.requestedAt < timing.LeaseDuration/4
		switch {
		case isRecent || (!isUrgent && !canCover(timing, nameDelay)) || !c.needsRead(q, name, now+max(nameDelay, timing.ReadLatency)):
		case isUrgent:
			due = append(due, name)
		default:
			optional = append(optional, name)
		}
	}
	if len(due) > 0 {
		due = append(due, optional...)
	}
	return due[:min(len(due), kv.MaxWidth)]
}

// canCover reports whether a lease that is requested now is likely to outlast a predicted delay.
func canCover(timing kv.Timing, delay time.Duration) bool {
	return delay+leaseMargin < timing.LeaseDuration*3/4
}

// PrefetchedName is an element of a queue. The zero value stands for a name without a hint.
type PrefetchedName struct {
	queue *lookupQueue
	name  *queuedName
}

// getEntry returns the entry of key as it is at an instant of the call. It reads the store unless prefetched has a lease.
func (c *Cache) getEntry(ctx context.Context, key NameKey, prefetched PrefetchedName) (entryRead, error) {
	if prefetched.name != nil {
		entry, reading := prefetched.getState()
		if reading != nil && !c.isLeaseValid(&entry.entryLease) {
			metrics.PrefetchMisses.Inc()
			select {
			case <-reading:
				entry, _ = prefetched.getState()
			case <-ctx.Done():
			}
		}
		if c.isLeaseValid(&entry.entryLease) || (entry.key != "" && hook.IsSet(hook.SkipPrefetchLease)) {
			return entry, nil
		} else if reading == nil {
			metrics.PrefetchMisses.Inc()
		}
	}
	return c.readEntry(ctx, key.GetEntryKey())
}

func (p PrefetchedName) getState() (entry entryRead, reading <-chan struct{}) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	return p.name.entry, p.name.reading
}
