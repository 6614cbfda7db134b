package vfs_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// writebackKernel calls writeBack at its first invalidation.
type writebackKernel struct {
	cachelessKernel
	writeBack *atomic.Pointer[func()]
}

func (k writebackKernel) InvalidatePages(_, _, _ uint64) {
	if writeBack := k.writeBack.Swap(nil); writeBack != nil {
		(*writeBack)()
	}
}

// startNodeWithDirtyPage maps the first page of the file "log".
func startNodeWithDirtyPage(t *testing.T, isDiskFailing *atomic.Bool, writeBack func(*vfs.Handle)) *vfs.FileSystem {
	kernel := writebackKernel{writeBack: new(atomic.Pointer[func()])}
	fs := startNodeWithKernelAndFailingDisk(t, memvolume.Format(t, 8), kernel, isDiskFailing)
	mapped, _ := createFile(t, fs, "log")
	require.NoError(t, mapped.Write(t.Context(), 0, []byte("old"), vfs.WriteOptions{IsSynchronous: true}))
	_, err := mapped.ReadPages(t.Context(), 0, make([]byte, 4096))
	require.NoError(t, err)
	kernel.writeBack.Store(new(func() { writeBack(mapped) }))
	return fs
}

func TestRenameFailsIfTheWritebackOfItsStoresFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		fs := startNodeWithDirtyPage(t, &isFailing, func(mapped *vfs.Handle) {
			isFailing.Store(true)
			_ = mapped.WritePages(context.Background(), 0, []byte("new"))
		})
		require.ErrorIs(t, renameLog(t, fs), vfs.ErrIncompleteFile)
	})
}

func TestRenameLeavesASlowWritebackToItsReservation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isWrittenBack atomic.Bool
		fs := startNodeWithDirtyPage(t, new(atomic.Bool), func(mapped *vfs.Handle) {
			time.Sleep(time.Second)
			isWrittenBack.Store(mapped.WritePages(context.Background(), 0, []byte("new")) == nil)
		})
		ctx := vfs.WithStallPolicy(t.Context(), &vfs.StallPolicy{Timeout: 100 * time.Millisecond})
		require.ErrorIs(t, fs.Rename(ctx, meta.RootInode, "log", meta.RootInode, "published", vfs.RenameReplace), vfs.ErrStalled)
		require.NoError(t, fs.Reserve(t.Context(), vfs.Scope{Source: vfs.Name{Parent: meta.RootInode, Name: "log"}, Target: vfs.Name{Parent: meta.RootInode, Name: "published"}}))
		require.True(t, isWrittenBack.Load())
		require.NoError(t, renameLog(t, fs))
	})
}
