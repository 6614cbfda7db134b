package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The kernel has not applied the reply to the fallocate when the node is fenced.
func TestHolePunchOfAFencedNodeDelaysOnlyItsOwnFill(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &lockedKernel{unlocked: make(chan struct{})}
		fs, page := startNodeWithKernel(t, v, nil, kernel), make([]byte, 4096)
		puncher, inode := createFile(t, fs, "file")
		require.NoError(t, puncher.Write(ctx, 0, page, synchronousWrite))
		require.NoError(t, puncher.Allocate(ctx, 0, 3, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}))
		revokeAllLeases(t, v)
		time.Sleep(10 * time.Second)
		remote := startNode(t, v, nil)
		remoteReader, start := openFile(t, remote, inode, vfs.OpenOptions{}), time.Now()
		_, err := remoteReader.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Second)

		reader := openFile(t, fs, inode, writable)
		require.NoError(t, openFile(t, remote, inode, writeOnly).Write(ctx, 0, []byte("new"), vfs.WriteOptions{}))
		_, err = reader.ReadPages(ctx, 0, page)
		close(kernel.unlocked)
		require.ErrorContains(t, err, "may yet zero the page")
		_, err = reader.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.Equal(t, "new", string(page[:3]))
	})
}
