package slowness

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	// StealWindow is the interval between two calls of StealMeter.NoteTimes.
	StealWindow = time.Second
	// Steal time is high from a quarter of the time for which the CPUs were runnable, and low below a tenth.
	highStealDivisor, lowStealDivisor = 4, 10
	// minHighSteal in a window keeps a machine with little load from handing over.
	minHighSteal = StealWindow / 4
	// stealWindowCount is the number of consecutive windows for IsHigh or IsLow.
	stealWindowCount = 3
)

// CPUTimes are sums over all CPUs of a machine since its start. Steal is the time for which its host has run something else.
type CPUTimes struct{ Busy, Steal time.Duration }

// ReadCPUTimes reads /proc/stat.
func ReadCPUTimes() (CPUTimes, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return CPUTimes{}, err
	}
	stat, err := proc.Stat()
	total := stat.CPUTotal
	busySeconds := total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
	return CPUTimes{time.Duration(busySeconds * float64(time.Second)), time.Duration(total.Steal * float64(time.Second))}, err
}

// StealMeter tells whether the host of a virtual machine keeps delaying its CPUs. That causes no stall which a Meter
// would count, but lengthens each wake-up, and a request needs several. The zero value is neither high nor low.
type StealMeter struct {
	previous            CPUTimes
	highCount, lowCount int
}

// NoteTimes ends a window.
func (m *StealMeter) NoteTimes(times CPUTimes) {
	steal := times.Steal - m.previous.Steal
	runnable := times.Busy - m.previous.Busy + steal
	isFirst := m.previous == CPUTimes{}
	if m.previous = times; isFirst {
		return
	}
	if m.highCount++; steal < max(runnable/highStealDivisor, minHighSteal) {
		m.highCount = 0
	}
	if m.lowCount++; steal > runnable/lowStealDivisor {
		m.lowCount = 0
	}
}

// IsHigh reports whether steal time has been high for the last three seconds.
func (m *StealMeter) IsHigh() bool { return m.highCount >= stealWindowCount }

// IsLow reports whether steal time has been low for the last three seconds.
func (m *StealMeter) IsLow() bool { return m.lowCount >= stealWindowCount }
