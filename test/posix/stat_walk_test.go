package posix

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// TestStatReadsOnlyTheTimesOfItsLastComponent of package faults counts the reads of the same calls.
func TestStatHasTheCurrentTimesOfItsLastComponent(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	const depth, roundCount = 8, 40
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{setHook(t, hook.AlwaysReadStatStack)}})
	getPath := func(mount, level int) string { return cluster.GetMount(mount) + strings.Repeat("/d", level) }
	require.NoError(t, os.MkdirAll(getPath(0, depth), 0o755))
	for round := range roundCount {
		for level := range depth + 1 {
			require.NoError(t, os.Symlink("target", fmt.Sprint(getPath(0, level), "/link", round)))
		}
		deepest := testfs.GetStat(t, getPath(1, depth))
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
}
