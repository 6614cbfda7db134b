package transport

import (
	"runtime"
	"time"
)

const cpuLoadInterval = 50 * time.Millisecond

// cpuLoad caches whether the machine has more runnable threads than this process has CPUs.
type cpuLoad struct {
	// countRunnable is nil if the machine never counts as overloaded.
	countRunnable func() int
	sampledAt     time.Duration
	wasOverloaded bool
}

func (l *cpuLoad) isOverloaded(now time.Duration) bool {
	if l.countRunnable != nil && (l.sampledAt == 0 || now-l.sampledAt >= cpuLoadInterval) {
		l.sampledAt, l.wasOverloaded = now, l.countRunnable() > runtime.NumCPU()
	}
	return l.wasOverloaded
}
