package eventloop

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Flusher has output that several goroutines add to.
type Flusher interface {
	// Flush sends the output, and must not block.
	Flush()
}

type flushQueue struct {
	// isDeferring is cleared only under mutex.
	isDeferring atomic.Bool
	// running belongs to the loop.
	running []Flusher

	mutex    sync.Mutex
	deferred []Flusher
}

var flushQueues [1 + maxDedicatedCount]flushQueue

// ScheduleFlush calls f.Flush: once after the goroutines of the loop's current events have run, or otherwise at once.
func ScheduleFlush(f Flusher) { Main.ScheduleFlush(f) }

// ScheduleFlush is the function ScheduleFlush on this loop.
func (id ID) ScheduleFlush(f Flusher) {
	flushes := &flushQueues[id]
	flushes.mutex.Lock()
	isDeferring := flushes.isDeferring.Load()
	if isDeferring && !slices.Contains(flushes.deferred, f) {
		flushes.deferred = append(flushes.deferred, f)
	}
	if flushes.mutex.Unlock(); !isDeferring {
		f.Flush()
	}
}

func (q *flushQueue) runDeferred() {
	q.mutex.Lock()
	q.isDeferring.Store(false)
	q.running, q.deferred = q.deferred, q.running[:0]
	q.mutex.Unlock()
	for _, f := range q.running {
		f.Flush()
	}
	clear(q.running)
}
