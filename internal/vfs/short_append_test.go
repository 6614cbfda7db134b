package vfs_test

import (
	"fmt"
	"math"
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
	synctest.Test(t, func(t *testing.T) {
		v, ctx, piece := memvolume.Format(t, 100), t.Context(), make([]byte, meta.ChunkSize)
		handle, _ := createUserFile(t, startNode(t, v, nil), "log")
		options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 3 * meta.ChunkSize}}
		require.NoError(t, handle.Write(ctx, 0, piece, options))
		setLimits(t, v, testUser, meta.Limits{Bytes: meta.ChunkSize})
		time.Sleep(2 * time.Second)
		require.NoError(t, handle.Write(ctx, meta.ChunkSize, piece, options))
		require.NoError(t, handle.Write(ctx, 2*meta.ChunkSize, piece, options))
		require.Equal(t, syscall.EDQUOT, handle.Write(ctx, 3*meta.ChunkSize, piece, options), "the next call")
	})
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

func TestAppendOfKnownLengthIsStoredWholeOrRefused(t *testing.T) {
	t.Parallel()
	const pieceBytes, pieceCount = meta.ChunkSize + 1000, 2
	for _, isSynchronous := range []bool{false, true} {
		t.Run(fmt.Sprintf("isSynchronous=%t", isSynchronous), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx, piece := memvolume.Format(t, 16), t.Context(), make([]byte, pieceBytes)
				fs := startNode(t, v, nil)
				handle, number := createFile(t, fs, "log")
				options := vfs.WriteOptions{IsAppend: true, IsSynchronous: isSynchronous, Call: vfs.AppendCall{ID: 1, Length: pieceCount * pieceBytes}}
				require.NoError(t, handle.Write(ctx, 0, piece, options))
				fillVolume(t, fs).Close()
				require.NoError(t, handle.Write(ctx, pieceBytes, piece, options), "another file has taken the blocks of the second piece")
				require.NoError(t, handle.Sync(ctx))

				require.NoError(t, fs.Remove(ctx, meta.RootInode, fillerName, false))
				options.Call = vfs.AppendCall{ID: 2, Length: math.MaxInt32}
				require.ErrorIs(t, handle.Write(ctx, pieceCount*pieceBytes, piece, options), syscall.ENOSPC)
				handle.Close()
				require.EqualValues(t, pieceCount*pieceBytes, readRecord(t, v, number).Size)
			})
		})
	}
}

func TestAbandonedAppendReleasesItsBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		handle, _ := createFile(t, startNode(t, v, nil), "log")
		options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 4 * meta.ChunkSize}}
		require.NoError(t, handle.Write(t.Context(), 0, []byte("piece"), options))
		time.Sleep(time.Minute)
		require.Zero(t, v.CountKeys(meta.ClassAreaOwner))
	})
}

// writeUntilPieceFails writes the synchronous pieces of one call to "log" until the volume is full.
func writeUntilPieceFails(t *testing.T, fs *vfs.FileSystem) (number uint64) {
	handle, number := createFile(t, fs, "log")
	defer handle.Close()
	options := vfs.WriteOptions{IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: math.MaxInt32}}
	for offset := uint64(0); ; offset += meta.ChunkSize {
		if err := handle.Write(t.Context(), offset, make([]byte, meta.ChunkSize), options); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.ErrorIs(t, handle.Flush(t.Context(), 0), syscall.ENOSPC)
			return number
		}
	}
}

func TestSynchronousWriteThatIsCutMarksTheFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		writeUntilPieceFails(t, fs)
		require.ErrorIs(t, fs.Rename(t.Context(), meta.RootInode, "log", meta.RootInode, "renamed", vfs.RenameReplace), vfs.ErrIncompleteFile)
	})
}
