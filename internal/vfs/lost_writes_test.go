package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func startNodeWithFailingDisk(t *testing.T, v *memvolume.Volume, isFailing *atomic.Bool) *vfs.FileSystem {
	config := v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Fails: isFailing.Load()} })
	fs, err := vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
	require.NoError(t, err)
	t.Cleanup(func() {
		isFailing.Store(false)
		assert.NoError(t, fs.Close(context.Background()))
	})
	return fs
}

// bufferSharedAppend has creator publish 5 bytes in the file "log", and appender buffer 8 more in shared append mode.
func bufferSharedAppend(t *testing.T, v *memvolume.Volume, creator, appender *vfs.FileSystem) (*vfs.Handle, uint64) {
	first, inode := createFile(t, creator, "log")
	require.NoError(t, first.Write(t.Context(), 0, []byte("saved"), vfs.WriteOptions{IsSynchronous: true}))
	handle, err := appender.Open(t.Context(), inode, writable)
	require.NoError(t, err)
	require.NoError(t, handle.Write(t.Context(), 0, []byte("buffered"), vfs.WriteOptions{IsAppend: true}))
	require.Equal(t, 1, v.CountKeys(meta.ClassAppendGate))
	return handle, inode
}

func renameLog(t *testing.T, fs *vfs.FileSystem) error {
	return fs.Rename(t.Context(), meta.RootInode, "log", meta.RootInode, "published", vfs.RenameReplace)
}

func TestRenamePublishesAnotherNodesSharedAppends(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		renamer := startNode(t, v, nil)
		_, inode := bufferSharedAppend(t, v, renamer, startNode(t, v, nil))
		require.NoError(t, renameLog(t, renamer))
		attributes, err := renamer.GetAttributes(t.Context(), inode)
		require.NoError(t, err)
		require.EqualValues(t, len("savedbuffered"), attributes.Size)
	})
}

func TestContinuousAppendsDoNotStarveARename(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		renamer, renamed := startNode(t, v, nil), make(chan error, 1)
		handle, _ := bufferSharedAppend(t, v, renamer, startNode(t, v, nil))
		go func() { renamed <- renameLog(t, renamer) }()
		for range 15 {
			require.NoError(t, handle.Write(t.Context(), 0, []byte("more"), vfs.WriteOptions{IsAppend: true}))
			time.Sleep(100 * time.Millisecond)
		}
		require.Len(t, renamed, 1)
		require.NoError(t, <-renamed)
	})
}

func TestRenameFailsIfADiskErrorLosesSharedAppends(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		v := memvolume.Format(t, 8)
		renamer := startNode(t, v, nil)
		bufferSharedAppend(t, v, renamer, startNodeWithFailingDisk(t, v, &isFailing))
		isFailing.Store(true)
		require.ErrorIs(t, renameLog(t, renamer), vfs.ErrIncompleteFile)
	})
}

func TestRenameFailsAfterTheDeathOfASharedAppender(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"before the fence": 0, "after the sweep": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				renamer := startNode(t, v, nil)
				appender, partition := startPartitionableNode(t, v)
				bufferSharedAppend(t, v, renamer, appender)
				partition()
				time.Sleep(delay)
				require.ErrorIs(t, renameLog(t, renamer), vfs.ErrIncompleteFile)
				require.Zero(t, v.CountKeys(meta.ClassAppender))
			})
		})
	}
}

func TestFailedAllocateDoesNotMarkTheFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		fs := startNodeWithFailingDisk(t, memvolume.Format(t, 8), &isFailing)
		handle, _ := createFile(t, fs, "log")
		require.NoError(t, handle.Write(t.Context(), 0, []byte("saved"), vfs.WriteOptions{IsSynchronous: true}))
		isFailing.Store(true)
		require.ErrorIs(t, handle.Allocate(t.Context(), 1, 2, vfs.AllocateOptions{Zeroes: true}), memdisk.ErrInjected)
		require.NoError(t, renameLog(t, fs))
	})
}
