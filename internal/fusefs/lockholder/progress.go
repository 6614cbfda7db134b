package lockholder

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A failed write marks its file unless its caller is killed, so it waits for the search. The search in turn can wait for a lock that
// such a write holds. Only that deadlock may end the wait: a search is also slow on an overloaded machine, but then uses CPU time.

const stallPollInterval = 10 * time.Millisecond

// searchThreads has the threads that are in RunSearch.
type searchThreads struct {
	ids sync.Map
	// hasFailed is true if the latest search has returned an error, so that its repetitions count as no progress.
	hasFailed atomic.Bool
}

// RunSearch calls search on a thread whose CPU time shows its progress to WaitUnlessStalled.
func (k *Killer) RunSearch(search func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := unix.Gettid()
	k.threads.ids.Store(thread, nil)
	defer k.threads.ids.Delete(thread)
	err := search()
	k.threads.hasFailed.Store(err != nil)
	return err
}

// HasSearchFailed reports whether the last RunSearch has returned an error.
func (k *Killer) HasSearchFailed() bool { return k.threads.hasFailed.Load() }

func (t *searchThreads) sumRunTime() (total int64) {
	const threadRunTimeClock = 6 // CPUCLOCK_PERTHREAD_MASK and CPUCLOCK_SCHED
	if t.hasFailed.Load() {
		return 0
	}
	for thread := range t.ids.Range {
		var runTime unix.Timespec
		if unix.ClockGettime(int32(^thread.(int)<<3|threadRunTimeClock), &runTime) == nil {
			total += runTime.Nano()
		}
	}
	return total
}

// WaitUnlessStalled returns once isDone reports true, or no search has used a CPU for timeout. It counts its polls instead of
// the time, so that a pause of this process uses up only one.
func (k *Killer) WaitUnlessStalled(timeout time.Duration, isDone func() bool) {
	for stalledTime, lastRunTime := time.Duration(0), int64(0); !isDone(); stalledTime += stallPollInterval {
		if runTime := k.threads.sumRunTime(); runTime != lastRunTime {
			stalledTime, lastRunTime = 0, runTime
		} else if stalledTime >= timeout {
			return
		}
		time.Sleep(stallPollInterval)
	}
}
