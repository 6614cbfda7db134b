package vfs_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// appendAtOldSize is an append of the first appender that a refresh has overlapped.
func (l *busyLog) appendAtOldSize() {
	require.NoError(l.t, l.appenders[0].handle.Write(l.t.Context(), 0, []byte("x"), bufferedAppend))
}

func (l *busyLog) openOnFirstNode(options vfs.OpenOptions) {
	handle := openFile(l.t, l.appenders[0].fs, l.inode, options)
	handle.GetKernelCopy().NeedsSizeCheck(l.savedSize) // The GETATTR of the open has reported a size.
	require.NoError(l.t, handle.RefreshAfterOpen(l.t.Context()))
}

// runWithDelegatedRefresh is runWithBusyLog after a refresh of the first appender and a later delegated save.
func runWithDelegatedRefresh(t *testing.T, name string, test func(l *busyLog)) {
	runWithBusyLog(t, name, func(l *busyLog) {
		require.NoError(l.t, l.appenders[0].handle.RefreshAfterOpen(l.t.Context())) // No reply has reported a size yet.
		l.appendAtOldSize()
		l.save(0)
		test(l)
	})
}

func TestDelegatedSaveDefersTheRefreshesOfItsNode(t *testing.T) {
	t.Parallel()
	runWithDelegatedRefresh(t, "until the notification", func(l *busyLog) {
		refreshCount := l.appenders[0].kernel.refreshCount.Load()
		l.appendAtOldSize()
		l.openOnFirstNode(appendOnly)
		require.False(l.t, l.appenders[0].handle.GetKernelCopy().NeedsSizeCheck(l.savedSize))
		require.Equal(l.t, refreshCount, l.appenders[0].kernel.refreshCount.Load())
		l.save(1)
		l.save(2)
		require.Equal(l.t, l.savedSize+1, l.getKernelSize(0), "the size with the node's own unsaved append")
		l.appendAtOldSize()
		require.Equal(l.t, l.savedSize+2, l.getKernelSize(0), "the size after an overlapped append that no delegate covers")
	})
	runWithDelegatedRefresh(t, "dead delegates", func(l *busyLog) {
		l.appenders[1].isDead.Store(true)
		l.appenders[2].isDead.Store(true)
		l.appendAtOldSize()
		time.Sleep(time.Second)
		require.Equal(l.t, l.savedSize+1, l.getKernelSize(0))
	})
	runWithDelegatedRefresh(t, "a reader", func(l *busyLog) {
		l.appendAtOldSize()
		l.openOnFirstNode(vfs.OpenOptions{})
		require.Equal(l.t, l.savedSize+1, l.getKernelSize(0), "the size after the open")
		l.appendAtOldSize()
		require.Equal(l.t, l.savedSize+2, l.getKernelSize(0), "the size after an overlapped append")
	})
	runWithDelegatedRefresh(t, "a new subscription", func(l *busyLog) {
		require.NoError(l.t, l.appenders[0].handle.Flush(l.t.Context(), 0))
		l.appenders[0].handle.Close()
		time.Sleep(50 * time.Millisecond)
		l.save(1)
		l.save(2)
		l.openOnFirstNode(appendOnly)
		require.Equal(l.t, l.savedSize, l.getKernelSize(0))
	})
}

// reopenedLog is a shared log whose first node has saved an append and keeps no handle.
type reopenedLog struct {
	t      *testing.T
	volume *memvolume.Volume
	nodes  [2]*vfs.FileSystem
	inode  uint64
	// nextRequestDelay applies to one request of the first node.
	nextRequestDelay atomic.Int64
}

func newReopenedLog(t *testing.T) *reopenedLog {
	l := &reopenedLog{t: t, volume: memvolume.Format(t, 16)}
	planDelivery := func() memstore.Delivery {
		return memstore.Delivery{RequestDelay: time.Millisecond/2 + time.Duration(l.nextRequestDelay.Swap(0)), ReplyDelay: time.Millisecond / 2}
	}
	l.nodes = [2]*vfs.FileSystem{startNode(t, l.volume, planDelivery), startNode(t, l.volume, nil)}
	file, err := l.nodes[0].Make(t.Context(), describeFile("log"))
	require.NoError(t, err)
	l.inode = file.Inode
	first, second := l.openAndAppend(0), l.openAndAppend(1)
	l.closeHandle(first)
	l.closeHandle(second)
	l.closeHandle(l.openAndAppend(0))
	record := readRecord(t, l.volume, l.inode)
	require.True(t, record.SharedAppend && record.IsSharedLog)
	return l
}

func (l *reopenedLog) openAndAppend(nodeIndex int) *vfs.Handle {
	handle := openFile(l.t, l.nodes[nodeIndex], l.inode, appendOnly)
	require.NoError(l.t, handle.Write(l.t.Context(), 0, []byte("x"), bufferedAppend))
	return handle
}

func (l *reopenedLog) closeHandle(handle *vfs.Handle) {
	assert.NoError(l.t, handle.Flush(l.t.Context(), 0))
	handle.Close()
}

func (l *reopenedLog) readSubscription() kv.Pair {
	snapshot, err := l.volume.Client.Read(l.t.Context(), kv.List(meta.ClassSubscription.Key(l.inode)))
	require.NoError(l.t, err)
	require.Len(l.t, snapshot.Results[0].Pairs, 1)
	return snapshot.Results[0].GetFirst()
}

func TestCloseBesideAnOpenOfALogStoresNoEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newReopenedLog(t)
		for delay := time.Duration(0); delay < 10*time.Millisecond; delay += 250 * time.Microsecond {
			var closing sync.WaitGroup
			first := l.openAndAppend(0)
			closing.Go(func() { l.closeHandle(first) })
			time.Sleep(delay)
			second := openFile(t, l.nodes[0], l.inode, appendOnly)
			require.Equal(t, 1, l.volume.CountKeys(meta.ClassAppender), "the keys after an open with a delay of %v", delay)
			closing.Wait()
			require.Empty(t, readRecord(t, l.volume, l.inode).UnfinishedWriters, "delay %v", delay)
			l.closeHandle(second)
			require.Zero(t, l.volume.CountKeys(meta.ClassAppender), "the keys after both closes with a delay of %v", delay)
		}
	})
}

func TestReopenedLogKeepsOnlyAnAppendOnlySubscription(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newReopenedLog(t)
		appendForOneSecond := func() {
			for range 20 {
				time.Sleep(50 * time.Millisecond)
				l.closeHandle(l.openAndAppend(0))
			}
		}
		appendForOneSecond()
		revision := l.readSubscription().ModRevision
		appendForOneSecond()
		require.Equal(t, revision, l.readSubscription().ModRevision)

		openFile(t, l.nodes[0], l.inode, vfs.OpenOptions{}).Close()
		require.NotEqual(t, meta.AppendOnlySubscription, string(l.readSubscription().Value))
		appendForOneSecond()
		require.Equal(t, meta.AppendOnlySubscription, string(l.readSubscription().Value))
		time.Sleep(500 * time.Millisecond)
		require.Zero(t, l.volume.CountKeys(meta.ClassSubscription))
	})
}

// deferClose acts as the FLUSH of handle beside another unfinished one.
func (l *reopenedLog) deferClose(handle *vfs.Handle) {
	require.True(l.t, handle.MayDeferClose())
	require.NoError(l.t, handle.FlushDuplicate(l.t.Context(), 0))
	require.True(l.t, handle.TryDeferClose())
}

func TestFinishOfALogWaitsForTheReleaseAfterADeferredClose(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]func(*vfs.Handle, context.Context) error{
		"close": func(h *vfs.Handle, ctx context.Context) error { return h.Flush(ctx, 0) },
		"fsync": (*vfs.Handle).Sync,
		"synchronous write": func(h *vfs.Handle, ctx context.Context) error {
			return h.Write(ctx, 0, []byte("x"), vfs.WriteOptions{IsAppend: true, IsSynchronous: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newReopenedLog(t)
				for delay := time.Duration(0); delay < 5*time.Millisecond; delay += 100 * time.Microsecond {
					var releasing sync.WaitGroup
					first, second := l.openAndAppend(0), l.openAndAppend(0)
					l.deferClose(first)
					require.False(t, second.MayDeferClose())
					releasing.Go(func() {
						time.Sleep(delay)
						first.NoteRelease()
						first.Close()
					})
					require.NoError(t, finish(second, t.Context()))
					require.Zero(t, l.volume.CountKeys(meta.ClassAppender), "the keys with a release after %v", delay)
					releasing.Wait()
					l.closeHandle(second)
				}
			})
		})
	}
}

func TestDeferredCloseWithoutAReleaseKeepsTheMark(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newReopenedLog(t)
		first, second := l.openAndAppend(0), l.openAndAppend(0)
		l.deferClose(first)
		l.closeHandle(second)
		require.Equal(t, 1, l.volume.CountKeys(meta.ClassAppender))
		require.NoError(t, reportSlowCall(func() { l.closeHandle(l.openAndAppend(0)) }), "only one close may wait for the release")
		l.closeHandle(first)
		require.Zero(t, l.volume.CountKeys(meta.ClassAppender))
	})
}

func TestCloseWaitsForARunningDeletionOfTheAppenderKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newReopenedLog(t)
		first, second := l.openAndAppend(0), l.openAndAppend(0)
		require.NoError(t, second.Sync(t.Context()))
		var releasing sync.WaitGroup
		defer releasing.Wait()
		l.nextRequestDelay.Store(int64(100 * time.Millisecond))
		releasing.Go(first.Close)
		synctest.Wait()
		require.NoError(t, second.Flush(t.Context(), 0))
		require.Zero(t, l.volume.CountKeys(meta.ClassAppender))
	})
}
