package eventloop

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ID names one of the process's loops, each of which starts on first use.
type ID int

const (
	// Main is the loop of Watch and ScheduleFlush. The others are dedicated: each keeps a processor while it is in use.
	Main ID = 0

	maxDedicatedCount = 8
)

var dedicatedCount, assignmentCount atomic.Int64

// AddDedicated adds count processors, at most 8, for the loops of ChooseDedicated. It must be called only once.
func AddDedicated(count int) {
	count = min(count, maxDedicatedCount)
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
	dedicatedCount.Store(int64(count))
}

// ChooseDedicated returns the dedicated loops in rotation, or Main if there is none.
func ChooseDedicated() ID {
	if count := dedicatedCount.Load(); count > 0 {
		return ID(1 + assignmentCount.Add(1)%count)
	}
	return Main
}

// runDedicated stays out of the runtime's poller, where each event would also wake the thread of an idle processor.
func (l *loop) runDedicated(flushes *flushQueue) {
	for {
		eventCount := l.poll(holdMilliseconds)
		for eventCount <= 0 {
			eventCount, _ = unix.EpollWait(l.descriptor, l.events[:], -1) // It fails only after a signal.
		}
		flushes.isDeferring.Store(true)
		l.dispatchEvents(eventCount)
		flushes.runDeferred()
	}
}
