package faults

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel sends no RELEASE until the file's readahead has ended, but close does not wait for that.
func TestLockIsFreeAfterACloseDuringReadahead(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	_, err := c.setHook(a, hook.DiskDelay, "500ms")
	require.NoError(t, err)
	for _, n := range c.nodes {
		name := newFileName()
		require.NoError(t, os.WriteFile(b.getPath(name), make([]byte, testfs.MiB), 0o644))
		holder, contender := testfs.OpenFile(t, a.getPath(name), unix.O_RDONLY), testfs.OpenFile(t, n.getPath(name), unix.O_RDONLY)
		require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX|unix.LOCK_NB))
		require.NoError(t, unix.Fadvise(int(holder.Fd()), 0, testfs.MiB, unix.FADV_WILLNEED))
		require.NoError(t, holder.Close())
		require.NoError(t, unix.Flock(int(contender.Fd()), unix.LOCK_EX|unix.LOCK_NB), n.name)
	}
}
