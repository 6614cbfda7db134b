package vfs_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestRemovalInABusyDirectoryDoesNotWaitForOtherCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCommit = 50 * time.Millisecond
		var delay atomic.Int64
		fs := startNode(t, memvolume.Format(t, 4), func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Millisecond + time.Duration(delay.Load())}
		})
		_, err := fs.Make(t.Context(), describeFile("victim"))
		require.NoError(t, err)
		delay.Store(int64(slowCommit))
		for _, name := range []string{"a", "b", "c"} {
			_, _, err := fs.StartCreate(t.Context(), describeFile(name), writable, func() {})
			require.NoError(t, err)
			synctest.Wait()
		}
		delay.Store(0)
		start := time.Now()
		require.NoError(t, fs.Remove(t.Context(), meta.RootInode, "victim", false))
		require.Less(t, time.Since(start), slowCommit)
	})
}

func TestOnlyAReaderThatNeedsManyCallsTakesALock(t *testing.T) {
	const size = 1 << 20
	for callSize, expectsLock := range map[int]bool{size: false, size / 2: false, size / 16: true} {
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 64), t.Context()
			writer, reader := startNode(t, v, nil), startNode(t, v, nil)
			output, inode := createFile(t, writer, "file")
			require.NoError(t, output.Write(ctx, 0, make([]byte, size), vfs.WriteOptions{}))
			require.NoError(t, output.Flush(ctx, 0))
			input, err := reader.Open(ctx, inode, vfs.OpenOptions{})
			require.NoError(t, err)
			for offset, length := range map[uint64]int{0: callSize, size: 1} {
				_, err := input.Read(ctx, offset, make([]byte, length))
				require.NoError(t, err)
			}
			require.Equal(t, expectsLock, len(v.Store.List(kv.GetVolumePrefix("")+meta.ClassLock.Key(inode))) > 0, "calls of %d bytes", callSize)
		})
	}
}
