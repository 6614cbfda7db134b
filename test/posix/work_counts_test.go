package posix

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// measureCounter returns the increase of a node's metric during action.
func measureCounter(t *testing.T, cluster *harness.Cluster, nodeIndex int, name string, action func()) float64 {
	readCounter := func() float64 {
		page, err := monitoring.Fetch(t.Context(), cluster.GetState().Nodes[nodeIndex].MetricsAddress, "/metrics")
		require.NoError(t, err)
		value, err := strconv.ParseFloat(regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindStringSubmatch(string(page))[1], 64)
		require.NoError(t, err)
		return value
	}
	previous := readCounter()
	action()
	return readCounter() - previous
}

// A list of all ancestors for each request shows in the node's allocations, which other processes do not affect.
func TestWorkForEachDirectoryDoesNotGrowWithItsDepth(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	measureBytesPerDirectory := func(chainCount, depth int) (byteCounts []float64) {
		for _, step := range []struct {
			nodeIndex int
			script    string
		}{{0, `for chain in $(seq "$1"); do mkdir -p "$chain/$2"; done`}, {1, "find . > /dev/null"}, {1, "rm -rf ./*"}} {
			byteCount := measureCounter(t, cluster, step.nodeIndex, "go_memstats_alloc_bytes_total", func() {
				testfs.RunScript(t, cluster.GetMount(step.nodeIndex), step.script, fmt.Sprint(chainCount), strings.Repeat("d/", depth))
			})
			byteCounts = append(byteCounts, byteCount/float64(chainCount*depth))
			time.Sleep(2 * time.Second) // A walk locks only quiet directories.
		}
		return byteCounts
	}
	shallow, deep := measureBytesPerDirectory(4, 100), measureBytesPerDirectory(1, 1500)
	t.Logf("bytes of mkdir, find and rm for each directory: %.0f at depth 100, %.0f at depth 1,500", shallow, deep)
	for index := range shallow {
		require.Less(t, deep[index], 3*shallow[index])
	}
}

func TestRenameFarBelowAMovedAncestor(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{skipRenameBroadcasts(t)}})
	a, b, chain := cluster.GetMount(0), cluster.GetMount(1), strings.Repeat("/e", 80)
	testfs.RunScript(t, a, `mkdir -p "p/d$1/child" q`, chain)
	inner := int(testfs.OpenFile(t, a+"/p/d"+chain, unix.O_PATH).Fd())
	require.NoError(t, unix.Rename(b+"/p/d", b+"/q/d"))
	require.NoError(t, unix.Renameat(inner, "child", unix.AT_FDCWD, a+"/p"))
	require.Empty(t, testfs.ListNames(t, b+"/q/d"+chain))
}

func TestReadOfAHardLinkedFileNeedsNoCommit(t *testing.T) {
	t.Parallel()
	const fileCount = 300
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "builtin"})
	testfs.RunScript(t, cluster.GetMount(0), `mkdir cache; for name in $(seq "$1"); do echo content > cache/$name; done; cp -al cache environment`, fmt.Sprint(fileCount))
	readFiles := func() { testfs.RunScript(t, cluster.GetMount(1), `cat environment/* > /dev/null; sleep 8`) }
	readFiles() // It updates the access times.
	require.LessOrEqual(t, measureCounter(t, cluster, 1, "leasefs_store_commit_duration_seconds_count", readFiles), float64(fileCount*3/4))
}
