package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// All processors are too many if they use less than minWorkTime in reviewPeriod. That exceeds one core, because their wake-ups add a quarter or
// more to the work. Those can also keep them above it, so the process tries one again after maxReviewCount periods below retryCores.
const (
	reviewPeriod   = 100 * time.Millisecond
	minWorkTime    = reviewPeriod * 5 / 4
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
		if (used < minWorkTime || (reviewCount >= maxReviewCount && used < retryCores*reviewPeriod)) && tryUseOneProcessor() {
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
