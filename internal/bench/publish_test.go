package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/populate/layout"
)

// newTestOptions returns options for mountCount symbolic links to one directory. No arrival counts as missed, so
// the seed alone determines the counts of an open loop.
func newTestOptions(t *testing.T, mountCount int) Options {
	setOverloadGracePeriod(t, time.Hour)
	options := Options{Seed: 1, Duration: 300 * time.Millisecond, Timeout: time.Minute}
	shared := t.TempDir()
	for range mountCount {
		link := filepath.Join(t.TempDir(), "mount")
		require.NoError(t, os.Symlink(shared, link))
		options.Mounts = append(options.Mounts, link)
	}
	return options
}

func setOverloadGracePeriod(t *testing.T, period time.Duration) {
	previous := overloadGracePeriod
	overloadGracePeriod = period
	t.Cleanup(func() { overloadGracePeriod = previous })
}

// extendDurationUntil calls run with growing durations until it reports that the described event occurred in its
// window. A closed loop does nothing in a window during which the machine or its disk stalls.
func extendDurationUntil(t *testing.T, description string, run func(duration time.Duration) bool) {
	t.Helper()
	for duration := 300 * time.Millisecond; !run(duration); duration *= 4 {
		require.Less(t, duration, 10*time.Second, "not observed: %s", description)
	}
}

// newIncoherentMount returns a mount that shows the run's directory, but none of its entries.
func newIncoherentMount(t *testing.T) string {
	mount := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(mount, "leasefs-bench-1"), 0o755))
	return mount
}

func requireCleanRun(t *testing.T, options Options, workload Workload) *Result {
	t.Helper()
	result, err := Run(t.Context(), options, workload)
	require.NoError(t, err)
	require.Empty(t, result.Failures)
	if !options.Keep {
		entries, err := os.ReadDir(options.Mounts[0])
		require.NoError(t, err)
		require.Empty(t, entries)
	}
	return &result
}

func newTestPublish(rate float64) Publish {
	workload := DefaultPublish()
	workload.Rate, workload.WorkerCount, workload.DirectoryCount = rate, 2, 4
	return workload
}

func TestPublishVerifiesEveryFileOnAnotherMount(t *testing.T) {
	workload := newTestPublish(0)
	workload.TaskShare, workload.TaskFileCount, workload.RenameShare = 0.5, 2, 0.5
	workload.Retention, workload.ListerCount = time.Nanosecond, 1
	extendDurationUntil(t, "a write and a listing", func(duration time.Duration) bool {
		options := newTestOptions(t, 2)
		options.Duration = duration
		result := requireCleanRun(t, options, workload)
		writes, reads := result.GetOperation(OperationWrite), result.GetOperation(OperationRead)
		if writes.Count == 0 || result.GetOperation("list").Count == 0 {
			return false
		}
		require.Equal(t, writes.Mounts[0].Count, reads.Mounts[1].Count)
		require.Equal(t, writes.Mounts[1].Count, reads.Mounts[0].Count)
		require.Equal(t, writes.Count, result.GetOperation("delete").Count)
		return true
	})
}

func TestPublishIsDeterminedByTheSeed(t *testing.T) {
	listFiles := func(seed uint64) []string {
		options, workload := newTestOptions(t, 2), newTestPublish(300)
		options.Seed, options.Keep = seed, true
		result := requireCleanRun(t, options, workload)
		paths, err := filepath.Glob(options.Mounts[0] + "/*/*/*" + finalSuffix)
		require.NoError(t, err)
		require.Len(t, paths, int(result.GetOperation(OperationWrite).Count))
		for index, path := range paths {
			paths[index] = filepath.Base(filepath.Dir(path)) + "/" + filepath.Base(path)
		}
		return paths
	}
	first := listFiles(1)
	require.InDelta(t, 90, len(first), 30)
	require.Equal(t, first, listFiles(1))
	require.NotEqual(t, first, listFiles(2))
}

func TestPublishReportsMissingFilesAsWrongAnswers(t *testing.T) {
	options := newTestOptions(t, 1)
	options.Mounts = append(options.Mounts, newIncoherentMount(t))
	result, _ := Run(t.Context(), options, newTestPublish(200)) // Cleanup fails on the second mount.
	require.Positive(t, result.GetOperation(OperationRead).WrongAnswers)
	require.Zero(t, result.GetOperation(OperationRead).Count)
	require.ErrorContains(t, (&Report{Results: []Result{result}}).CheckFailures(), "wrong answers")
	require.False(t, result.meetsLimit(time.Hour))
}

func TestOverloadIsReportedAndCountsFromTheScheduledTime(t *testing.T) {
	options, workload := newTestOptions(t, 1), newTestPublish(5e6)
	options.Duration, workload.WorkerCount, workload.Retention = 100*time.Millisecond, 1, time.Nanosecond
	setOverloadGracePeriod(t, 200*time.Millisecond)
	result := requireCleanRun(t, options, workload)
	writes := result.GetOperation(OperationWrite)
	require.InEpsilon(t, 5e5, writes.Count+result.MissedArrivals, 0.02)
	require.Positive(t, result.MissedArrivals)
	require.Greater(t, writes.Latency.GetPercentile(99), overloadGracePeriod)
	require.False(t, result.meetsLimit(time.Hour))
}

func runGroup(t *testing.T, options Options, seeds ...uint64) ([]Result, error) {
	var listeners []net.Listener
	var addresses []string
	for range options.Mounts {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	results, failures := make([]Result, len(listeners)), make([]error, len(listeners))
	require.NoError(t, runWorkers(len(listeners), func(index int) error {
		local := options
		local.Mounts, local.Seed = options.Mounts[index:index+1], seeds[index]
		local.Group = NewGroup(listeners[index], addresses, index, options.Timeout)
		results[index], failures[index] = Run(t.Context(), local, newTestPublish(300))
		return local.Group.Close()
	}))
	return results, errors.Join(failures...)
}

func TestDistributedReportsMergeToTheLocalCounts(t *testing.T) {
	options := newTestOptions(t, 3)
	results, err := runGroup(t, options, 1, 1, 1)
	require.NoError(t, err)
	total := Report{Results: results[:1]}
	for index := 1; index < len(results); index++ {
		data, err := json.Marshal(&Report{Results: results[index : index+1]})
		require.NoError(t, err)
		var decoded Report
		require.NoError(t, json.Unmarshal(data, &decoded))
		require.NoError(t, total.Merge(&decoded))
	}
	require.NoError(t, total.CheckFailures())
	reads := total.Results[0].GetOperation(OperationRead)
	require.Equal(t, requireCleanRun(t, options, newTestPublish(300)).GetOperation(OperationRead).Count, reads.Count)
	require.Equal(t, reads.Count, reads.Latency.values.TotalCount())
	require.Len(t, reads.Mounts, 3)
	require.InDelta(t, 300, total.Results[0].OfferedRate, 1e-6)
	require.ErrorContains(t, total.Merge(&Report{Results: []Result{{Workload: "publish", Seed: 2}}}), "seed 2")
}

func TestDistributedRunReportsWrongAnswersOfAPeer(t *testing.T) {
	options := newTestOptions(t, 1)
	options.Mounts = append(options.Mounts, newIncoherentMount(t))
	results, err := runGroup(t, options, 1, 1)
	require.NoError(t, err)
	require.Positive(t, results[0].GetOperation(OperationRead).WrongAnswers)
}

func TestDistributedRunRejectsDifferentSeeds(t *testing.T) {
	options := newTestOptions(t, 2)
	options.Timeout = 2 * time.Second
	options.Keep = true
	_, err := runGroup(t, options, 1, 2)
	require.ErrorContains(t, err, "seed is 2, but peer 0 uses 1")
}

func TestRunRejectsInvalidInput(t *testing.T) {
	options, workload := newTestOptions(t, 1), newTestPublish(0)
	workload.RenameShare = 2
	_, err := Run(t.Context(), options, workload)
	require.EqualError(t, err, "rename share is 2, must be from 0 to 1")

	options.Mounts = append(options.Mounts, t.TempDir())
	_, err = Run(t.Context(), options, newTestPublish(0))
	require.ErrorContains(t, err, "does not show the directory")

	options.Mounts = []string{newIncoherentMount(t)}
	_, err = Run(t.Context(), options, newTestPublish(0))
	require.ErrorIs(t, err, os.ErrExist)
	require.DirExists(t, filepath.Join(options.Mounts[0], "leasefs-bench-1"))
}

func TestCancellationStopsTheRunAndRemovesItsFiles(t *testing.T) {
	options := newTestOptions(t, 2)
	options.Duration = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := Run(ctx, options, newTestPublish(100))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoDirExists(t, filepath.Join(options.Mounts[0], "leasefs-bench-1"))
}

func TestRecorderAttributesOperationsToTheWindow(t *testing.T) {
	recorder := &recorder{labels: []string{"a", "b"}}
	operation := recorder.addOperation("write", window{10 * time.Second, 12 * time.Second})
	operation.recordLatency(0, 9*time.Second, time.Minute, 1, nil)
	operation.recordLatency(0, 10*time.Second, time.Millisecond, 100, nil)
	operation.recordLatency(1, 11*time.Second, time.Millisecond, 100, errWrongAnswer)
	operation.recordLatency(1, 13*time.Second, 2*time.Second, 100, nil)
	result := recorder.takeSnapshot()
	var table strings.Builder
	require.NoError(t, result.WriteTable(&table, TableOptions{PerSecond: true, PerMount: true}))
	require.Regexp(t, `write +2 +0.5 +0.0 +1.003 +2007.039 +2007.039 +2007.039 +0 +1 +2.000 +1\n`, table.String())
	require.Regexp(t, `second 2 +0 `, table.String())
	require.Regexp(t, `"a" +1 +0.5 `, table.String())
	require.InDelta(t, 50, result.Operations[0].BytesPerSecond, 1e-9)
	require.Equal(t, []MountSecond{{}, {0, 1, 1}, {}, {1, 0, 2000}}, result.Operations[0].Mounts[1].Series)
}

func TestBisectRateConvergesFromBothSides(t *testing.T) {
	for _, capacity := range []float64{1, 130, 30000} {
		highest, err := bisectRate(1000, func(rate float64) (bool, error) { return rate <= capacity, nil })
		require.NoError(t, err)
		if capacity < minSearchRate {
			require.Zero(t, highest)
			continue
		}
		require.LessOrEqual(t, highest, capacity)
		require.Greater(t, highest*searchPrecision, capacity)
	}
}

func TestDistributionsMatchTheirParameters(t *testing.T) {
	const sampleCount = 400000
	random, directories := rand.New(rand.NewPCG(1, 2)), newZipf(3, 1)
	var sizes []int64
	var total, firstDirectoryCount int64
	for index := range sampleCount {
		sizes = append(sizes, DefaultSizes().drawSize(random))
		total += sizes[index]
		if directories.drawIndex(random) == 0 {
			firstDirectoryCount++
		}
	}
	slices.Sort(sizes)
	require.InEpsilon(t, 3<<10, sizes[sampleCount/2], 0.02)
	require.InEpsilon(t, 30<<10, total/sampleCount, 0.05)
	require.InEpsilon(t, sampleCount*6/11, firstDirectoryCount, 0.01)
}

func TestListingWithADuplicateNameIsAWrongAnswer(t *testing.T) {
	entries, err := os.ReadDir(newIncoherentMount(t))
	require.NoError(t, err)
	require.NoError(t, verifyUniqueNames("d0", entries))
	require.ErrorIs(t, verifyUniqueNames("d0", append(entries, entries...)), errWrongAnswer)
}

func TestPublishReadsLaterAndUsesColdFiles(t *testing.T) {
	const coldCount = 40
	options, workload := newTestOptions(t, 3), DefaultPublish()
	getColdPath := func(index int64) string { return filepath.Join(options.Mounts[0], "cold", layout.GetPath(index)) }
	require.NoError(t, os.MkdirAll(filepath.Dir(getColdPath(0)), 0o755))
	for index := range int64(coldCount) {
		require.NoError(t, os.WriteFile(getColdPath(index), layout.GetContent(index, index), 0o644))
	}
	workload.Rate, workload.ReadDelay, workload.Retention = 1000, time.Millisecond, time.Millisecond
	workload.DeletesRemotely, workload.UsesSmallWrites, options.Keep = true, true, true
	workload.Cold = ColdFiles{Directory: "cold", FileCount: coldCount, ReadShare: 1, DeleteShare: 1}
	requireCleanRun(t, options, workload)
	for index := range int64(coldCount) {
		_, err := os.Stat(getColdPath(index))
		require.Equal(t, index%2 == 0, err == nil, "cold file %d", index)
		require.NoError(t, os.WriteFile(getColdPath(index), []byte("other"), 0o644))
	}
	options.Seed++
	result, _ := Run(t.Context(), options, workload)
	require.Contains(t, fmt.Sprint(result.Failures), "do not repeat its name")
}

func TestPublishStopsAtItsFileCount(t *testing.T) {
	workload := DefaultPublish()
	workload.FileCount = 50
	options := newTestOptions(t, 3)
	options.Warmup, options.Duration = time.Hour, time.Hour
	result := requireCleanRun(t, options, workload)
	require.EqualValues(t, 150, result.GetOperation(OperationRead).Count)
	require.Len(t, result.GetOperation(OperationWrite).Mounts, 3)
	for _, mount := range result.GetOperation(OperationWrite).Mounts {
		require.EqualValues(t, 50, mount.Count)
	}

	workload.Rate = 100
	_, err := Run(t.Context(), options, workload)
	require.ErrorContains(t, err, "files cannot be combined with a rate")
}

func TestPublishMovesAndLinksResultsOutOfHashedTasks(t *testing.T) {
	workload := DefaultPublish()
	workload.FileCount, workload.DirectoryCount, workload.Retention = 200, 4, 0
	workload.TaskShare, workload.TaskFileCount, workload.ResultShare = 1, 8, 0.5
	options := newTestOptions(t, 2)
	options.Keep = true
	require.EqualValues(t, 400, requireCleanRun(t, options, workload).GetOperation(OperationRead).Count)
	results, err := filepath.Glob(options.Mounts[0] + "/*/d*/*" + finalSuffix)
	require.NoError(t, err)
	inTasks, err := filepath.Glob(options.Mounts[0] + "/*/d*/task*/*" + finalSuffix)
	require.NoError(t, err)
	require.InDelta(t, 200, len(results), 40)
	require.InDelta(t, 100, len(results)+len(inTasks)-400, 30, "files with two links")

	// An rmdir of a task fails if a linked result has kept its name there.
	workload.Retention = time.Nanosecond
	require.EqualValues(t, 400, requireCleanRun(t, newTestOptions(t, 2), workload).GetOperation("delete").Count)
}
