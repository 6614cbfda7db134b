package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The program unmaps its buffer during the call, which ends after the second of its three pieces.
func TestShortSynchronousWriteWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "two pieces", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		handle, data := f.openFile(f.writer, writeOnly), make([]byte, 4096)
		defer handle.Close()
		options := vfs.WriteOptions{IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 3 * 4096}}
		require.NoError(f.t, handle.Write(f.t.Context(), 0, data, options))
		require.NoError(f.t, handle.Write(f.t.Context(), 4096, data, options))
		require.EqualValues(f.t, 2*4096, readRecord(f.t, f.volume, f.inode).Size, "the published size")
		require.NoError(f.t, f.checkKernelSize(2*4096))
	})
	for name, isStoppable := range map[string]bool{"a stoppable caller beside a recall": true, "a traced caller beside a recall": false} {
		runWithSubscriptionFixture(t, name, func(f *subscriptionFixture) {
			ctx, other := f.t.Context(), startNode(f.t, f.volume, nil)
			f.openFile(f.reader, vfs.OpenOptions{})
			handle, data := f.openFile(f.writer, writeOnly), make([]byte, 4096)
			defer handle.Close()
			var finishCall func() error
			attemptCount, recalled := 0, make(chan error, 1)
			options := vfs.WriteOptions{IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 3 * 4096, IsSystemCall: true}}
			options.TryDelayReturn = func(task func() error) bool {
				attemptCount, finishCall = attemptCount+1, task
				return isStoppable
			}
			f.readerReplyDelay.Store(int64(400 * time.Millisecond))
			time.AfterFunc(20*time.Millisecond, func() {
				_, err := other.SetAttributes(ctx, f.inode, vfs.AttributeChange{AccessTime: new(int64(1))})
				recalled <- err
			})
			require.NoError(f.t, handle.Write(ctx, 0, data, options))
			require.Equal(f.t, 1, attemptCount, "attempts to stop the caller")
			if isStoppable {
				require.Error(f.t, f.checkKernelSize(4096), "the piece must not wait")
				require.NoError(f.t, finishCall())
			}
			require.NoError(f.t, f.checkKernelSize(4096))
			require.NoError(f.t, <-recalled)
		})
	}
}

func (f *subscriptionFixture) checkKernelSize(expected uint64) error {
	if size := f.kernel.size.Load(); size != expected {
		return fmt.Errorf("the reader's kernel has size %d, expected %d", size, expected)
	}
	return nil
}

func TestRenameDuringAnotherNodesCloseWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	calls := map[string]func(context.Context, *subscriptionFixture, *vfs.FileSystem, uint64) error{
		"rename": func(ctx context.Context, _ *subscriptionFixture, fs *vfs.FileSystem, directory uint64) error {
			return fs.Rename(ctx, directory, "file", meta.RootInode, "published", vfs.RenameReplace)
		},
		"link": func(ctx context.Context, f *subscriptionFixture, fs *vfs.FileSystem, _ uint64) error {
			_, err := fs.Link(ctx, f.inode, meta.RootInode, "published")
			return err
		},
		"rename of the directory": func(ctx context.Context, _ *subscriptionFixture, fs *vfs.FileSystem, _ uint64) error {
			ctx = vfs.WithStallPolicy(ctx, &vfs.StallPolicy{Timeout: time.Minute})
			return fs.Rename(ctx, meta.RootInode, "directory", meta.RootInode, "published", vfs.RenameReplace)
		},
		"fsync": func(ctx context.Context, f *subscriptionFixture, fs *vfs.FileSystem, _ uint64) error {
			return f.openFile(fs, writeOnly).Sync(ctx)
		},
	}
	// A writer that dies after its commit notifies nobody, and all read horizons then pass that commit.
	for _, writerState := range []string{"closing", "dead"} {
		for name, call := range calls {
			runWithSubscriptionFixture(t, fmt.Sprintf("%s beside a %s writer", name, writerState), func(f *subscriptionFixture) {
				var isDead atomic.Bool
				defer isDead.Store(false) // Its node could not stop.
				ctx, renamer := f.t.Context(), startNode(f.t, f.volume, nil)
				writer := startNode(f.t, f.volume, func() memstore.Delivery {
					return memstore.Delivery{RequestDelay: 10 * time.Millisecond, DropsRequest: isDead.Load()}
				})
				description := describeFile("directory")
				description.Mode = syscall.S_IFDIR | 0o755
				directory, err := f.writer.Make(ctx, description)
				require.NoError(f.t, err)
				require.NoError(f.t, f.writer.Rename(ctx, meta.RootInode, "file", directory.Inode, "file", vfs.RenameReplace))
				f.openFile(f.reader, vfs.OpenOptions{})
				handle, closed := f.openFile(writer, writeOnly), make(chan error, 1)
				require.NoError(f.t, handle.Write(ctx, 0, []byte("x"), vfs.WriteOptions{}))
				if writerState == "closing" {
					f.readerReplyDelay.Store(int64(400 * time.Millisecond))
				}
				go func() { closed <- handle.Flush(ctx, 0) }()
				for readRecord(f.t, f.volume, f.inode).Size == 0 {
					time.Sleep(time.Millisecond)
				}
				if isDead.Store(writerState == "dead"); isDead.Load() {
					time.Sleep(30 * time.Second)
				}
				require.Error(f.t, f.checkKernelSize(1), "the writer must not have finished its notification")
				require.NoError(f.t, call(ctx, f, renamer, directory.Inode))
				require.NoError(f.t, f.checkKernelSize(1))
				if !isDead.Swap(false) {
					require.NoError(f.t, <-closed)
				}
			})
		}
	}
}

// The page fault between the two pieces outlasts the time for which the node keeps the lock.
func TestAppendThatAnotherNodeCutsFailsItsHandleAndMarksTheFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		local, remote := startNode(t, v, nil), startNode(t, v, nil)
		file, err := local.Make(ctx, describeFile("log"))
		require.NoError(t, err)
		appending := vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, IsAppend: true}
		handle, other := openFile(t, local, file.Inode, appending), openFile(t, remote, file.Inode, appending)
		options := vfs.WriteOptions{IsAppend: true, Call: vfs.AppendCall{ID: 1, Length: 2}}
		require.NoError(t, handle.Write(ctx, 0, []byte("a"), options))
		require.NoError(t, other.Write(ctx, 0, []byte("R"), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}))
		require.NoError(t, other.Flush(ctx, 0))
		require.Error(t, handle.Write(ctx, 1, []byte("b"), options))
		require.Error(t, handle.Write(ctx, 2, []byte("b"), vfs.WriteOptions{IsAppend: true}), "the program's retry of the rest")
		require.Error(t, handle.Flush(ctx, 0))
		require.ErrorIs(t, remote.Rename(ctx, meta.RootInode, "log", meta.RootInode, "published", vfs.RenameReplace), vfs.ErrIncompleteFile)
	})
}
