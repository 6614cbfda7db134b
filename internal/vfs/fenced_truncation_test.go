package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// pausingContext blocks in Err while shouldPause is set, until resumed is closed.
type pausingContext struct {
	context.Context

	shouldPause, hasPaused atomic.Bool
	resumed                chan struct{}
}

func (c *pausingContext) Err() error {
	if c.shouldPause.Load() {
		c.hasPaused.Store(true)
		<-c.resumed
	}
	return c.Context.Err()
}

// A commit holds the inode's mutex, which the rejoin needs. The open therefore pauses in the backoff after a conflict of its
// commit, and then gets kv.ErrFenced, which TryLockAndEmpty handles like that of the commit.
func TestFencedTruncatingOpenFailsOnlyEarlierWriters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		openContext := &pausingContext{Context: ctx, resumed: make(chan struct{})}
		var pausesAfterRequest atomic.Bool
		other, truncator := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
			openContext.shouldPause.Store(pausesAfterRequest.Load())
			return memstore.Delivery{}
		})
		time.Sleep(5100 * time.Millisecond) // A new store reports all members as former lease holders.
		inode := publishSmallFile(t, truncator, "file")
		// With the PID of the truncating open, this handle would count as an unfinished output, which every fence fails.
		earlierWriter := openFile(t, truncator, inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, PID: 1})
		remoteWriter := openFile(t, other, inode, writeOnly)
		require.NoError(t, remoteWriter.Write(ctx, 0, []byte("outdates the record of truncator"), synchronousWrite))
		flushAsOwner(t, remoteWriter, 0)
		remoteWriter.Close()
		synctest.Wait()

		pausesAfterRequest.Store(true)
		openResult := make(chan error, 1)
		go func() {
			_, err := truncator.Open(openContext, inode, truncating)
			openResult <- err
		}()
		synctest.Wait()
		require.True(t, openContext.hasPaused.Load())
		revokeAllLeases(t, v)
		time.Sleep(10 * time.Second)
		laterWriter := openFile(t, truncator, inode, writeOnly)
		require.NoError(t, laterWriter.Write(ctx, 0, []byte("a"), synchronousWrite))
		require.NoError(t, earlierWriter.Sync(ctx), "the fence alone must not fail earlierWriter")
		require.Empty(t, openResult)

		close(openContext.resumed)
		require.ErrorIs(t, <-openResult, kv.ErrFenced)
		require.ErrorIs(t, earlierWriter.Write(ctx, 1, []byte("b"), synchronousWrite), kv.ErrFenced)
		require.NoError(t, laterWriter.Write(ctx, 1, []byte("c"), synchronousWrite))
	})
}
