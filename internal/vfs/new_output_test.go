package vfs_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

// createOutput replaces the fixture's file with one that writer has just created.
func (f *subscriptionFixture) createOutput(writer *vfs.FileSystem) *vfs.Handle {
	handle, attributes, err := writer.Create(f.t.Context(), describeFile("output"), writeOnly)
	require.NoError(f.t, err)
	f.inode = attributes.Inode
	return handle
}

func TestCloseOfANewOutputReachesTheKernelOfEachSubscriber(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "reader", func(f *subscriptionFixture) {
		output := f.createOutput(f.writer)
		f.openFile(f.reader, vfs.OpenOptions{})
		f.appendAndFlush(output)
		require.EqualValues(f.t, 1, f.kernel.size.Load())
	})
	runWithSubscriptionFixture(t, "reader after a sync", func(f *subscriptionFixture) {
		output := f.createOutput(f.writer)
		require.NoError(f.t, output.Sync(f.t.Context()))
		f.openFile(f.reader, vfs.OpenOptions{})
		f.openFile(f.writer, appendOnly) // This restores the entry.
		f.appendAndFlush(output)
		require.EqualValues(f.t, 1, f.kernel.size.Load())
	})
	runWithSubscriptionFixture(t, "first append without O_APPEND", func(f *subscriptionFixture) {
		output := f.createOutput(f.writer)
		_, err := f.openFile(f.reader, writeOnly).SubscribeForAppend(f.t.Context(), 0)
		require.NoError(f.t, err)
		f.appendAndFlush(output)
		require.EqualValues(f.t, 1, f.kernel.size.Load())
	})
	runWithSubscriptionFixture(t, "open during the commit", func(f *subscriptionFixture) {
		writer, connection := f.startDroppingNode(cachelessKernel{})
		output := f.createOutput(writer)
		require.NoError(f.t, output.Write(f.t.Context(), 0, []byte("x"), vfs.WriteOptions{}))
		connection.droppedKey.Store(new(meta.EntryKey(meta.RootInode, "output")))
		var closing sync.WaitGroup
		closing.Go(func() { assert.NoError(f.t, output.Flush(f.t.Context(), 0)) })
		time.Sleep(time.Millisecond)
		require.NoError(f.t, f.openFile(f.reader, vfs.OpenOptions{}).RefreshAfterOpen(f.t.Context()))
		require.Zero(f.t, f.kernel.size.Load())
		connection.stopDropping()
		closing.Wait()
		require.EqualValues(f.t, 1, f.kernel.size.Load())
	})
}
