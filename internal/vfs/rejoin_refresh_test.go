package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

type refreshCountingKernel struct {
	cachelessKernel
	refreshCount *atomic.Int32
}

func (k refreshCountingKernel) RefreshAttributes(context.Context, uint32, *vfs.Attributes) bool {
	k.refreshCount.Add(1)
	return true
}

// A call can read another node's change between the loss of the lock and its discovery, so an unchanged record proves nothing.
func TestRejoinRefreshesAnOpenFileThatWasLocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, kernel := memvolume.Format(t, 4), refreshCountingKernel{refreshCount: new(atomic.Int32)}
		fs := startNodeWithKernel(t, v, nil, kernel)
		created, inode := createFile(t, fs, "file")
		created.Close()
		_, err := openFile(t, fs, inode, vfs.OpenOptions{}).ReadPages(t.Context(), 0, make([]byte, 4096))
		require.NoError(t, err)
		kernel.refreshCount.Store(0)
		revokeAllLeases(t, v)
		time.Sleep(10 * time.Second)
		require.Positive(t, kernel.refreshCount.Load())
	})
}
