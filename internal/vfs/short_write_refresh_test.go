package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The second of three pieces can be the last, and the node keeps the lock for the third.
func TestSynchronousWriteAfterAShortWriteOutlastsARefreshThatNeedsItsLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pieceBytes = 4096
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &fillingKernel{}
		writer, inode := createFile(t, startNode(t, v, nil), "log")
		defer writer.Close()
		require.NoError(t, writer.Sync(ctx))
		reader, err := startNodeWithKernel(t, v, nil, kernel).Open(ctx, inode, vfs.OpenOptions{})
		require.NoError(t, err)
		start, data := time.Now(), make([]byte, pieceBytes)
		options := vfs.WriteOptions{IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 3 * pieceBytes}}
		require.NoError(t, writer.Write(ctx, 0, data, options))
		kernel.mapped.Store(reader)
		require.NoError(t, writer.Write(ctx, pieceBytes, data, options))
		require.Less(t, time.Since(start), time.Second)
		require.True(t, kernel.isRefreshed.Load(), "the write returned before the end of the refresh, which needs the lock")
	})
}
