package vfs_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// slowSizeKernel makes each round of notifications, and so each postponement, outlast several publications.
type slowSizeKernel struct{ *sizeKernel }

func (k slowSizeKernel) RefreshAttributes(ctx context.Context, opener uint32, file *vfs.Attributes) bool {
	isApplied := k.sizeKernel.RefreshAttributes(ctx, opener, file)
	time.Sleep(100 * time.Millisecond)
	return isApplied
}

// leasedLog has 8 nodes that have looked a file up under read leases, and have then opened it for appending.
type leasedLog struct {
	t         *testing.T
	volume    *memvolume.Volume
	appenders [8]logAppender
	size      uint64
}

func newLeasedLog(t *testing.T) *leasedLog {
	l := &leasedLog{t: t, volume: memvolume.Format(t, 32)}
	file, err := startNode(t, l.volume, nil).Make(t.Context(), describeFile("log"))
	require.NoError(t, err)
	for index := range l.appenders {
		var kernel vfs.Kernel = &l.appenders[index].kernel
		if index == len(l.appenders)-1 {
			kernel = slowSizeKernel{&l.appenders[index].kernel}
		}
		l.appenders[index].fs = startNodeWithKernel(t, l.volume, nil, kernel)
	}
	time.Sleep(5 * time.Second) // The subscription epoch is confirmed.
	for index := range l.appenders {
		_, err := l.appenders[index].fs.Lookup(t.Context(), meta.RootInode, "log")
		require.NoError(t, err)
	}
	for index := range l.appenders {
		l.appenders[index].handle = openFile(t, l.appenders[index].fs, file.Inode, appendOnly)
	}
	require.Equal(t, len(l.appenders), l.volume.CountKeys(meta.ClassSubscription))
	return l
}

func (l *leasedLog) appendBytes(indexes ...int) {
	for _, index := range indexes {
		a := &l.appenders[index]
		require.NoError(l.t, a.handle.Write(l.t.Context(), a.kernel.size.Load(), []byte("x"), vfs.WriteOptions{IsAppend: true}))
		l.size++
	}
}

func (l *leasedLog) save(index int) {
	assert.NoError(l.t, l.appenders[index].handle.Sync(l.t.Context()))
}

func (l *leasedLog) countRefreshesOfLastNode() uint64 {
	return l.appenders[len(l.appenders)-1].kernel.refreshCount.Load()
}

func (l *leasedLog) requireCurrentKernels() {
	for index := range l.appenders {
		require.Equal(l.t, l.size, l.appenders[index].kernel.size.Load(), "appender %d", index)
	}
	require.Zero(l.t, l.volume.CountKeys(meta.ClassUnsavedAppend))
}

func TestDelegatedSaveSkipsAppendersThatHeldReadLeases(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLeasedLog(t)
		l.appendBytes(1, 2, 3)
		refreshCount := l.countRefreshesOfLastNode()
		l.save(1)
		require.Equal(t, refreshCount, l.countRefreshesOfLastNode())
		l.save(2)
		l.save(3)
		l.requireCurrentKernels()
	})
}

func TestSaveWithoutDelegatesServesAsOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLeasedLog(t)
		for index := 1; index <= 2; index++ { // These nodes measure a round.
			l.appendBytes(index)
			l.save(index)
		}
		l.appendBytes(1, 2)
		refreshCount := l.countRefreshesOfLastNode()
		var saves sync.WaitGroup
		for index := 1; index <= 2; index++ {
			saves.Go(func() { l.save(index) })
			time.Sleep(25 * time.Millisecond)
		}
		l.appendBytes(3)
		l.save(3)
		require.Equal(t, 2, l.volume.CountKeys(meta.ClassUnsavedAppend), "the first two saves must be postponed")
		require.Equal(t, refreshCount, l.countRefreshesOfLastNode(), "a save beside two postponed ones must notify nobody")
		saves.Wait()
		l.requireCurrentKernels()
	})
}

func TestSaveIsPostponedAfterOverlappingRounds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLeasedLog(t)
		var saves sync.WaitGroup
		startSave := func(index int) {
			l.appendBytes(index)
			saves.Go(func() { l.save(index) })
			time.Sleep(25 * time.Millisecond)
		}
		for index := 1; index <= 3; index++ { // Each save finds no delegate, and notifies the slow node.
			startSave(index)
		}
		saves.Wait()
		startSave(1)
		keyCount := l.volume.CountKeys(meta.ClassUnsavedAppend)
		saves.Wait()
		require.Equal(t, 1, keyCount, "the save must wait as a delegate")
		l.requireCurrentKernels()
	})
}

// A delegated save takes the key for proof that the node has no reader under a lease.
func TestOpenDefersNoSubscriptionBeforeTheDeletionOfAnAppendOnlyKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		file, err := startNode(t, v, nil).Make(ctx, describeFile("log"))
		require.NoError(t, err)
		fs := startNode(t, v, nil)
		time.Sleep(5 * time.Second)
		isSubscribedByOpen := func() bool {
			_, err := fs.Lookup(ctx, meta.RootInode, "log")
			require.NoError(t, err)
			reader, err := fs.Open(ctx, file.Inode, vfs.OpenOptions{})
			require.NoError(t, err)
			defer reader.Close()
			snapshot, err := v.Client.Read(ctx, kv.List(meta.ClassSubscription.Key(file.Inode)))
			require.NoError(t, err)
			pair := snapshot.Results[0].GetFirst()
			return pair.Exists() && string(pair.Value) != meta.AppendOnlySubscription
		}
		appender, err := fs.Open(ctx, file.Inode, appendOnly)
		require.NoError(t, err)
		require.NoError(t, appender.Flush(ctx, 0))
		appender.Close()
		require.Equal(t, 1, v.CountKeys(meta.ClassSubscription))
		require.True(t, isSubscribedByOpen())
		time.Sleep(time.Second)
		require.False(t, isSubscribedByOpen(), "after the deletion, the lease must defer the subscription again")
	})
}
