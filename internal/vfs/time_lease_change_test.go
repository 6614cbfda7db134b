package vfs_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func makeEntry(t *testing.T, fs *vfs.FileSystem, parent uint64, name string, fileType uint32) uint64 {
	attributes, err := fs.Make(t.Context(), vfs.NewInode{Parent: parent, Name: name, Mode: fileType | 0o755})
	assert.NoError(t, err)
	return attributes.Inode
}

func getModifyTime(t *testing.T, fs *vfs.FileSystem, inode uint64) int64 {
	attributes, err := fs.GetAttributes(t.Context(), inode)
	assert.NoError(t, err)
	return attributes.ModifyTime
}

func TestCreatorOfADirectoryKnowsItsNamesAndTimesAcrossItsOwnChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		creator, other := startNode(t, v, nil), startNode(t, v, nil)
		directory := makeEntry(t, creator, meta.RootInode, "directory", syscall.S_IFDIR)
		var creates sync.WaitGroup
		for index := range 8 { // Some of these share a batch.
			creates.Go(func() { makeEntry(t, creator, directory, fmt.Sprint(index), syscall.S_IFREG) })
		}
		creates.Wait()
		_, err := creator.Link(ctx, makeEntry(t, creator, meta.RootInode, "outside", syscall.S_IFREG), directory, "linked")
		require.NoError(t, err)
		require.NoError(t, creator.Rename(ctx, meta.RootInode, "outside", directory, "moved", vfs.RenameReplace))
		expectedTime := getModifyTime(t, other, directory)
		require.Equal(t, expectedTime, getModifyTime(t, creator, directory))

		for range 600 { // The node forgets the inodes meanwhile.
			start := time.Now()
			_, err = creator.Lookup(ctx, directory, "foreign")
			require.Equal(t, syscall.ENOENT, err)
			require.Equal(t, expectedTime, getModifyTime(t, creator, directory))
			require.Zero(t, time.Since(start))
			time.Sleep(100 * time.Millisecond)
		}
		for _, name := range []string{"0", "7", "linked", "moved"} {
			_, err = creator.Lookup(ctx, directory, name)
			require.NoError(t, err, name)
		}
		makeEntry(t, other, directory, "foreign", syscall.S_IFREG)
		_, err = creator.Lookup(ctx, directory, "foreign")
		require.NoError(t, err)
		require.Greater(t, getModifyTime(t, creator, directory), expectedTime)
	})
}

type attributeWithdrawals struct {
	cachelessKernel
	count *atomic.Int32
}

func (k attributeWithdrawals) InvalidateAttributes(uint64) { k.count.Add(1) }

func TestLeasedTimesAreNotServedBetweenAnOwnCommitAndItsReply(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var replyDelay atomic.Int64
		v, kernel := memvolume.Format(t, 4), attributeWithdrawals{count: new(atomic.Int32)}
		other, creator := startNode(t, v, nil), startNodeWithKernel(t, v, func() memstore.Delivery {
			return memstore.Delivery{ReplyDelay: time.Duration(replyDelay.Load())}
		}, kernel)
		directory := makeEntry(t, creator, meta.RootInode, "directory", syscall.S_IFDIR)
		cached, err := creator.GetAttributes(t.Context(), directory)
		require.NoError(t, err)
		validUntil, _ := cached.Lease.Confirm()
		require.Positive(t, validUntil)

		replyDelay.Store(int64(40 * time.Millisecond))
		var create sync.WaitGroup
		create.Go(func() { makeEntry(t, creator, directory, "file", syscall.S_IFREG) })
		defer create.Wait()
		time.Sleep(10 * time.Millisecond)
		expectedTime := getModifyTime(t, other, directory)
		require.Greater(t, expectedTime, cached.ModifyTime)
		validUntil, _ = cached.Lease.Confirm()
		require.Zero(t, validUntil)
		require.Positive(t, kernel.count.Load())
		create.Go(func() {
			_, err := creator.Lookup(t.Context(), directory, "file")
			assert.NoError(t, err)
		})
		require.Equal(t, expectedTime, getModifyTime(t, creator, directory))
	})
}

func TestPartitionedCreatorOfADirectoryDeniesNoLaterName(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		v := memvolume.Format(t, 4)
		other, creator := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Duration(delay.Load()), ReplyDelay: time.Duration(delay.Load())}
		})
		directory := makeEntry(t, creator, meta.RootInode, "directory", syscall.S_IFDIR)
		delay.Store(int64(4 * time.Second))
		defer delay.Store(0)
		makeEntry(t, other, directory, "file", syscall.S_IFREG)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := creator.Lookup(ctx, directory, "file")
		require.NotErrorIs(t, err, syscall.ENOENT)
	})
}

func TestPermissionChecksRestoreLeasedTimesAfterAnOwnChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		creator, other := startNode(t, v, nil), startNode(t, v, nil)
		directory := makeEntry(t, creator, meta.RootInode, "directory", syscall.S_IFDIR)
		makeEntry(t, creator, directory, "file", syscall.S_IFREG)
		var attributes vfs.Attributes
		var hasHadOldTimes bool
		for range 32 {
			var err error
			attributes, err = creator.GetNeededAttributes(t.Context(), directory, func() bool { return false })
			require.NoError(t, err)
			hasHadOldTimes = hasHadOldTimes || attributes.MayHaveOldTimes
			time.Sleep(time.Millisecond)
		}
		require.True(t, hasHadOldTimes)
		require.False(t, attributes.MayHaveOldTimes)
		require.Equal(t, getModifyTime(t, other, directory), attributes.ModifyTime)
	})
}
