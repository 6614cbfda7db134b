package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
)

// The program unmaps its buffer during the call, which ends after the second of its three pieces.
func TestSyncAfterAShortSynchronousWriteWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "two pieces", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		handle, data := f.openFile(f.writer, writeOnly), make([]byte, 4096)
		defer handle.Close()
		options := vfs.WriteOptions{IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 3 * 4096}}
		require.NoError(f.t, handle.Write(f.t.Context(), 0, data, options))
		require.NoError(f.t, handle.Write(f.t.Context(), 4096, data, options))
		require.EqualValues(f.t, 2*4096, readRecord(f.t, f.volume, f.inode).Size, "the published size")
		require.NoError(f.t, handle.Sync(f.t.Context()))
		require.EqualValues(f.t, 2*4096, f.kernel.size.Load())
	})
}
