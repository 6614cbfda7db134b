package vfs_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

func TestHintedRmdirOfALockedDirectoryTakesOneCommit(t *testing.T) {
	runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
		directory, err := node.Make(t.Context(), vfs.NewInode{Parent: meta.RootInode, Name: "task", Mode: syscall.S_IFDIR | 0o755})
		require.NoError(t, err)
		_, err = node.Make(t.Context(), vfs.NewInode{Parent: directory.Inode, Name: "file", Mode: syscall.S_IFREG | 0o644})
		require.NoError(t, err)
		reader, unsharedKeyCount := distantNode{startNode(t, node.volume, nil), t, node.volume}, node.volume.CountKeys(meta.ClassLock)
		for range 4 {
			require.NoError(t, reader.lookUpName("task"))
			time.Sleep(100 * time.Millisecond) // Lookups under one read lease count as one use.
		}

		node.prefetchName(1, "task", vfs.NameRemove)
		require.Equal(t, unsharedKeyCount+1, node.volume.CountKeys(meta.ClassLock), "a directory with entries keeps its locks")
		require.NoError(t, node.Remove(t.Context(), directory.Inode, "file", false))

		node.prefetchName(2, "task", vfs.NameRemove)
		start := time.Now()
		require.NoError(t, node.lookUpName("task"))
		node.prefetchName(2, "task", vfs.NameRemove) // The kernel checks permissions again.
		require.NoError(t, node.Remove(t.Context(), meta.RootInode, "task", true))
		require.Equal(t, roundTrip, time.Since(start))
		require.Equal(t, syscall.ENOENT, reader.lookUpName("task"))
	})
}
