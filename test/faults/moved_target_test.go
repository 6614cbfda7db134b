package faults

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Node a renames over a directory that b moves away after a's lookup. The moved directory must stay usable.
func TestRenameOverDirectoryThatAnotherNodeMoved(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	for attempt := range 150 {
		base := newFileName()
		for _, name := range []string{"", "source", "target"} {
			require.NoError(t, os.Mkdir(b.getPath(base, name), 0o755))
		}
		descriptor, err := unix.Open(a.getPath(base, "target"), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		move := startCall(func() error { return unix.Rename(b.getPath(base, "target"), b.getPath(base, "moved")) })
		time.Sleep(time.Duration(attempt%10) * 200 * time.Microsecond)
		require.NoError(t, unix.Rename(a.getPath(base, "source"), a.getPath(base, "target")))
		require.NoError(t, move.wait())
		var opened, moved unix.Stat_t
		_ = unix.Fstat(descriptor, &opened)
		if require.NoError(t, unix.Stat(b.getPath(base, "moved"), &moved)); opened.Ino == moved.Ino {
			require.NoError(t, unix.Mkdirat(descriptor, "child", 0o755), "attempt %d", attempt)
		}
		require.NoError(t, unix.Close(descriptor))
	}
}
