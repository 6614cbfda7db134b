package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestRefreshCountsAppendsThatWaitForTheLockOfItsSender(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "split append", func(f *subscriptionFixture) {
		_, f.inode = bufferSharedAppend(f.t, f.volume, f.writer, f.reader)
		start := time.Now()
		handle := f.openFile(f.writer, writeOnly)
		appendInTwoPieces(f.t, handle, uint64(len("saved")))
		require.EqualValues(f.t, len("saved"+"piece"+"buffered"), f.kernel.size.Load())
		require.Less(f.t, time.Since(start), time.Second)
		handle.Close()
	})
}

func TestWriteOnlyOpenerAcknowledgesWhileItsAppendsWaitForTheLock(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "former subscriber", func(f *subscriptionFixture) {
		ctx := f.t.Context()
		first := f.openFile(f.writer, writeOnly)
		require.NoError(f.t, first.Write(ctx, 0, []byte("saved"), vfs.WriteOptions{IsSynchronous: true}))
		reader, appender := f.openFile(f.reader, vfs.OpenOptions{}), f.openFile(f.reader, writeOnly)
		require.NoError(f.t, first.Write(ctx, 0, []byte("saved"), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}))
		require.NoError(f.t, appender.Write(ctx, 0, []byte("buffered"), vfs.WriteOptions{IsAppend: true}))
		reader.Close() // The key of its subscription is deleted later.
		start := time.Now()
		appendInTwoPieces(f.t, first, 0)
		require.Less(f.t, time.Since(start), time.Second)
		first.Close()
	})
}

// fillingKernel has a refresh that waits for the fill of a page.
type fillingKernel struct {
	cachelessKernel
	mapped      atomic.Pointer[vfs.Handle]
	isRefreshed atomic.Bool
}

func (k *fillingKernel) RefreshAttributes(ctx context.Context, _ uint32, _ *vfs.Attributes) bool {
	if handle := k.mapped.Swap(nil); handle != nil {
		_, err := handle.ReadPages(ctx, 0, make([]byte, 4096))
		k.isRefreshed.Store(err == nil)
	}
	return true
}

func TestSynchronousPieceOutlastsARefreshThatNeedsItsLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &fillingKernel{}
		writer, inode := createFile(t, startNode(t, v, nil), "log")
		require.NoError(t, writer.Sync(ctx))
		reader, err := startNodeWithKernel(t, v, nil, kernel).Open(ctx, inode, vfs.OpenOptions{})
		require.NoError(t, err)
		kernel.mapped.Store(reader)
		start := time.Now()
		appendInTwoPieces(t, writer, 0)
		require.Less(t, time.Since(start), time.Second)
		require.True(t, kernel.isRefreshed.Load(), "the refresh, which needs the lock, has ended")
		writer.Close()
	})
}

// appendInTwoPieces appends "piece" synchronously.
func appendInTwoPieces(t *testing.T, handle *vfs.Handle, offset uint64) {
	options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: uint64(len("piece")), IsSystemCall: true}}
	finishCall := func() error { return nil }
	options.TryDelayReturn = func(task func() error) bool {
		finishCall = task
		return true
	}
	require.NoError(t, handle.Write(t.Context(), offset, []byte("pi"), options))
	require.NoError(t, handle.Write(t.Context(), offset+uint64(len("pi")), []byte("ece"), options))
	require.NoError(t, finishCall())
}
