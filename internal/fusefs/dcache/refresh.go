package dcache

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

// A program's request for a directory that the kernel could have cached is a miss. It starts a refresh: a walk to
// that directory by this process, whose requests get the timeouts. A lost or failed refresh only costs time.

const (
	minRefreshInterval = time.Millisecond
	// A refresh, with its child process, costs about as much as minHitCount requests. So it needs missesBeforeRefresh misses in a row, each
	// within 1/minHitCount of its timeout after the last one or the expiry. One such miss is often chance.
	minHitCount         = 6
	missesBeforeRefresh = 3
	// The requests of a serial caller are several times cheaper than the walker's, which also delay them.
	serialMissesBeforeRefresh = 64

	// A concurrent reply to a program undoes a refresh. After failuresBeforeDrain in a row, the walks of programs
	// wait at the directory during the next attempts, and after maxRefreshFailures the attempts pause for refreshBackoff.
	failuresBeforeDrain = 2
	maxRefreshFailures  = 5
	refreshBackoff      = 950 * time.Millisecond
)

// refreshTable has the directories with a recent miss, by node id.
type refreshTable struct {
	mutex    sync.Mutex
	states   map[uint64]*refreshState
	prunedAt time.Duration
}

type refreshState struct {
	sequence uint64
	// usedUntil is the time of the last miss, or the latest expiry of the last refresh.
	nextAttemptAt, usedUntil time.Duration
	missCount, failureCount  int
}

// planRefresh counts a miss. It reports whether to refresh, and how long to hold other walks back before that.
func (r *refreshState) planRefresh(now, timeout time.Duration, isSerial bool) (isDue bool, drainTime time.Duration) {
	if now < r.nextAttemptAt {
		return false, 0
	}
	if r.missCount++; now > r.usedUntil+timeout/minHitCount {
		r.missCount = 0
	}
	if r.usedUntil = now; r.missCount < missesBeforeRefresh || (isSerial && r.missCount < serialMissesBeforeRefresh) {
		return false, 0
	}
	r.usedUntil += timeout
	if r.failureCount++; now > r.nextAttemptAt+minTimeout/2 {
		r.failureCount = 0
	}
	switch r.missCount = 0; {
	case r.failureCount > maxRefreshFailures:
		r.failureCount, r.nextAttemptAt = 0, now+refreshBackoff
		return false, 0
	case r.failureCount >= failuresBeforeDrain:
		drainTime = minRefreshInterval << (r.failureCount - failuresBeforeDrain)
	}
	r.nextAttemptAt = now + minRefreshInterval + drainTime
	return true, drainTime
}

// getState requires the mutex.
func (t *refreshTable) getState(node uint64, now time.Duration) *refreshState {
	if now-t.prunedAt > pruneInterval {
		t.prunedAt = now
		maps.DeleteFunc(t.states, func(_ uint64, state *refreshState) bool { return now > state.usedUntil+pruneInterval })
	}
	state := t.states[node]
	if state == nil {
		state = new(refreshState)
		t.states[node] = state
	}
	return state
}

func (c *Cache) noteMiss(node, inode uint64, timeout time.Duration) {
	c.refreshes.mutex.Lock()
	defer c.refreshes.mutex.Unlock()
	now := wait.GetBootTime()
	state := c.refreshes.getState(node, now)
	if !c.grants.walker.hasFinished(state.sequence) {
		return
	}
	switch isDue, drainTime := state.planRefresh(now, timeout, c.device.HasSerialCaller()); {
	case drainTime > 0:
		go c.refreshAfterDelay(node, inode, state, drainTime)
	case isDue:
		c.enqueueRefresh(node, state)
	}
}

func (c *Cache) refreshAfterDelay(node, inode uint64, state *refreshState, delay time.Duration) {
	defer c.WalkBarriers.Add(inode, 0, func() {}).Remove()
	_ = wait.Sleep(context.Background(), delay)
	c.refreshes.mutex.Lock()
	sequence := c.enqueueRefresh(node, state)
	c.refreshes.mutex.Unlock()
	for ; delay > 0 && !c.grants.walker.hasFinished(sequence); delay -= minRefreshInterval {
		_ = wait.Sleep(context.Background(), minRefreshInterval)
	}
}

// enqueueRefresh requires refreshes.mutex, and returns the sequence number of the walk, or 0.
func (c *Cache) enqueueRefresh(node uint64, state *refreshState) uint64 {
	reversedPath, isKnown := c.directories.AppendReversedPath(make([]string, 0, 16), node)
	if !isKnown {
		return 0
	}
	state.sequence = c.grants.walker.enqueue(node, append(reversedPath, c.mountPoint))
	return state.sequence
}
