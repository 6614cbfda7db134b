package faults

import (
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
)

// These tests reproduce, without a random search, violations that TestRandomFaults has found.

func TestRenameOfDirectoryThatAnotherNodeMoved(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, os.MkdirAll(a.getPath("p/x"), 0o755))
	require.NoError(t, os.Mkdir(a.getPath("q"), 0o755))
	require.NoError(t, unix.Rename(b.getPath("p/x"), b.getPath("q/x")))
	require.NoError(t, unix.Rename(a.getPath("q/x"), a.getPath("p/y")))
}

// The kernel looks up the source and then the target. If another node's rename falls in between,
// both lead to one inode, which the kernel takes for two links that it need not rename.
func TestOneOfTwoEqualRenamesSucceeds(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	for index := range 1000 {
		source, target := fmt.Sprint("source", index), fmt.Sprint("target", index)
		if index%5 == 0 {
			require.NoError(t, os.Mkdir(c.nodes[0].getPath(source), 0o755))
		} else {
			require.NoError(t, os.WriteFile(c.nodes[0].getPath(source), nil, 0o644))
		}
		first := startCall(func() error { return unix.Rename(c.nodes[0].getPath(source), c.nodes[0].getPath(target)) })
		time.Sleep(time.Duration(index%41) * 50 * time.Microsecond)
		secondErr := unix.Rename(c.nodes[1].getPath(source), c.nodes[1].getPath(target))
		if firstErr := first.wait(); firstErr == nil {
			require.ErrorIs(t, secondErr, fs.ErrNotExist, "both renames of %q succeeded", source)
		} else {
			require.ErrorIs(t, firstErr, fs.ErrNotExist)
			require.NoError(t, secondErr)
		}
	}
}

// A call that publishes buffered writes first must not go on without them: the result would be a
// state that the file never had, or a file without its data under its final name.
func TestChangeAfterFailedPublication(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	_, err := c.setHook(a, hook.DiskWriteError, "")
	require.NoError(t, err)

	truncated := c.openWithBufferedData(a, "truncated")
	defer truncated.Close()
	require.ErrorIs(t, truncated.Truncate(markerLength/2), unix.EIO)
	require.ErrorIs(t, truncated.Truncate(markerLength/2), unix.EIO, "the lost write stays on the descriptor")
	require.NoError(t, checkContent(b.getPath("truncated"), nil))

	defer c.openWithBufferedData(a, "temporary").Close()
	require.ErrorIs(t, unix.Rename(a.getPath("temporary"), a.getPath("final")), unix.EIO)
	require.NoFileExists(t, b.getPath("final"))
}
