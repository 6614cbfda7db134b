package fusefs

import (
	"fmt"
	"os"
	"runtime"
	"time"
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

// countRunnableThreads returns 0 if /proc/loadavg cannot be read.
func countRunnableThreads() (count int) {
	line, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(line), "%f %f %f %d/", &average, &average, &average, &count)
	return count
}
