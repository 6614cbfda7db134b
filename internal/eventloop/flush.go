package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

// maxFlushDelay is how long output waits for that of other events; see journal/store-protocol.md.
const maxFlushDelay = 600 * time.Microsecond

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

// collectOutput handles the events that are already waiting, for up to maxFlushDelay, if a flush is due. Their output
// then shares that flush, which costs more than a request.
func (l *loop) collectOutput(q *flushQueue) {
	q.mutex.Lock()
	isFlushDue := len(q.deferred) > 0
	if q.mutex.Unlock(); !isFlushDue {
		return
	}
	for deadline := wait.GetMonotonicTime() + maxFlushDelay; wait.GetMonotonicTime() < deadline; runtime.Gosched() {
		eventCount := l.poll(0)
		if eventCount == 0 {
			return
		}
		l.dispatchEvents(eventCount)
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
