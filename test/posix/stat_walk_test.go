package posix

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func countStoreQueries(t *testing.T, node *harness.Process) (count int) {
	body, err := monitoring.Fetch(t.Context(), node.MetricsAddress, "/metrics")
	require.NoError(t, err)
	_, value, _ := strings.Cut(string(body), "\nleasefs_store_queries_total ")
	_, err = fmt.Sscan(value, &count)
	require.NoError(t, err)
	return count
}

// The least count of all rounds omits the node's background reads.
func TestStatReadsOnlyTheTimesOfItsLastComponent(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	const depth, roundCount = 8, 40
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{setHook(t, hook.AlwaysReadStatStack)}})
	getPath := func(mount, level int) string { return cluster.GetMount(mount) + strings.Repeat("/d", level) }
	require.NoError(t, os.MkdirAll(getPath(0, depth), 0o755))
	minQueryCount := math.MaxInt
	for round := range roundCount {
		for level := range depth + 1 {
			require.NoError(t, os.Symlink("target", fmt.Sprint(getPath(0, level), "/link", round)))
		}
		initialCount := countStoreQueries(t, cluster.GetNode(1))
		deepest := testfs.GetStat(t, getPath(1, depth))
		minQueryCount = min(minQueryCount, countStoreQueries(t, cluster.GetNode(1))-initialCount)
		require.Equal(t, testfs.GetStat(t, getPath(0, depth)).Mtim, deepest.Mtim)

		for level := range depth {
			link := fmt.Sprint(getPath(0, level), "/link", round)
			path := getPath(1, level) + []string{"", "/", "/.", "/d/.."}[round%4]
			before := testfs.GetStat(t, path)
			require.NoError(t, os.Remove(link))
			after := testfs.GetStat(t, path)
			require.Greater(t, after.Mtim.Nano(), before.Mtim.Nano(), path)
		}
	}
	require.Less(t, minQueryCount, depth, "store queries for a stat below %d changing directories", depth)
}
