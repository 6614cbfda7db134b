package vfs_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func startNodeWithFailingDisk(t *testing.T, v *memvolume.Volume, isFailing *atomic.Bool) *vfs.FileSystem {
	return startNodeWithKernelAndFailingDisk(t, v, cachelessKernel{}, isFailing)
}

func startNodeWithKernelAndFailingDisk(t *testing.T, v *memvolume.Volume, kernel vfs.Kernel, isFailing *atomic.Bool) *vfs.FileSystem {
	config := v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Fails: isFailing.Load()} })
	config.Fence = damagingFence{config.Fence}
	fs, err := vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: v.Volume, Disk: v.Disk, Kernel: kernel, WallClock: time.Now})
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

func TestRejoinedAppenderDoesNotMarkRewrittenContent(t *testing.T) {
	t.Parallel()
	for isTruncated, expected := range map[bool]error{true: nil, false: vfs.ErrIncompleteFile} {
		synctest.Test(t, func(t *testing.T) {
			var isPartitioned atomic.Bool
			v := memvolume.Format(t, 8)
			renamer := startNode(t, v, nil)
			appender := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPartitioned.Load()} })
			_, inode := bufferSharedAppend(t, v, renamer, appender)
			isPartitioned.Store(true)
			writer := openFile(t, renamer, inode, vfs.OpenOptions{IsWritable: true, Truncates: isTruncated})
			require.NoError(t, writer.Write(t.Context(), 0, []byte("new"), synchronousWrite))
			time.Sleep(20 * time.Second)
			isPartitioned.Store(false)
			time.Sleep(time.Minute)
			require.Equal(t, 2, v.CountKeys(meta.ClassMember))
			require.ErrorIs(t, renameLog(t, renamer), expected)
		})
	}
}

func TestDeathOfASharedAppenderMarksNoSyncedFile(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		delay        time.Duration
		appendsAgain bool
		expected     error
	}{
		"published by the sync":   {},
		"published by its age":    {delay: 600 * time.Millisecond},
		"appended after the sync": {appendsAgain: true, expected: vfs.ErrIncompleteFile},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 8)
				renamer := startNode(t, v, nil)
				appender, partition := startPartitionableNode(t, v)
				handle, _ := bufferSharedAppend(t, v, renamer, appender)
				time.Sleep(testCase.delay)
				if require.NoError(t, handle.Sync(t.Context())); testCase.appendsAgain {
					require.NoError(t, handle.Write(t.Context(), 0, []byte("more"), vfs.WriteOptions{IsAppend: true}))
				}
				partition()
				require.ErrorIs(t, renameLog(t, renamer), testCase.expected)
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

func TestFirstSyncOfAnyWriterReportsALoss(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		loseWrites func(*vfs.Handle) error
		expected   error
	}{
		"lost in close": {func(h *vfs.Handle) error { return h.Flush(context.Background(), 0) }, vfs.ErrIncompleteFile},
		"lost in fsync": {func(h *vfs.Handle) error { return h.Sync(context.Background()) }, nil},
		"lost before a write": {func(h *vfs.Handle) error {
			ctx := context.Background()
			return errors.Join(h.Flush(ctx, 0), h.Write(ctx, 0, []byte("x"), vfs.WriteOptions{}), h.Flush(ctx, 0))
		}, nil},
		"lost before an fsync": {func(h *vfs.Handle) error { _ = h.Flush(context.Background(), 0); return h.Sync(context.Background()) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isFailing atomic.Bool
				v := memvolume.Format(t, 8)
				first, inode := createFile(t, startNodeWithFailingDisk(t, v, &isFailing), "log")
				require.NoError(t, first.Write(t.Context(), 0, []byte("lost"), vfs.WriteOptions{}))
				isFailing.Store(true)
				require.Error(t, c.loseWrites(first))
				second, err := startNode(t, v, nil).Open(t.Context(), inode, writable)
				require.NoError(t, err)
				require.NoError(t, second.Write(t.Context(), 4, []byte("saved"), vfs.WriteOptions{}))
				require.ErrorIs(t, second.Sync(t.Context()), c.expected)
				require.NoError(t, second.Sync(t.Context()))
			})
		})
	}
}

// makeTaskDirectory creates "task/sub/log" after more names than a first page has, and returns that file.
func makeTaskDirectory(t *testing.T, fs *vfs.FileSystem) uint64 {
	makeInode := func(parent uint64, name string, fileType uint32) uint64 {
		attributes, err := fs.Make(t.Context(), vfs.NewInode{Parent: parent, Name: name, Mode: fileType | 0o755})
		require.NoError(t, err)
		return attributes.Inode
	}
	task := makeInode(meta.RootInode, "task", syscall.S_IFDIR)
	for index := range 70 {
		makeInode(task, fmt.Sprint(index), syscall.S_IFREG)
	}
	return makeInode(makeInode(task, "sub", syscall.S_IFDIR), "log", syscall.S_IFREG)
}

func TestRenameOfADirectoryChecksTheFilesBelowIt(t *testing.T) {
	t.Parallel()
	for _, fileKind := range []string{"plain", "linked", "shared"} {
		for fault, expected := range map[string]error{"none": nil, "disk error": vfs.ErrIncompleteFile, "death": vfs.ErrIncompleteFile} {
			t.Run(fmt.Sprintf("%s file, fault %s", fileKind, fault), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var isFailing atomic.Bool
					v, ctx := memvolume.Format(t, 8), t.Context()
					renamer := startNode(t, v, nil)
					writer, injectFault := startNodeWithFailingDisk(t, v, &isFailing), func() { isFailing.Store(fault != "none") }
					if fault == "death" {
						writer, injectFault = startPartitionableNode(t, v)
					}
					inode := makeTaskDirectory(t, renamer)
					appendByte := func(fs *vfs.FileSystem) {
						handle, err := fs.Open(ctx, inode, writeOnly)
						require.NoError(t, err)
						require.NoError(t, handle.Write(ctx, 0, []byte("x"), vfs.WriteOptions{IsAppend: true}))
					}
					if fileKind == "linked" {
						_, err := renamer.Link(ctx, inode, meta.RootInode, "link")
						require.NoError(t, err)
					}
					appendByte(map[bool]*vfs.FileSystem{true: renamer, false: writer}[fileKind == "shared"])
					appendByte(writer)
					injectFault()

					require.ErrorIs(t, renamer.Rename(ctx, meta.RootInode, "task", meta.RootInode, "done", vfs.RenameReplace), expected)
					if expected != nil {
						require.NoError(t, renamer.RemoveXattr(ctx, inode, meta.LostWritesXattr, nil))
						require.NoError(t, renamer.Rename(ctx, meta.RootInode, "task", meta.RootInode, "done", vfs.RenameReplace))
						return
					}
					attributes, err := renamer.GetAttributes(ctx, inode)
					require.NoError(t, err)
					require.EqualValues(t, 2, attributes.Size)
				})
			})
		}
	}
}

func TestRenameOfADirectoryLeavesItsWaitToReserve(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 8)
		renamer := startNode(t, v, nil)
		writer, partition := startPartitionableNode(t, v)
		handle, err := writer.Open(t.Context(), makeTaskDirectory(t, renamer), writeOnly)
		require.NoError(t, err)
		require.NoError(t, handle.Write(t.Context(), 0, []byte("x"), vfs.WriteOptions{}))
		partition()
		requireRenameError := func(policy *vfs.StallPolicy, expected error) {
			start := time.Now()
			require.ErrorIs(t, renamer.Rename(vfs.WithStallPolicy(t.Context(), policy), meta.RootInode, "task", meta.RootInode, "done", vfs.RenameReplace), expected)
			require.Less(t, time.Since(start), 100*time.Millisecond)
		}
		requireRenameError(&vfs.StallPolicy{Timeout: 50 * time.Millisecond}, vfs.ErrStalled)
		err = renamer.Reserve(t.Context(), vfs.Scope{Source: vfs.Name{Parent: meta.RootInode, Name: "task"}, Target: vfs.Name{Parent: meta.RootInode, Name: "done"}})
		require.NoError(t, err)
		requireRenameError(&vfs.StallPolicy{}, vfs.ErrIncompleteFile)
	})
}
