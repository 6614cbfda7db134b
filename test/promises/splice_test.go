package promises

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// P2: on a stopped node, no descriptor's sendfile returns the pages of an earlier sendfile.
func TestSendfileWaitsForAStoppedNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	paths, sendfileCall := testfs.JoinEach(cluster.ListMounts(), "f"), testfs.Call{Operation: testfs.Sendfile}
	testfs.WriteFile(t, paths[0], "old")
	readers := []*testfs.Process{testfs.OpenInProcess(t, paths[1], unix.O_RDONLY), testfs.OpenInProcess(t, paths[1], unix.O_RDONLY)}
	require.Equal(t, "old", string(readers[0].Require(sendfileCall).Data))
	file := testfs.OpenFile(t, paths[1], unix.O_RDONLY)
	harness.WaitUntil(t, "an empty page cache", func() bool {
		var pages unix.Cachestat_t
		err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0)
		if errors.Is(err, unix.ENOSYS) {
			t.Skip("the kernel lacks cachestat")
		}
		return err == nil && pages.Cache == 0
	})
	require.NoError(t, file.Close())

	cluster.GetNode(1).Pause()
	testfs.WriteFile(t, paths[0], "newer")
	for _, reader := range readers {
		reader.Start(sendfileCall)
		reader.RequireBlocked(200 * time.Millisecond)
	}
	cluster.GetNode(1).Resume()
	for _, reader := range readers {
		if result := reader.WaitResult(); result.Errno != unix.EIO {
			require.Equal(t, testfs.Result{Data: []byte("newer")}, result)
		}
	}
}
