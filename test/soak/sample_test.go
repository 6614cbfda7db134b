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

	"github.com/leasefs/leasefs/internal/bench"
	"github.com/leasefs/leasefs/test/harness"
)

const (
	// The rounds are summarized in periodCount periods. In the first, caches and logs fill.
	periodCount = 5
	// maxGrowth bounds the median of the last period, relative to that of the second.
	maxGrowth = 1.15
)

// sample holds the same measurements, in the same order, for each round.
type sample []measurement

type measurement struct {
	name         string
	value        float64
	mustStayFlat bool
}

func (current measurement) String() string {
	return fmt.Sprintf("%s=%.1f", current.name, current.value)
}

func takeSample(t *testing.T, cluster *harness.Cluster, elapsed time.Duration, writes *bench.Operation, stealPercent float64) sample {
	// A log's size depends on the replica's recent role, so the largest directory is the comparable one.
	var directoryMiB float64
	for _, replica := range cluster.GetState().Replicas {
		directoryMiB = max(directoryMiB, measureDirectoryMiB(t, replica.DataDirectory))
	}
	return sample{
		{"minutes", elapsed.Minutes(), false},
		{"node_rss_mib", measureResidentMiB(t, cluster.GetNode(0)), true},
		{"replica_rss_mib", measureResidentMiB(t, cluster.GetReplica(0)), true},
		{"largest_directory_mib", directoryMiB, true},
		{"write_p50_ms", writes.Latency.GetPercentile(50).Seconds() * 1000, false},
		{"write_p99_ms", writes.Latency.GetPercentile(99).Seconds() * 1000, false},
		{"steal_percent", stealPercent, false},
		{"probe_write_us", measureSyncedWriteMicroseconds(t), false},
		{"probe_memory_ns", measureMemoryLoadNanoseconds(), false},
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

// checkSamples logs each measurement by period, and checks those that must stay flat.
func checkSamples(t *testing.T, samples []sample) {
	require.GreaterOrEqual(t, len(samples), periodCount, "rounds within -soak.duration")
	for index, subject := range samples[0] {
		var medians [periodCount]float64
		summary := subject.name
		for period := range periodCount {
			var values []float64
			for _, current := range samples[period*len(samples)/periodCount : (period+1)*len(samples)/periodCount] {
				values = append(values, current[index].value)
			}
			slices.Sort(values)
			medians[period] = values[len(values)/2]
			summary += fmt.Sprintf(" | %.1f (%.1f to %.1f)", medians[period], values[0], values[len(values)-1])
		}
		t.Log(summary)
		if subject.mustStayFlat {
			assert.LessOrEqual(t, medians[periodCount-1], maxGrowth*medians[1], "median of %s in the last period", subject.name)
		}
	}
}
