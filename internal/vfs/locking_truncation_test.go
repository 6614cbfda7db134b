package vfs_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func requireSizeOfInode(t *testing.T, fs *vfs.FileSystem, inode, expectedSize uint64) {
	t.Helper()
	attributes, err := fs.GetAttributes(t.Context(), inode)
	require.NoError(t, err)
	require.Equal(t, expectedSize, attributes.Size)
}

func requireUsedBlocksAfterReclamation(t *testing.T, fs *vfs.FileSystem, expectedCount uint64) {
	t.Helper()
	time.Sleep(10 * time.Second)
	usage, err := fs.GetUsage(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedCount, usage.UsedBlocks)
}

func TestTruncatingOpenAndCloseTakeOneStoreRequestEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		var requestCount atomic.Int64
		reader, writer := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{}
		})
		time.Sleep(5100 * time.Millisecond) // A new store reports all members as former lease holders.
		inode := publishSmallFile(t, writer, "file")
		synctest.Wait()
		requestCount.Store(0)
		handle := openFile(t, writer, inode, truncating)
		require.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{}))
		require.EqualValues(t, 1, requestCount.Load())
		requireSizeOfInode(t, reader, inode, 0)
		flushAsOwner(t, handle, 0)
		handle.Close()
		require.EqualValues(t, 2, requestCount.Load())
		requireSizeOfInode(t, reader, inode, 1)
		requireUsedBlocksAfterReclamation(t, reader, 1)
	})
}

func TestTruncatingOpenOfAnOutdatedRecordFreesTheCurrentBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		truncator, other := startNode(t, v, nil), startNode(t, v, nil)
		inode := publishSmallFile(t, truncator, "file")
		extender := openFile(t, other, inode, writeOnly)
		require.NoError(t, extender.Write(t.Context(), 0, make([]byte, 2*meta.ChunkSize), vfs.WriteOptions{}))
		flushAsOwner(t, extender, 0)
		extender.Close()
		openFile(t, truncator, inode, truncating).Close()
		requireSizeOfInode(t, other, inode, 0)
		requireUsedBlocksAfterReclamation(t, other, 0)
	})
}

func TestTruncatingOpenRemovesAnAppendThatOutlastsSharedAppendMode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		truncator, appender := startNode(t, v, nil), startNode(t, v, nil)
		creator, inode := createLog(t, truncator)
		buffered := openAndAppend(t, appender, inode, "buffered")
		require.NoError(t, creator.Write(t.Context(), 0, []byte("S"), vfs.WriteOptions{}))
		flushAsOwner(t, creator, 0)
		creator.Close()
		require.Zero(t, v.CountKeys(meta.ClassAppendGate))
		require.Equal(t, 1, v.CountKeys(meta.ClassAppender))
		requireSizeOfInode(t, truncator, inode, uint64(len("Saved")))
		openFile(t, truncator, inode, truncating).Close()
		flushAsOwner(t, buffered, 0)
		requireSizeOfInode(t, truncator, inode, 0)
	})
}

func TestTruncatingOpenWaitsForTheKernelOfAReader(t *testing.T) {
	runWithSubscriptionFixture(t, "subscription", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		appender := f.openFile(f.writer, writeOnly)
		f.appendAndFlush(appender)
		appender.Close()
		require.EqualValues(f.t, 1, f.kernel.size.Load())
		f.openFile(f.writer, writeOnly)
		_, err := f.writer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{Size: new(uint64)})
		require.NoError(f.t, err)
		require.Zero(f.t, f.kernel.size.Load())
	})
}
