package vfs_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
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
		knownbug.ExpectViolation(f.t, "W4", "kernel has size 0", f.checkKernelSize(2*4096))
		require.NoError(f.t, handle.Sync(f.t.Context()))
		require.EqualValues(f.t, 2*4096, f.kernel.size.Load())
	})
}

func (f *subscriptionFixture) checkKernelSize(expected uint64) error {
	if size := f.kernel.size.Load(); size != expected {
		return fmt.Errorf("the reader's kernel has size %d, expected %d", size, expected)
	}
	return nil
}

func TestRenameDuringAnotherNodesCloseWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "slow reader", func(f *subscriptionFixture) {
		ctx, renamer := f.t.Context(), startNode(f.t, f.volume, nil)
		f.openFile(f.reader, vfs.OpenOptions{})
		handle, closed := f.openFile(f.writer, writeOnly), make(chan error, 1)
		defer handle.Close()
		require.NoError(f.t, handle.Write(ctx, 0, []byte("x"), vfs.WriteOptions{}))
		f.readerReplyDelay.Store(int64(400 * time.Millisecond))
		go func() { closed <- handle.Flush(ctx, 0) }()
		time.Sleep(50 * time.Millisecond)
		require.NoError(f.t, renamer.Rename(ctx, meta.RootInode, "file", meta.RootInode, "published", vfs.RenameReplace))
		knownbug.ExpectViolation(f.t, "W11", "kernel has size 0", f.checkKernelSize(1))
		require.NoError(f.t, <-closed)
		require.NoError(f.t, f.checkKernelSize(1))
	})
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
