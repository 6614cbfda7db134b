package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
)

func TestRefreshCountsAppendsThatWaitForTheLockOfItsSender(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "append of unknown length", func(f *subscriptionFixture) {
		_, f.inode = bufferSharedAppend(f.t, f.volume, f.writer, f.reader)
		start := time.Now()
		options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: vfs.UnboundedLength}}
		handle := f.openFile(f.writer, writeOnly)
		require.NoError(f.t, handle.Write(f.t.Context(), uint64(len("saved")), []byte("piece"), options))
		require.EqualValues(f.t, len("saved"+"piece"+"buffered"), f.kernel.size.Load())
		require.Less(f.t, time.Since(start), time.Second)
		handle.Close()
	})
}
