package vfs_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestStoresFailOnlyAfterLostWritesOfALockOwner(t *testing.T) {
	t.Parallel()
	const lockOwner, otherOwner = 1, 2
	for writeOwner, expected := range map[uint64]error{lockOwner: memdisk.ErrInjected, otherOwner: nil} {
		synctest.Test(t, func(t *testing.T) {
			var isFailing atomic.Bool
			fs := startNodeWithFailingDisk(t, memvolume.Format(t, 8), &isFailing)
			index, _ := createFile(t, fs, "index")
			database, _ := createFile(t, fs, "database")
			require.NoError(t, index.Lock(t.Context(), meta.AdvisoryLock{Owner: lockOwner}, false))
			require.NoError(t, database.Write(t.Context(), 0, []byte("page"), vfs.WriteOptions{Owner: writeOwner}))
			isFailing.Store(true)
			require.ErrorIs(t, index.PublishEarlierWrites(), expected)
			isFailing.Store(false)
			require.ErrorIs(t, index.Sync(t.Context()), expected)
		})
	}
}
