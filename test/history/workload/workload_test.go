package workload_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
	"github.com/leasefs/leasefs/test/history/workload"
)

const nodeCount = 4

// recordRun runs each node in the directory that getDirectory returns for it.
func recordRun(t *testing.T, duration time.Duration, getDirectory func(node int) string) []history.Operation {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	config := workload.Config{NodeCount: nodeCount, Seed: 1, Rate: 100, LocalMutex: &sync.Mutex{}}
	recordPath := filepath.Join(t.TempDir(), "record")
	recorder, err := history.NewRecorder(recordPath, history.ReadMonotonicClock)
	require.NoError(t, err)
	var nodes sync.WaitGroup
	for node := range nodeCount {
		config := config
		config.Node, config.Directory = node, getDirectory(node)
		nodes.Go(func() { workload.Run(ctx, config, recorder) })
	}
	nodes.Wait()
	config.Directory = getDirectory(0)
	require.NoError(t, workload.Audit(config, recorder))
	require.NoError(t, recorder.Close())
	operations, err := history.MergeRecords([]string{recordPath}, 0)
	require.NoError(t, err)
	t.Log(check.FormatSummary(operations))
	return operations
}

func prepareDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "run")
	require.NoError(t, workload.Prepare(workload.Config{Directory: directory, NodeCount: nodeCount}))
	return directory
}

func TestLocalFileSystemPasses(t *testing.T) {
	directory := prepareDirectory(t)
	operations := recordRun(t, 2*time.Second, func(int) string { return directory })
	for _, violation := range check.CheckHistory(operations, check.Options{}) {
		t.Error(violation)
	}
}

// A longer run follows one in which a stalled machine or disk left a workload too few operations to diverge.
func TestDivergentMountsFailEveryWorkload(t *testing.T) {
	for duration := 2 * time.Second; ; duration *= 2 {
		directories := []string{prepareDirectory(t), prepareDirectory(t)}
		operations := recordRun(t, duration, func(node int) string { return directories[node%2] })
		report := fmt.Sprint(check.CheckHistory(operations, check.Options{}))
		passedWorkloads := slices.DeleteFunc(slices.Clone(history.Workloads), func(name history.Workload) bool {
			return strings.Contains(report, fmt.Sprintf(`object "%s-`, name))
		})
		if len(passedWorkloads) == 0 {
			return
		}
		require.Less(t, duration, 10*time.Second, "workloads without a violation: %v", passedWorkloads)
	}
}
