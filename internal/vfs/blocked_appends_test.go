package vfs_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestRefreshCountsAppendsThatWaitForTheLockOfItsSender(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "append of unknown length", func(f *subscriptionFixture) {
		_, f.inode = bufferSharedAppend(f.t, f.volume, f.writer, f.reader)
		start := time.Now()
		options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: vfs.UnboundedLength}}
		handle := f.openFile(f.writer, writeOnly)
		require.NoError(f.t, handle.Write(f.t.Context(), uint64(len("saved")), []byte("piece"), options))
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
		options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: vfs.UnboundedLength}}
		require.NoError(f.t, first.Write(ctx, 0, []byte("piece"), options))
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
	for _, isFullPiece := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &fillingKernel{}
			writer, inode := createFile(t, startNode(t, v, nil), "log")
			require.NoError(t, writer.Sync(ctx))
			reader, err := startNodeWithKernel(t, v, nil, kernel).Open(ctx, inode, vfs.OpenOptions{})
			require.NoError(t, err)
			kernel.mapped.Store(reader)
			start := time.Now()
			call := vfs.AppendCall{ID: 1, Length: vfs.UnboundedLength, IsFullPiece: isFullPiece}
			require.NoError(t, writer.Write(ctx, 0, []byte("piece"), vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: call}))
			require.Less(t, time.Since(start), 2*time.Second)
			require.Nil(t, kernel.mapped.Load(), "the handle before the refresh")
			var violation error
			if !kernel.isRefreshed.Load() {
				violation = errors.New("the write returned before the end of the refresh, which needs the lock")
			}
			if writer.Close(); isFullPiece {
				knownbug.ExpectFailure(t, violation)
			} else {
				require.NoError(t, violation)
			}
		})
	}
}

// The kernel sends the first piece of an append at its own size, and a continuation at the end of its predecessor.
func TestAppendAfterAPieceThatGaveUpItsLockIsNoContinuation(t *testing.T) {
	t.Parallel()
	for name, remoteDelay := range map[string]time.Duration{"remote append during the wait": 0, "remote append after the reply": time.Second} {
		runWithSubscriptionFixture(t, name, func(f *subscriptionFixture) {
			ctx, slow := f.t.Context(), &delayingKernel{}
			_, err := startNodeWithKernel(f.t, f.volume, nil, slow).Open(ctx, f.inode, vfs.OpenOptions{})
			require.NoError(f.t, err)
			local, remote := f.openFile(f.reader, writeOnly), f.openFile(f.writer, writable)
			slow.delay.Store(int64(2 * time.Second))
			remoteErrors := make(chan error, 1)
			go func() {
				time.Sleep(100 * time.Millisecond)
				_, err := remote.ReadPages(ctx, 0, make([]byte, 4096))
				time.Sleep(remoteDelay * 3 / 2)
				remoteErrors <- errors.Join(err, remote.Write(ctx, 0, []byte("remote"), vfs.WriteOptions{IsAppend: true}))
			}()
			options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: vfs.UnboundedLength}}
			require.NoError(f.t, local.Write(ctx, 0, []byte("first"), options))
			time.Sleep(remoteDelay)
			require.NoError(f.t, local.Write(ctx, max(uint64(len("first")), f.kernel.size.Load()), []byte("second"), options))
			local.Close()
			require.NoError(f.t, <-remoteErrors)
		})
	}
}

// delayingKernel has one slow refresh.
type delayingKernel struct {
	cachelessKernel
	delay atomic.Int64
}

func (k *delayingKernel) RefreshAttributes(context.Context, uint32, *vfs.Attributes) bool {
	time.Sleep(time.Duration(k.delay.Swap(0)))
	return true
}
