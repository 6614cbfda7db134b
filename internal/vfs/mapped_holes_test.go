package vfs_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/testfs"
)

const sparseFileBytes = 64 * areaBytes

func makeSparse(t *testing.T, fs *vfs.FileSystem, number uint64) {
	_, err := fs.SetAttributes(t.Context(), number, vfs.AttributeChange{Size: new(uint64(sparseFileBytes))})
	require.NoError(t, err)
}

// loadUntilRefused fills one page after another, and returns the bytes before the one that fails with expected.
func loadUntilRefused(t *testing.T, handle *vfs.Handle, expected error) (length uint64) {
	for ; length < sparseFileBytes; length += disk.BlockSize {
		if _, err := handle.ReadPages(t.Context(), length, make([]byte, disk.BlockSize)); err != nil {
			require.ErrorIs(t, err, expected)
			return length
		}
	}
	require.Failf(t, "no fill has failed", "expected %v", expected)
	return length
}

func TestByteLimitBoundsTheLoadedHolesOfAllNodes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 8 * areaBytes
		v := memvolume.Format(t, 128)
		setLimits(t, v, testUser, meta.Limits{Bytes: limit})
		first, second := startNode(t, v, nil), startNode(t, v, nil)
		mapped, number := createUserFile(t, first, "first")
		makeSparse(t, first, number)
		require.EqualValues(t, limit, loadUntilRefused(t, mapped, syscall.EDQUOT))
		other, otherNumber := createUserFile(t, second, "second")
		makeSparse(t, second, otherNumber)
		require.Zero(t, loadUntilRefused(t, other, syscall.EDQUOT))
		checkVolume(t, v)

		require.NoError(t, mapped.WritePages(t.Context(), 0, make([]byte, areaBytes)))
		mapped.Close()
		require.EqualValues(t, limit-areaBytes, loadUntilRefused(t, other, syscall.EDQUOT), "the holes without a store are free again")
		checkVolume(t, v)
	})
}

func TestLoadedHolesKeepTheirBlocksWhileAnotherNodeFillsTheVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, data := memvolume.Format(t, 16), t.Context(), testfs.GenerateBytes(1, 4*areaBytes)
		local, remote := startNode(t, v, nil), startNode(t, v, nil)
		mapped, number := createFile(t, local, "mapped")
		makeSparse(t, local, number)
		_, err := mapped.ReadPages(ctx, 0, make([]byte, len(data)))
		require.NoError(t, err)
		fillAllSpace(t, remote)
		require.EqualValues(t, len(data), loadUntilRefused(t, mapped, syscall.ENOSPC))
		require.NoError(t, mapped.WritePages(ctx, 0, data))
		require.NoError(t, mapped.Sync(ctx))
		actual := make([]byte, len(data))
		_, err = openFile(t, remote, number, vfs.OpenOptions{}).Read(ctx, 0, actual)
		require.NoError(t, err)
		testfs.RequireBytes(t, data, actual, "stores")
		checkVolume(t, v)
	})
}

func TestTruncationReleasesLoadedHoles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		fs := startNode(t, v, nil)
		mapped, number := createFile(t, fs, "mapped")
		makeSparse(t, fs, number)
		loadUntilRefused(t, mapped, syscall.ENOSPC)
		_, err := fs.SetAttributes(t.Context(), number, vfs.AttributeChange{Size: new(uint64(meta.ChunkSize))})
		require.NoError(t, err)
		require.EqualValues(t, meta.BlocksPerChunk, readRecord(t, v, number).MappedHoleBlocks)
		other, _ := createFile(t, fs, "other")
		require.NoError(t, other.Write(t.Context(), 0, make([]byte, 4*areaBytes), synchronousWrite))
	})
}

func TestHolesWithoutAReservationAreDroppedBeforeTheyBecomeWritable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, page := memvolume.Format(t, 8), t.Context(), make([]byte, disk.BlockSize)
		fs := startNode(t, v, nil)
		_, attributes, err := fs.Create(ctx, describeFile("sparse"), vfs.OpenOptions{IsWritable: true, IsWriteOnly: true})
		require.NoError(t, err)
		makeSparse(t, fs, attributes.Inode)
		_, err = openFile(t, fs, attributes.Inode, vfs.OpenOptions{}).ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.NotZero(t, readRecord(t, v, attributes.Inode).Writer)
		openFile(t, fs, attributes.Inode, writable)
		require.Zero(t, readRecord(t, v, attributes.Inode).Writer, "only the release of the lock drops the pages")
	})
}

// retainStoreOnAFullVolume stores "new" over the "old" of a file. That needs blocks for a copy of its chunk, which no fill can reserve
// without failing the readers of a full volume.
func retainStoreOnAFullVolume(t *testing.T, local, remote *vfs.FileSystem) (number uint64) {
	ctx := t.Context()
	mapped, number := createFile(t, local, "log")
	require.NoError(t, mapped.Write(ctx, 0, []byte("old"), synchronousWrite))
	fillAllSpace(t, remote)
	require.NoError(t, mapped.Lock(ctx, processLock, false))
	bufferUnreservedData(t, mapped, []byte("new"))
	require.ErrorIs(t, mapped.Sync(ctx), syscall.ENOSPC)
	require.ErrorIs(t, mapped.Unlock(processLock), syscall.ENOSPC)
	require.ErrorIs(t, mapped.Flush(ctx, holderProcess), syscall.ENOSPC)
	mapped.Close()
	return number
}

func TestStoresToStoredChunksAreRetainedOnAFullVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		local, remote := startNode(t, v, nil), startNode(t, v, nil)
		number := retainStoreOnAFullVolume(t, local, remote)
		time.Sleep(2 * time.Minute)
		const deletionDelay = 15 * time.Second
		start := time.Now()
		time.AfterFunc(deletionDelay, func() { _ = local.Remove(t.Context(), meta.RootInode, fillerName, false) })
		require.Equal(t, "new", readFileContent(t, remote, number))
		require.Greater(t, time.Since(start), deletionDelay)
		require.Zero(t, local.CountLostBuffers())
		checkVolume(t, v)
	})
}

func TestRecallOfStoresWithoutBlocksEndsAtItsDeadline(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		local, remote := startNode(t, v, nil), startNode(t, v, nil)
		retainStoreOnAFullVolume(t, local, remote)
		ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second) // The drop of the pages extends the deadline once.
		defer cancel()
		require.ErrorIs(t, remote.Rename(ctx, meta.RootInode, "log", meta.RootInode, "final", vfs.RenameReplace), vfs.ErrIncompleteFile)
	})
}
