package vfs_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestCreateCloseAndRenameTakeOneStoreRequestEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		fs := startNode(t, memvolume.Format(t, 64), func() memstore.Delivery {
			requestCount.Add(1)
			return memstore.Delivery{}
		})
		for _, name := range []string{"warm-up", "measured"} {
			synctest.Wait()
			requestCount.Store(0)
			handle, _ := createFile(t, fs, "temporary")
			require.NoError(t, handle.Write(t.Context(), 0, []byte("data"), vfs.WriteOptions{}))
			require.NoError(t, handle.Flush(t.Context(), 0))
			handle.Close()
			require.NoError(t, fs.Rename(t.Context(), meta.RootInode, "temporary", meta.RootInode, name, vfs.RenameReplace))
		}
		require.EqualValues(t, 3, requestCount.Load())
	})
}
