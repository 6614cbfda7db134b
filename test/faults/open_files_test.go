package faults

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestPauseBesideManyOpenFilesStartsFewThreads(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	const fileCount, maxThreadCount = 600, 200
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	var descriptors []int
	for index := range fileCount {
		descriptors = append(descriptors, int(testfs.OpenFile(t, cluster.GetMount(0, strconv.Itoa(index)), unix.O_CREAT|unix.O_RDONLY).Fd()))
	}
	countRaisedSizes := func() (raisedCount int) {
		for _, descriptor := range descriptors {
			var status unix.Statx_t
			require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
			if status.Size > 0 {
				raisedCount++
			}
		}
		return raisedCount
	}
	threadDirectory, threadCount := fmt.Sprintf("/proc/%d/task", cluster.GetNode(0).PID), 0
	cluster.GetReplica(0).Pause()
	harness.WaitUntil(t, "the watchdog has raised the sizes", func() bool { return countRaisedSizes() == fileCount })
	time.Sleep(time.Second)
	cluster.GetReplica(0).Resume()
	testfs.GetStat(t, cluster.GetMount(0, "0")) // The node learns of a raise at its next request.
	harness.WaitUntil(t, "the node has lowered the sizes", func() bool {
		threads, err := os.ReadDir(threadDirectory)
		require.NoError(t, err)
		threadCount = max(threadCount, len(threads))
		return countRaisedSizes() == 0
	})
	require.Less(t, threadCount, maxThreadCount)
}
