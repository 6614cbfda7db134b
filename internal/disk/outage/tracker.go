// Package outage measures how long a node's disk requests have been stalled or failing.
//
// A success does not end an outage, because one stripe or path can fail beside others that work.
//
// Lock order: Tracker.mutex is a leaf.
package outage

import (
	"sync"
	"time"
)

const (
	// StallTimeout is the duration from which a request counts as stalled.
	StallTimeout = 5 * time.Second
	// recoveryDelay is the time without a stalled or failed request that ends an outage. It exceeds the intervals of retries and probes.
	recoveryDelay = 2 * time.Second
)

// Tracker follows the requests of one incarnation. The zero value is ready. All times are from one monotonic clock.
type Tracker struct {
	mutex sync.Mutex
	// pendingCounts has the number of running requests for each start time.
	pendingCounts map[time.Duration]int
	// The latest outage has lasted from start to end. end is 0 before the first.
	start, end time.Duration
}

// BeginRequest must be followed by EndRequest with the same start.
func (t *Tracker) BeginRequest(start time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingCounts == nil {
		t.pendingCounts = map[time.Duration]int{}
	}
	t.pendingCounts[start]++
}

// EndRequest records the result of a request.
func (t *Tracker) EndRequest(start, now time.Duration, hasFailed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingCounts[start]--; t.pendingCounts[start] == 0 {
		delete(t.pendingCounts, start)
	}
	if hasFailed || now-start >= StallTimeout {
		t.extendOutage(start, now)
	}
}

func (t *Tracker) extendOutage(start, end time.Duration) {
	if t.end == 0 || start > t.end+recoveryDelay {
		t.start = start
	}
	t.start, t.end = min(t.start, start), max(t.end, end)
}

// HasRequestBefore reports whether a running request has started before limit.
func (t *Tracker) HasRequestBefore(limit time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start := range t.pendingCounts {
		if start < limit {
			return true
		}
	}
	return false
}

// GetDuration returns how long the current outage has lasted, and false if there is none.
func (t *Tracker) GetDuration(now time.Duration) (duration time.Duration, isActive bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start := range t.pendingCounts {
		if now-start >= StallTimeout {
			t.extendOutage(start, now)
		}
	}
	if t.end == 0 || now > t.end+recoveryDelay {
		return 0, false
	}
	return t.end - t.start, true
}
