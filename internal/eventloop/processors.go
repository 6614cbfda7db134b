package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// One processor is too few if it is busy for busyPercent of busyPeriod.
	busyPeriod  = 20 * time.Millisecond
	busyPercent = 80
	// All processors are too many if they use less than one core during reviewPeriod. Their own overhead can keep them
	// above that, so the process also tries one again after maxReviewCount periods below retryCores.
	reviewPeriod   = 100 * time.Millisecond
	maxReviewCount = 20
	retryCores     = 3
)

var (
	hasOneProcessor atomic.Bool
	// spinTime is the total time for which the loop has polled without sleeping.
	spinTime atomic.Int64

	processors struct {
		mutex sync.Mutex
		// limit is 0 unless the count follows the load.
		limit, reservationCount int
	}
)

// AdaptProcessors makes GOMAXPROCS follow the load, between 1 and its present value.
func AdaptProcessors() {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	if processors.limit == 0 {
		// A goroutine that blocks its thread needs a second processor, even on one core.
		processors.limit = max(runtime.GOMAXPROCS(1), 2)
		hasOneProcessor.Store(true)
	}
}

// HasOneProcessor reports whether all goroutines currently run on the loop's thread.
func HasOneProcessor() bool { return hasOneProcessor.Load() }

// AddSpinTime excludes the polling of another goroutine than the loop's from the load.
func AddSpinTime(duration time.Duration) { spinTime.Add(int64(duration)) }

// ReserveProcessors keeps all processors until ReleaseProcessors. It precedes a system call that may block, which would
// otherwise stop the whole process until the runtime's monitor notices it, for up to 20 ms.
func ReserveProcessors() {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	if processors.reservationCount++; hasOneProcessor.Swap(false) {
		runtime.GOMAXPROCS(processors.limit)
		go returnIdleProcessors()
	}
}

// ReleaseProcessors ends one call of ReserveProcessors.
func ReleaseProcessors() {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	processors.reservationCount--
}

func returnIdleProcessors() {
	for reviewCount := 1; ; reviewCount++ {
		start := getWorkTime()
		time.Sleep(reviewPeriod)
		used := getWorkTime() - start
		if (used < reviewPeriod || (reviewCount >= maxReviewCount && used < retryCores*reviewPeriod)) && tryUseOneProcessor() {
			return
		}
	}
}

func tryUseOneProcessor() bool {
	processors.mutex.Lock()
	defer processors.mutex.Unlock()
	if processors.reservationCount > 0 {
		return false
	}
	runtime.GOMAXPROCS(1)
	hasOneProcessor.Store(true)
	return true
}

// getWorkTime returns the CPU time of the process without spinTime.
func getWorkTime() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano() - spinTime.Load())
}

// usageMeter detects that one processor is too few. It belongs to the loop.
type usageMeter struct {
	periodStart, waitTime time.Duration
	// workTimeAtStart is 0 unless the previous period was busy.
	workTimeAtStart time.Duration
}

// addWait counts the time since start as idle. A period without much of that may also have been spent waiting for a
// core, so the CPU time of the next one decides.
func (m *usageMeter) addWait(start time.Duration) {
	now := wait.GetMonotonicTime()
	period := now - m.periodStart
	if m.waitTime += now - start; period < busyPeriod/2 {
		return
	}
	threshold, workTime := period*busyPercent/100, time.Duration(0)
	if period-m.waitTime > threshold && hasOneProcessor.Load() {
		if workTime = getWorkTime(); m.workTimeAtStart != 0 && workTime-m.workTimeAtStart > threshold {
			go func() {
				ReserveProcessors()
				ReleaseProcessors()
			}()
		}
	}
	*m = usageMeter{periodStart: now, workTimeAtStart: workTime}
}
