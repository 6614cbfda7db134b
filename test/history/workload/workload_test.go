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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
	"github.com/leasefs/leasefs/test/history/workload"
)

const nodeCount = 4

// recordRun runs each node in the directory that getDirectory returns for it.
func recordRun(t *testing.T, set history.WorkloadSet, duration time.Duration, getDirectory func(node int) string) []history.Operation {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	config := workload.Config{NodeCount: nodeCount, Seed: 1, Rate: 100, Set: set, LocalMutex: &sync.Mutex{}}
	recordPath := filepath.Join(t.TempDir(), "record")
	recorder, err := history.NewRecorder(recordPath, history.ReadMonotonicClock)
	require.NoError(t, err)
	var nodes sync.WaitGroup
	for node := range nodeCount {
		config := config
		config.Node, config.Directory = node, getDirectory(node)
		nodes.Go(func() { assert.NoError(t, workload.Run(ctx, config, recorder)) })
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

func prepareDirectory(t *testing.T, set history.WorkloadSet) string {
	directory := filepath.Join(t.TempDir(), "run")
	require.NoError(t, workload.Prepare(workload.Config{Directory: directory, NodeCount: nodeCount, Set: set}))
	return directory
}

var testedSets = []history.WorkloadSet{history.DefaultSet, history.ExtendedSet}

func TestLocalFileSystemPasses(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	for _, set := range testedSets {
		directory := prepareDirectory(t, set)
		operations := recordRun(t, set, 2*time.Second, func(int) string { return directory })
		for _, violation := range check.CheckHistory(operations, check.Options{}) {
			t.Error(violation)
		}
	}
}

func TestDivergentMountsFailEveryWorkload(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	for _, set := range testedSets {
		requireViolationOfEveryWorkload(t, set)
	}
}

// A longer run follows one in which a stalled machine or disk left a workload too few operations to diverge.
func requireViolationOfEveryWorkload(t *testing.T, set history.WorkloadSet) {
	for duration := 2 * time.Second; ; duration *= 2 {
		directories := []string{prepareDirectory(t, set), prepareDirectory(t, set)}
		operations := recordRun(t, set, duration, func(node int) string { return directories[node%2] })
		report := fmt.Sprint(check.CheckHistory(operations, check.Options{}))
		passedWorkloads := slices.DeleteFunc(slices.Clone(history.SelectWorkloads(set)), func(name history.Workload) bool {
			return strings.Contains(report, fmt.Sprintf(`object "%s-`, name))
		})
		if len(passedWorkloads) == 0 {
			return
		}
		require.Less(t, duration, 10*time.Second, "workloads without a violation: %v", passedWorkloads)
	}
}
