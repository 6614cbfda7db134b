package soak

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

const (
	// The rounds are summarized in periodCount periods. In the first, caches and logs fill.
	periodCount = 5
	// maxGrowth bounds the median of the last period, relative to that of the second.
	maxGrowth = 1.15
	// maxLatencyRatio bounds the median, over the second half of the rounds, of the aged volume's latency divided by
	// the new volume's in the same round.
	maxLatencyRatio = 1.2
)

// sample holds the same measurements, in the same order, for each round.
type sample []measurement

type measurement struct {
	name  string
	value float64
	// check is nil for a measurement that is only reported. It receives the values of all rounds.
	check func(t *testing.T, name string, values []float64)
}

func (current measurement) String() string {
	return fmt.Sprintf("%s=%.2f", current.name, current.value)
}

func takeSample(t *testing.T, cluster *harness.Cluster, elapsed time.Duration, alternating, concurrent comparison, stealPercent float64) sample {
	// A log's size depends on the replica's recent role, so the largest directory is the comparable one.
	var directoryMiB float64
	for _, replica := range cluster.GetState().Replicas {
		directoryMiB = max(directoryMiB, measureDirectoryMiB(t, replica.DataDirectory))
	}
	return sample{
		{"minutes", elapsed.Minutes(), nil},
		{"node_rss_mib", measureResidentMiB(t, cluster.GetNode(0)), checkGrowth},
		{"replica_rss_mib", measureResidentMiB(t, cluster.GetReplica(0)), checkGrowth},
		{"largest_directory_mib", directoryMiB, checkGrowth},
		{"write_p50_ms", getMilliseconds(alternating.aged, 50), nil},
		{"write_p99_ms", getMilliseconds(alternating.aged, 99), nil},
		{"alternating_p50_ratio", alternating.computeRatio(50), checkLatencyRatio},
		{"alternating_p99_ratio", alternating.computeRatio(99), checkLatencyRatio},
		{"concurrent_p50_ratio", concurrent.computeRatio(50), checkLatencyRatio},
		{"concurrent_p99_ratio", concurrent.computeRatio(99), checkLatencyRatio},
		{"steal_percent", stealPercent, nil},
		{"probe_write_us", measureSyncedWriteMicroseconds(t), nil},
		{"probe_memory_ns", measureMemoryLoadNanoseconds(), nil},
	}
}

func measureResidentMiB(t *testing.T, process *harness.Process) float64 {
	proc, err := procfs.NewProc(process.PID)
	require.NoError(t, err)
	stat, err := proc.Stat()
	require.NoError(t, err)
	return float64(stat.ResidentMemory()) / (1 << 20)
}

func measureDirectoryMiB(t *testing.T, directory string) float64 {
	var size int64
	require.NoError(t, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		} else if errors.Is(err, fs.ErrNotExist) { // the replica has renamed or removed it meanwhile
			return nil
		}
		return err
	}))
	return float64(size) / (1 << 20)
}

// startStealMeasurement returns a function that gives the percentage of CPU time that a hypervisor has withheld since.
func startStealMeasurement(t *testing.T) func() float64 {
	system, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	readSecondsPerCPU := func() float64 {
		stat, err := system.Stat()
		require.NoError(t, err)
		return stat.CPUTotal.Steal / float64(len(stat.CPU))
	}
	start, initial := time.Now(), readSecondsPerCPU()
	return func() float64 { return 100 * (readSecondsPerCPU() - initial) / time.Since(start).Seconds() }
}

// checkSamples logs each measurement by period, and runs its check.
func checkSamples(t *testing.T, samples []sample) {
	require.GreaterOrEqual(t, len(samples), periodCount, "rounds within -soak.duration")
	for index, subject := range samples[0] {
		var values []float64
		for _, current := range samples {
			values = append(values, current[index].value)
		}
		summary := subject.name
		for period := range periodCount {
			part := getPeriod(values, period)
			summary += fmt.Sprintf(" | %.2f (%.2f to %.2f)", computeMedian(part), slices.Min(part), slices.Max(part))
		}
		t.Log(summary)
		if subject.check != nil {
			subject.check(t, subject.name, values)
		}
	}
}

func checkGrowth(t *testing.T, name string, values []float64) {
	limit := maxGrowth * computeMedian(getPeriod(values, 1))
	assert.LessOrEqual(t, computeMedian(getPeriod(values, periodCount-1)), limit, "median of %s in the last period", name)
}

func checkLatencyRatio(t *testing.T, name string, values []float64) {
	median := computeMedian(values[len(values)/2:])
	t.Logf("%s in the second half: %.2f", name, median)
	assert.LessOrEqual(t, median, maxLatencyRatio, "median of %s in the second half", name)
}

func getPeriod(values []float64, period int) []float64 {
	return values[period*len(values)/periodCount : (period+1)*len(values)/periodCount]
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
