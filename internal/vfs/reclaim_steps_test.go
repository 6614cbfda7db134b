package vfs_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestPreallocatedFileIsConsistentBetweenTheStepsOfItsReclamation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const requestDelay = 10 * time.Millisecond
		v, ctx := memvolume.Format(t, 8), t.Context()
		var isCutOff atomic.Bool
		fs := startNode(t, v, func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: requestDelay, DropsRequest: isCutOff.Load()}
		})
		handle, inode := createFile(t, fs, "image")
		require.NoError(t, handle.Allocate(ctx, meta.ExtentBlockSize, 2*meta.ChunkSize, vfs.AllocateOptions{}))
		require.NoError(t, handle.Write(ctx, meta.ExtentBlockSize, []byte("x"), vfs.WriteOptions{IsSynchronous: true}))
		handle.Close()
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "image", false))
		for deadline := time.Now().Add(time.Minute); !readRecord(t, v, inode).IsReclaimed(); time.Sleep(requestDelay / 2) {
			require.True(t, time.Now().Before(deadline), "the reclamation has not begun")
		}
		isCutOff.Store(true)
		defer isCutOff.Store(false)
		checkVolume(t, v)
		require.NotNil(t, readRecord(t, v, inode))
		isCutOff.Store(false)
		time.Sleep(time.Minute)
		require.Nil(t, readRecord(t, v, inode))
		checkVolume(t, v)
	})
}
