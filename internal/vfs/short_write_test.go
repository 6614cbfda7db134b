package vfs_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
)

// EFAULT ends the call after the second of its three pieces.
func TestShortSynchronousWriteWaitsForSubscribers(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "two pieces", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		handle, data := f.openFile(f.writer, writeOnly), make([]byte, 4096)
		defer handle.Close()
		options := vfs.WriteOptions{IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: 3 * 4096, IsFullPiece: true}}
		require.NoError(f.t, handle.Write(f.t.Context(), 0, data, options))
		require.NoError(f.t, handle.Write(f.t.Context(), 4096, data, options))
		var violation error
		if size := f.kernel.size.Load(); size != 2*4096 {
			violation = fmt.Errorf("the write returned while the reader's kernel had size %d", size)
		}
		knownbug.ExpectFailure(f.t, violation)
	})
}
