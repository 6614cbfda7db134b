package vfs_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// queuedWritebackKernel is a kernel before Linux 6.16, whose probes time out until delivered is closed.
type queuedWritebackKernel struct {
	cachelessKernel
	delivered chan struct{}
}

func (k queuedWritebackKernel) WaitForSuspendedWriteback(context.Context, uint64, []uint64) bool {
	select {
	case <-k.delivered:
		return true
	case <-time.After(5 * time.Second):
		return false
	}
}

func TestSyncAllSavesTheWritebackThatItOvertakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), queuedWritebackKernel{delivered: make(chan struct{})}
		fs, page := startNodeWithKernel(t, v, nil, kernel), make([]byte, 4096)
		handle, inode := createFile(t, fs, "file")
		require.NoError(t, handle.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
		_, err := handle.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		synced := make(chan error, 1)
		go func() { synced <- fs.SyncAll(ctx) }()
		time.Sleep(time.Minute)
		hasReturnedEarly := len(synced) > 0
		file := &accessedFile{t: t, volume: v, inode: inode}
		revision := file.getStoredRecord().Revision
		page[0] = 1
		require.NoError(t, handle.WritePages(ctx, 0, page))
		close(kernel.delivered)
		require.NoError(t, <-synced)
		require.False(t, hasReturnedEarly)
		require.Greater(t, file.getStoredRecord().Revision, revision)
	})
}
