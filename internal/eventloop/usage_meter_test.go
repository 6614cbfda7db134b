package eventloop

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// usageSample is one period of a loop. runDelay is a part of busyTime.
type usageSample struct{ period, busyTime, runDelay time.Duration }

func repeatSample(count, busyPercent, runDelayPercent int) []usageSample {
	const percent = samplePeriod / 100
	return slices.Repeat([]usageSample{{samplePeriod, time.Duration(busyPercent) * percent, time.Duration(runDelayPercent) * percent}}, count)
}

// findOverloadTime returns the time at which a meter first reports an overload, or 0.
func findOverloadTime(samples []usageSample, bytesPerSample int64) (elapsed time.Duration) {
	var totalRunDelay time.Duration
	meter := usageMeter{watchRunDelay: func() func() time.Duration {
		initial := totalRunDelay
		return func() time.Duration { return totalRunDelay - initial }
	}}
	for _, sample := range samples {
		elapsed, totalRunDelay = elapsed+sample.period, totalRunDelay+sample.runDelay
		if meter.addPeriod(sample.period, sample.busyTime, bytesPerSample) {
			return elapsed
		}
	}
	return 0
}

func TestOverloadNeedsSustainedBusyTime(t *testing.T) {
	pause := []usageSample{{time.Minute, time.Minute, 0}}
	for name, test := range map[string]struct {
		samples      []usageSample
		expectedTime time.Duration
	}{
		"saturated":                   {repeatSample(100, 100, 0), 50 * time.Millisecond},
		"at 85%":                      {repeatSample(100, 85, 0), 160 * time.Millisecond},
		"at 80%":                      {repeatSample(1000, 80, 0), 0},
		"saturated after idle time":   {slices.Concat(repeatSample(100, 0, 0), repeatSample(100, 100, 0)), 1050 * time.Millisecond},
		"bursts of 40 ms":             {slices.Repeat(slices.Concat(repeatSample(4, 100, 0), repeatSample(4, 30, 0)), 100), 0},
		"saturated with short dips":   {slices.Repeat(slices.Concat(repeatSample(3, 100, 0), repeatSample(1, 70, 0)), 100), 70 * time.Millisecond},
		"one pause":                   {slices.Concat(repeatSample(1, 100, 0), pause, repeatSample(100, 50, 0)), 0},
		"waiting for a CPU":           {repeatSample(1000, 100, 50), 0},
		"saturated with few waits":    {repeatSample(100, 100, 5), 60 * time.Millisecond},
		"saturated after those waits": {slices.Concat(repeatSample(100, 100, 50), repeatSample(100, 100, 0)), 1050 * time.Millisecond},
	} {
		require.Equal(t, test.expectedTime, findOverloadTime(test.samples, 0), name)
	}
}

func TestStreamOverloadsAtOnce(t *testing.T) {
	require.Equal(t, 20*time.Millisecond, findOverloadTime(repeatSample(100, 85, 0), 4<<20))
	require.Equal(t, 60*time.Millisecond, findOverloadTime(repeatSample(100, 85, 0), 1<<20))
	require.Zero(t, findOverloadTime(repeatSample(100, 75, 0), 8<<20))
	require.Zero(t, findOverloadTime(repeatSample(100, 100, 50), 8<<20))
}

func TestRecurringOverloadsDoubleTheirReservation(t *testing.T) {
	var meter usageMeter
	now := time.Hour
	for _, expectedMilliseconds := range []int64{0, 200, 400, 800, 1600, 2000, 2000} {
		duration := meter.planReservation(now)
		require.Equal(t, expectedMilliseconds, duration.Milliseconds())
		now += duration + 2*reviewPeriod
	}
	require.Zero(t, meter.planReservation(now+time.Second))
}

func TestRunDelayIsTheSecondFieldOfSchedstat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "schedstat")
	require.Zero(t, readRunDelay(path))
	require.NoError(t, os.WriteFile(path, []byte("5000000 7000000 12\n"), 0o600))
	require.Equal(t, 7*time.Millisecond, readRunDelay(path))
}

// A sleep that keeps the processor looks like steal time: it is neither CPU time nor run delay.
func TestProcessorsFollowALoadThatIsMostlyStealTime(t *testing.T) {
	raisePriority(t)
	AdaptProcessors()
	waitForProcessors(t, true)
	source := watchReadyDescriptor(t, func(*Source) { sleepWithProcessor(5 * time.Millisecond) })
	waitForProcessors(t, false)
	source.Remove()
	waitForProcessors(t, true)
}

func sleepWithProcessor(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}
