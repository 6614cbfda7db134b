package vfs_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The kernel turns the error of any piece but the first into a short count.

func TestLimitThatIsSetDuringAnAppendDoesNotCutIt(t *testing.T) {
	t.Parallel()
	// Successive calls of unknown length look like one, so the limit must refuse their pieces.
	for length, expected := range map[uint64]error{3 * meta.ChunkSize: nil, vfs.UnboundedLength: syscall.EDQUOT} {
		synctest.Test(t, func(t *testing.T) {
			v, ctx, piece := memvolume.Format(t, 100), t.Context(), make([]byte, meta.ChunkSize)
			handle, _ := createUserFile(t, startNode(t, v, nil), "log")
			options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: length}}
			require.NoError(t, handle.Write(ctx, 0, piece, options))
			setLimits(t, v, testUser, meta.Limits{Bytes: meta.ChunkSize})
			time.Sleep(2 * time.Second)
			require.Equal(t, expected, handle.Write(ctx, meta.ChunkSize, piece, options))
			require.Equal(t, expected, handle.Write(ctx, 2*meta.ChunkSize, piece, options))
			require.Equal(t, syscall.EDQUOT, handle.Write(ctx, 3*meta.ChunkSize, piece, options), "the next call")
		})
	}
}

func TestLaterPieceLeavesAnotherWritersLossToTheNextSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		v, ctx := memvolume.Format(t, 8), t.Context()
		first, inode := createFile(t, startNodeWithFailingDisk(t, v, &isFailing), "log")
		require.NoError(t, first.Write(ctx, 0, []byte("lost"), vfs.WriteOptions{}))
		isFailing.Store(true)
		require.Error(t, first.Flush(ctx, 0))
		second := openFile(t, startNode(t, v, nil), inode, writable)
		options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 2}}
		require.NoError(t, second.Write(ctx, 0, []byte("a"), options))
		require.NoError(t, second.Write(ctx, 1, []byte("b"), options))
		require.ErrorIs(t, second.Sync(ctx), vfs.ErrIncompleteFile)
		require.NoError(t, second.Sync(ctx))
	})
}
