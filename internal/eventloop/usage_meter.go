package eventloop

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	samplePeriod = 10 * time.Millisecond
	// One processor is too few once its busy time has exceeded busyPercent by maxExcessTime. That takes 50 ms without a wait, and
	// 160 ms at 85%. A shorter burst is cheaper to queue: on several processors, small requests cost up to half as much again.
	busyPercent   = 80
	maxExcessTime = 7 * time.Millisecond
	// Any excess is an overload once the periods that have it carry minStreamBytes, because the wake-ups of a stream cost little.
	minStreamBytes = 6 << 20
	// An overload that recurs within recurrenceTime after the end of the previous reservation doubles the next one, up to maxReservationTime.
	recurrenceTime     = 3 * reviewPeriod
	maxReservationTime = maxReviewCount * reviewPeriod
)

// transferBytes is the sum of AddTransferBytes since the main loop's latest period.
var transferBytes atomic.Int64

// AddTransferBytes counts the data of a request toward the load.
func AddTransferBytes(byteCount int) { transferBytes.Add(int64(byteCount)) }

// usageMeter detects that one processor is too few. It belongs to the loop.
//
// The busy time is wall time, so it includes steal time, which the kernel's CPU time omits. It excludes the thread's waits for a CPU
// of this machine, because more threads would only lengthen those.
type usageMeter struct {
	// watchRunDelay returns a function that gives the time for which the calling thread has since waited for a CPU.
	watchRunDelay func() (measure func() time.Duration)

	periodStart, waitTime time.Duration
	// excessTime, which includes the run delay, and byteCount are valid unless measureRunDelay is nil.
	excessTime      time.Duration
	byteCount       int64
	measureRunDelay func() time.Duration

	reservationTime, reservedUntil time.Duration
}

// addWait counts the time since start as idle, and reserves all processors at an overload.
func (m *usageMeter) addWait(start time.Duration) {
	now := wait.GetMonotonicTime()
	period := now - m.periodStart
	if m.waitTime += now - start; period < samplePeriod {
		return
	}
	if byteCount := transferBytes.Swap(0); !hasOneProcessor.Load() {
		m.measureRunDelay = nil
	} else if m.addPeriod(period, period-m.waitTime, byteCount) {
		go func(duration time.Duration) {
			ReserveProcessors()
			time.AfterFunc(duration, ReleaseProcessors)
		}(m.planReservation(now))
	}
	m.periodStart, m.waitTime = now, 0
}

// addPeriod reports whether the processor is overloaded after a period in which it was in use for busyTime.
func (m *usageMeter) addPeriod(period, busyTime time.Duration, byteCount int64) (isOverloaded bool) {
	// One pause of the process, however long, is no overload.
	excessTime := min(busyTime-period*busyPercent/100, maxExcessTime/2)
	if m.measureRunDelay == nil {
		if excessTime > 0 { // The time of this period does not count, because its run delay is unknown.
			m.excessTime, m.byteCount, m.measureRunDelay = 0, byteCount, m.watchRunDelay()
		}
		return false
	}
	limit := maxExcessTime
	if m.byteCount += byteCount; m.byteCount >= minStreamBytes {
		limit = 0
	}
	if m.excessTime += excessTime; m.excessTime > limit {
		runDelay := m.measureRunDelay()
		if isOverloaded = m.excessTime-runDelay > limit; !isOverloaded {
			m.excessTime, m.measureRunDelay = m.excessTime-runDelay, m.watchRunDelay()
		}
	}
	if isOverloaded || m.excessTime <= 0 {
		m.measureRunDelay = nil
	}
	return isOverloaded
}

// planReservation returns the least time for which an overload at now keeps all processors. Their CPU time cannot show that one would
// suffice again, because it omits steal time.
func (m *usageMeter) planReservation(now time.Duration) time.Duration {
	if m.reservedUntil != 0 && now < m.reservedUntil+recurrenceTime {
		m.reservationTime = min(max(2*m.reservationTime, 2*reviewPeriod), maxReservationTime)
	} else {
		m.reservationTime = 0
	}
	m.reservedUntil = now + m.reservationTime
	return m.reservationTime
}

func watchRunDelay() (measure func() time.Duration) {
	path := fmt.Sprintf("/proc/self/task/%d/schedstat", unix.Gettid())
	initial := readRunDelay(path)
	return func() time.Duration { return max(readRunDelay(path)-initial, 0) }
}

// readRunDelay returns the second field of the schedstat file at path, or 0 if that is unreadable.
func readRunDelay(path string) (runDelay time.Duration) {
	var runTime time.Duration
	content, _ := os.ReadFile(path)
	_, _ = fmt.Sscan(string(content), &runTime, &runDelay)
	return runDelay
}
