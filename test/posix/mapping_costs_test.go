package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// mapFiles gives this process count files with a loaded, writable page on node 0.
func mapFiles(t *testing.T, c *harness.Cluster, count int) {
	for index := range count {
		path := c.GetMount(0, fmt.Sprint(index))
		testfs.WriteFile(t, path, "x")
		require.NoError(t, testfs.CopyInKernel(make([]byte, 1), testfs.MapFile(t, testfs.OpenFile(t, path, os.O_RDWR), 1, unix.MAP_SHARED)))
	}
}

// Each check of a mapped file needs a descriptor, whose open takes several requests.
func TestSparseWritesReopenNoMappedFile(t *testing.T) {
	const mappingCount, writeCount = 200, 10
	c := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	output := testfs.OpenFile(t, c.GetMount(0, "output"), os.O_CREATE|os.O_WRONLY)
	mapFiles(t, c, mappingCount)
	testfs.WriteAt(t, output, 0, "first")
	process, err := procfs.NewProc(c.GetNode(0).PID)
	require.NoError(t, err)
	before, err := process.IO()
	require.NoError(t, err)
	for range writeCount {
		time.Sleep(300 * time.Millisecond)
		testfs.WriteAt(t, output, 0, "later")
	}
	after, err := process.IO()
	require.NoError(t, err)
	t.Logf("%d read calls", after.SyscR-before.SyscR)
	require.Less(t, after.SyscR-before.SyscR, uint64(2*mappingCount*writeCount))
}

// The node must know whether the buffer of a read is a shared mapping.
func TestReadCostsLittleBesideManyMappings(t *testing.T) {
	const mappingCount, readCount = 20_000, 300
	c := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	mapFiles(t, c, 1)
	input := testfs.OpenFile(t, c.GetMount(0, "0"), os.O_RDONLY)
	process, err := procfs.NewProc(c.GetNode(0).PID)
	require.NoError(t, err)
	measureReads := func() (cpuSeconds float64) {
		before, beforeErr := process.Stat()
		for range readCount {
			_, err := unix.Pread(int(input.Fd()), make([]byte, 1), 0)
			require.NoError(t, err)
		}
		after, err := process.Stat()
		require.NoError(t, errors.Join(beforeErr, err))
		return after.CPUTime() - before.CPUTime()
	}
	maxSeconds := 10*measureReads() + 1
	for range mappingCount {
		testfs.MapFile(t, input, 1, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	}
	seconds := measureReads()
	t.Logf("%.2f s of processor time, with a limit of %.2f s", seconds, maxSeconds)
	require.Less(t, seconds, maxSeconds)
}
