package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The node must update the kernel's size before the reply, and can reach the file only through the caller's directory.
func TestStatOfAResizedFileSucceedsAfterALazyUnmount(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "f"), "")
	directory := testfs.OpenFile(t, cluster.GetMount(0), unix.O_DIRECTORY)
	require.NoError(t, unix.Unmount(cluster.GetMount(0), unix.MNT_DETACH))
	for _, size := range []int64{100, 200, 50} {
		require.NoError(t, os.Truncate(cluster.GetMount(1, "f"), size))
		var status unix.Stat_t
		require.NoError(t, unix.Fstatat(int(directory.Fd()), "f", &status, 0))
		require.Equal(t, size, status.Size)
	}
}
