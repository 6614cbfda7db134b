package slowness

import (
	"time"

	"github.com/prometheus/procfs"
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

// computeStealRatio returns the steal time for each unit of busy time since previous, or 0 if either has no times. It counts at least
// one busy core, because the ratio of an idle machine is noise.
func (times CPUTimes) computeStealRatio(previous CPUTimes, windowLength time.Duration) float64 {
	if previous == (CPUTimes{}) || times == (CPUTimes{}) {
		return 0
	}
	return max(times.Steal-previous.Steal, 0).Seconds() / max(times.Busy-previous.Busy, windowLength).Seconds()
}
