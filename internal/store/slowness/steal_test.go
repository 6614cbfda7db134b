package slowness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStealRatio(t *testing.T) {
	total := CPUTimes{time.Hour, time.Hour}
	meter := Meter{CPUTimes: total}
	require.Zero(t, meter.EndWindow(WindowLength, true).StealRatio, "the first window")
	for expectedRatio, window := range map[float64]CPUTimes{1: {3 * time.Second, 3 * time.Second}, 0.1: {20 * millisecond, 100 * millisecond}, 0: {time.Second, 0}} {
		total = CPUTimes{total.Busy + window.Busy, total.Steal + window.Steal}
		meter.CPUTimes = total
		require.InDelta(t, expectedRatio, meter.EndWindow(WindowLength, true).StealRatio, 1e-9)
	}
	require.Zero(t, meter.EndWindow(WindowLength, true).StealRatio, "a window without times")
}

func TestReadCPUTimes(t *testing.T) {
	times, err := ReadCPUTimes()
	require.NoError(t, err)
	require.Positive(t, times.Busy)
}

// measuredWindow has a leader's latency and local delay in milliseconds, and its steal ratio.
type measuredWindow struct{ latency, localDelay, stealRatio float64 }

// These are consecutive windows of one leader of 48 machines. It had a latency of 4.2 ms without steal time.
var (
	quietWindows = []measuredWindow{
		{4.6, 0.7, 0.01}, {4.7, 1, 0.04}, {5.2, 1.2, 0.02}, {4.9, 0.8, 0.02}, {4.7, 0.8, 0.01}, {4.9, 0.9, 0.03}, {5.1, 0.9, 0.06}, {4.9, 1.1, 0.12}, {5.2, 1.1, 0.2}, {6.8, 2, 0.23}, {5, 1, 0.16},
	}
	contendedWindows = []measuredWindow{{14, 2.7, 0.45}, {14.9, 3, 0.68}, {20.2, 5.1, 0.55}, {13.1, 2.8, 0.42}, {10.5, 2.1, 0.43}, {12.3, 3.1, 0.57}}
)

func TestLeaderLeavesAContendedHost(t *testing.T) {
	for name, test := range map[string]struct {
		windows []measuredWindow
		// isShared gives the follower the leader's steal ratio of the previous window.
		isShared, isDemoted bool
		lostWork            time.Duration
	}{
		"quiet":                            {windows: quietWindows},
		"contended":                        {windows: contendedWindows, isDemoted: true},
		"briefly contended":                {windows: slices.Concat(quietWindows[:6], contendedWindows[:2], quietWindows[:6])},
		"constant moderate steal time":     {windows: []measuredWindow{{5.2, 1.2, 0.25}}},
		"one contended machine":            {windows: contendedWindows, isShared: true},
		"contended, after a long transfer": {windows: contendedWindows, lostWork: 2 * time.Minute},
	} {
		var selector Selector
		report, isDemoted := Report{LocalDelay: idleDelay, StealRatio: 0.02}, false
		for index := range 10 * len(test.windows) {
			measured := test.windows[index%len(test.windows)]
			reports := map[uint64]Report{2: report}
			selector.NoteLeaderWindow(Window{
				Latency: time.Duration(measured.latency * 1e6), LocalDelay: time.Duration(measured.localDelay * 1e6), NetworkFloor: 3 * millisecond, StealRatio: measured.stealRatio,
			}, reports)
			if isDemoted = selector.TryDemote(reports, time.Hour, test.lostWork) != 0; isDemoted {
				require.Less(t, index, 5, name)
				break
			}
			if test.isShared {
				report.StealRatio = measured.stealRatio
			}
		}
		require.Equal(t, test.isDemoted, isDemoted, name)
	}
}
