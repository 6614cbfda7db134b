package fusefs

import (
	"runtime"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

const cpuLoadInterval = 50 * time.Millisecond

// cpuLoad caches whether the machine has more runnable threads than this process has CPUs.
type cpuLoad struct {
	// countRunnable is nil if the machine never counts as overloaded.
	countRunnable func() int
	sampledAt     time.Time
	wasOverloaded bool
}

func (l *cpuLoad) isOverloaded(now time.Time) bool {
	if l.countRunnable != nil && now.Sub(l.sampledAt) >= cpuLoadInterval {
		l.sampledAt, l.wasOverloaded = now, l.countRunnable() > runtime.NumCPU()
	}
	return l.wasOverloaded
}

func countRunnableThreads() int { return procinfo.Host.CountRunnableThreads() }
