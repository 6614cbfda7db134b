package poller

import (
	"runtime"
	"time"
)

// yieldInterval is below the 10 ms after which the runtime takes the processor from a goroutine that
// has not been rescheduled. Each such retake makes its monitor thread poll on a 20 µs timer again.
const yieldInterval = 6 * time.Millisecond

// Yielder reschedules a goroutine that only ever waits in system calls.
type Yielder struct{ lastYield time.Time }

// YieldIfDue must precede each system call that may block.
func (yielder *Yielder) YieldIfDue() {
	if time.Since(yielder.lastYield) > yieldInterval {
		yielder.lastYield = time.Now()
		runtime.Gosched()
	}
}
