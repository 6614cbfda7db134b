package transport

import (
	"runtime"
	"time"
)

const cpuLoadInterval = 50 * time.Millisecond

// cpuLoad caches whether all CPUs of this process are busy.
type cpuLoad struct {
	// countRunnable is nil if the machine never counts as overloaded. It is cheap, but also counts the threads on other CPUs.
	countRunnable func() int
	// readIdleTime returns the total for the CPUs of this process.
	readIdleTime  func() time.Duration
	sampledAt     time.Duration
	wasOverloaded bool
	// idleTime is the result of readIdleTime at idleTimeReadAt.
	idleTime, idleTimeReadAt time.Duration
}

func (l *cpuLoad) isOverloaded(now time.Duration) bool {
	if l.countRunnable != nil && (l.sampledAt == 0 || now-l.sampledAt >= cpuLoadInterval) {
		l.sampledAt, l.wasOverloaded = now, l.countRunnable() > runtime.NumCPU() && !l.hasHadIdleCPU(now)
	}
	return l.wasOverloaded
}

// hasHadIdleCPU reports whether over half a CPU has been idle, on average, since the last call. The first call reports false.
func (l *cpuLoad) hasHadIdleCPU(now time.Duration) bool {
	previousIdleTime, previousReadAt := l.idleTime, l.idleTimeReadAt
	l.idleTime, l.idleTimeReadAt = l.readIdleTime(), now
	return previousReadAt != 0 && l.idleTime-previousIdleTime > (now-previousReadAt)/2
}
