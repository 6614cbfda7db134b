package faults

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
)

var joinPattern = regexp.MustCompile(`msg="joined the volume" node=\S+ incarnation=(\d+)`)

// listFences returns the fences in the traces, for the incarnations in the log of each node. Only the check of history.Mixed uses them.
func (c *cluster) listFences() (fences []check.Fence) {
	if !slices.Contains(history.SelectWorkloads(c.workloads), history.Mixed) {
		return nil
	}
	paths, err := filepath.Glob(filepath.Join(c.hookDirectory, "*.trace"))
	require.NoError(c.t, err)
	bootTimes := map[uint64][]int64{}
	for _, path := range paths {
		require.NoError(c.t, readTrace(path, map[hook.Name]map[uint64][]int64{hook.FenceRecording: bootTimes}))
	}
	monotonicTime, _ := history.ReadMonotonicClock()
	clockOffset := monotonicTime - wait.GetBootTime().Nanoseconds() // The order of the two reads makes no fence appear late.
	for _, n := range c.nodes {
		log, err := os.ReadFile(n.logPath)
		require.NoError(c.t, err)
		joins := joinPattern.FindAllSubmatch(log, -1)
		require.NotEmpty(c.t, joins, "lines of %q that match %s", n.logPath, joinPattern)
		for _, join := range joins {
			incarnation, err := strconv.ParseUint(string(join[1]), 10, 64)
			require.NoError(c.t, err)
			if times := bootTimes[incarnation]; len(times) > 0 {
				fences = append(fences, check.Fence{Node: n.index, Time: slices.Min(times) + clockOffset})
			}
		}
	}
	return fences
}
