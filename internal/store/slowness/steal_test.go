package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStealMeter(t *testing.T) {
	const millisecond = time.Millisecond
	contended, quiet := CPUTimes{3400 * millisecond, 3300 * millisecond}, CPUTimes{600 * millisecond, 10 * millisecond}
	idle, moderate := CPUTimes{20 * millisecond, 100 * millisecond}, CPUTimes{4000 * millisecond, 1000 * millisecond}
	for name, test := range map[string]struct {
		windows       []CPUTimes
		isHigh, isLow bool
	}{
		"contended":          {windows: []CPUTimes{contended, contended, contended}, isHigh: true},
		"quiet":              {windows: []CPUTimes{contended, quiet, quiet, quiet}, isLow: true},
		"briefly contended":  {windows: []CPUTimes{contended, contended, quiet, contended, contended}},
		"briefly quiet":      {windows: []CPUTimes{quiet, quiet}},
		"contended but idle": {windows: []CPUTimes{idle, idle, idle}},
		"moderate":           {windows: []CPUTimes{moderate, moderate, moderate}},
	} {
		var meter StealMeter
		total := CPUTimes{time.Hour, time.Hour}
		meter.NoteTimes(total)
		for _, window := range test.windows {
			total = CPUTimes{total.Busy + window.Busy, total.Steal + window.Steal}
			meter.NoteTimes(total)
		}
		require.Equal(t, test.isHigh, meter.IsHigh(), name)
		require.Equal(t, test.isLow, meter.IsLow(), name)
	}
}

func TestReadCPUTimes(t *testing.T) {
	times, err := ReadCPUTimes()
	require.NoError(t, err)
	require.Positive(t, times.Busy)
}
