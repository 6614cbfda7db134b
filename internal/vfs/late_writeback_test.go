package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// suspendedKernel has writeback that stays suspended under its lock of a file until the test ends.
type suspendedKernel struct {
	cachelessKernel
	resumed <-chan struct{}
}

func (suspendedKernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool {
	return false
}
func (k suspendedKernel) ProbeInodeLock(ctx context.Context, _ uint32, _ uint64) {
	select {
	case <-k.resumed:
	case <-ctx.Done():
	}
}

func TestLatePageIsRejectedUnderTheNextLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		local, remote := startNodeWithKernel(t, v, nil, suspendedKernel{resumed: ctx.Done()}), startNode(t, v, nil)
		writer, inode := createFile(t, remote, "file")
		require.NoError(t, writer.Write(ctx, 0, make([]byte, 2*4096), vfs.WriteOptions{IsSynchronous: true}))
		mapped, latePage, otherPage := openFile(t, local, inode, writable), make([]byte, 4096), make([]byte, 4096)
		_, err := mapped.ReadPages(ctx, 0, latePage)
		require.NoError(t, err)

		// The probes fail until the node ends its incarnation.
		require.NoError(t, writer.Write(ctx, 0, []byte("remote"), vfs.WriteOptions{IsSynchronous: true}))
		mapped = openFile(t, local, inode, writable)
		_, err = mapped.ReadPages(ctx, 4096, otherPage)
		require.NoError(t, err)
		require.NoError(t, mapped.WritePages(ctx, 4096, otherPage))
		require.ErrorContains(t, mapped.WritePages(ctx, 0, latePage), "a lock that has been lost")

		content := make([]byte, len("remote"))
		_, err = openFile(t, local, inode, vfs.OpenOptions{}).Read(ctx, 0, content)
		require.NoError(t, err)
		require.Equal(t, "remote", string(content))
	})
}

// unprobedKernel refuses each probe of its writeback until isReachable is set.
type unprobedKernel struct {
	cachelessKernel
	isReachable *atomic.Bool
}

func (k unprobedKernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool {
	return k.isReachable.Load()
}

func TestStoresSurviveAFailedWaitForTheirWriteback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), unprobedKernel{isReachable: new(atomic.Bool)}
		local, remote := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil)
		writer, inode := createFile(t, remote, "file")
		require.NoError(t, writer.Write(ctx, 0, make([]byte, 2*4096), vfs.WriteOptions{IsSynchronous: true}))
		mapped, page := openFile(t, local, inode, writable), make([]byte, 4096)
		_, err := mapped.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		page[0] = 's'

		written := make(chan error, 1)
		go func() {
			written <- writer.Write(ctx, 4096, []byte("other page"), vfs.WriteOptions{IsSynchronous: true})
		}()
		time.Sleep(20 * time.Second)
		require.NoError(t, mapped.WritePages(ctx, 0, page))
		require.Empty(t, written)
		kernel.isReachable.Store(true)
		require.NoError(t, <-written)
		require.Equal(t, byte('s'), readFileContent(t, remote, inode)[0])
	})
}

// dropPagesBesideBlockedWriteback drops a dirty page for a recall or an unlock, while the kernel has no request slot for its
// writeback during blockedTime. It reports whether the drop had ended by then, and returns the error of the writeback.
func dropPagesBesideBlockedWriteback(t *testing.T, isRecall bool, blockedTime time.Duration) (hasEnded bool, writebackError error) {
	synctest.Test(t, func(t *testing.T) {
		v, kernel := memvolume.Format(t, 4), truncatingKernel{resumed: make(chan struct{}), copiesPages: true}
		mapped, inode := createLog(t, startNodeWithKernel(t, v, nil, kernel))
		reader, request := openFile(t, startNode(t, v, nil), inode, vfs.OpenOptions{}), meta.AdvisoryLock{Owner: 1, End: 1, IsExclusive: true}
		if !isRecall {
			require.NoError(t, mapped.Lock(t.Context(), request, false))
		}
		resumeWriteback, result := kernel.storeToPage(t, mapped), make(chan error, 1)
		go func() {
			if !isRecall {
				result <- mapped.Unlock(request)
				return
			}
			_, err := reader.Read(t.Context(), 0, make([]byte, 1))
			result <- err
		}()
		time.Sleep(blockedTime)
		hasEnded, writebackError = len(result) > 0, resumeWriteback()
		require.NoError(t, <-result)
		if writebackError == nil {
			require.Equal(t, "xaved", string(readLog(t, reader)))
		} else {
			require.ErrorIs(t, reader.Sync(t.Context()), vfs.ErrIncompleteFile, "the lost store has left no mark")
		}
	})
	return hasEnded, writebackError
}

func TestStoresSurviveATimeoutOfTheWritebackProbe(t *testing.T) {
	t.Parallel()
	for _, isRecall := range []bool{false, true} {
		for _, blockedTime := range []time.Duration{6 * time.Second, 85 * time.Second} {
			hasEnded, err := dropPagesBesideBlockedWriteback(t, isRecall, blockedTime)
			assert.False(t, hasEnded, "isRecall=%t blockedTime=%v", isRecall, blockedTime)
			assert.NoError(t, err, "isRecall=%t blockedTime=%v", isRecall, blockedTime)
		}
	}
}

// The fills that hold the request slots can be waiting for a node that waits for this recall.
func TestOnlyTheDeadlineOfARecallEndsTheWaitForWriteback(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	hasEnded, err := dropPagesBesideBlockedWriteback(t, true, 100*time.Second)
	require.False(t, hasEnded, "the recall has ended before its deadline")
	require.NoError(t, err, "a store that is written back before the deadline is lost")
	hasEnded, err = dropPagesBesideBlockedWriteback(t, true, 200*time.Second)
	require.True(t, hasEnded)
	require.ErrorIs(t, err, kv.ErrFenced)
	hasEnded, err = dropPagesBesideBlockedWriteback(t, false, time.Hour)
	require.False(t, hasEnded)
	require.NoError(t, err)
}

// queuingKernel invalidates pages at once, and has their writeback in its queue until delivered is closed.
type queuingKernel struct {
	cachelessKernel
	waiting, delivered chan struct{}
}

func (k queuingKernel) WaitForWriteback(context.Context, uint64) error {
	wait.Signal(k.waiting)
	<-k.delivered
	return nil
}

func TestWriteFollowsTheWritebackOfAPageThatARecallHasDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), queuingKernel{waiting: make(chan struct{}, 1), delivered: make(chan struct{})}
		local, remote := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil)
		creator, inode := createFile(t, local, "file")
		require.NoError(t, creator.Write(ctx, 0, []byte("--"), vfs.WriteOptions{IsSynchronous: true}))
		mapped, reader, page := openFile(t, local, inode, writable), openFile(t, remote, inode, vfs.OpenOptions{}), make([]byte, 4096)
		_, err := mapped.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		page[0] = 's'

		var calls errgroup.Group
		calls.Go(func() error {
			_, err := reader.Read(ctx, 0, make([]byte, 2))
			return err
		})
		<-kernel.waiting
		calls.Go(func() error { return mapped.Write(ctx, 1, []byte("w"), vfs.WriteOptions{}) })
		synctest.Wait()
		require.NoError(t, mapped.WritePages(ctx, 0, page))
		close(kernel.delivered)
		require.NoError(t, calls.Wait())

		length, err := mapped.Read(ctx, 0, page)
		require.NoError(t, err)
		require.Equal(t, "sw", string(page[:length]))
	})
}

// probedKernel sends the regions of each WaitForSuspendedWriteback to probes.
type probedKernel struct {
	cachelessKernel
	probes chan []uint64
}

func (k probedKernel) WaitForSuspendedWriteback(_ context.Context, _ uint64, regions []uint64) bool {
	k.probes <- regions
	return true
}

func TestRecallProbesOnlyTheFilledRegionsOfASparseFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastOffset = 1 << 50
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), probedKernel{probes: make(chan []uint64, 1)}
		local, remote := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil)
		writer, inode := createFile(t, remote, "file")
		require.NoError(t, writer.Write(ctx, lastOffset+4096, []byte("x"), vfs.WriteOptions{IsSynchronous: true}))
		mapped := openFile(t, local, inode, writable)
		for _, offset := range []uint64{4096, lastOffset - 4096} {
			_, err := mapped.ReadPages(ctx, offset, make([]byte, 2*4096))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Write(ctx, 0, []byte("x"), vfs.WriteOptions{}))
		require.ElementsMatch(t, []uint64{0, lastOffset - pageset.RegionBytes, lastOffset}, <-kernel.probes)
	})
}
