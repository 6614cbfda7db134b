package kv

import (
	"sync/atomic"
	"time"
)

const (
	// minFirstTimeout ends just after an election.
	minFirstTimeout = 400 * time.Millisecond
	// maxFirstTimeout leaves a heartbeat the time for a second attempt.
	maxFirstTimeout = 1500 * time.Millisecond
	// An answer that takes slowLatency or more raises the first timeout to latencyFactor times that, for slowLatencyMemory.
	slowLatency       = minFirstTimeout / 2
	latencyFactor     = 3
	slowLatencyMemory = 3 * time.Second
)

// firstTimeout is the timeout of each call's first attempt. A timeout discards the answer, repeats the request, replaces the connection and
// probes all replicas. With a fixed one, a store that is slower would get several times its load, and stay slow.
//
// It may lose concurrent samples. All times are monotonic.
type firstTimeout struct{ raisedValue, raisedAt atomic.Int64 }

func (t *firstTimeout) get(now time.Duration) time.Duration {
	if now-time.Duration(t.raisedAt.Load()) > slowLatencyMemory {
		return minFirstTimeout
	}
	return max(time.Duration(t.raisedValue.Load()), minFirstTimeout)
}

// noteAnswer lowers a raised timeout only after half of slowLatencyMemory.
func (t *firstTimeout) noteAnswer(sentAt, now time.Duration) {
	if now-sentAt < slowLatency {
		return
	}
	if value := min(latencyFactor*(now-sentAt), maxFirstTimeout); value >= t.get(now) || now-time.Duration(t.raisedAt.Load()) > slowLatencyMemory/2 {
		t.raisedValue.Store(int64(value))
		t.raisedAt.Store(int64(now))
	}
}
