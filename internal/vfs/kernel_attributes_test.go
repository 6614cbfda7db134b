package vfs_test

import (
	"cmp"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// A truncation by path has no handle, and can start at any time.
func TestEachStatAfterARemoteResizeUpdatesTheKernelSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		local, remote := startNode(t, v, nil), startNode(t, v, nil)
		_, inode := createFile(t, remote, "file")
		updateCount := 0
		resizeAndStat := func(size uint64) {
			_, err := remote.SetAttributes(ctx, inode, vfs.AttributeChange{Size: &size})
			require.NoError(t, err)
			file, err := local.GetAttributes(ctx, inode)
			require.NoError(t, err)
			require.NoError(t, local.GetKernelCopies().UpdateKernelCopy(ctx, &file, func() kernelcopy.AttributeUse { return kernelcopy.UseInStat }, func(kernelcopy.KernelUpdate) (bool, error) {
				updateCount++
				return true, nil
			}))
		}
		_, err := local.GetAttributes(ctx, inode)
		require.NoError(t, err)
		for index, size := range []uint64{1, 2, 2, 1} {
			resizeAndStat(size)
			require.Equal(t, []int{1, 2, 2, 3}[index], updateCount)
		}
	})
}

func TestFailedUpdateOfTheKernelSizeIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, errUpdate := memvolume.Format(t, 4), t.Context(), errors.New("the update has failed")
		local, remote := startNode(t, v, nil), startNode(t, v, nil)
		_, inode := createFile(t, remote, "file")
		openFile(t, local, inode, writable).GetKernelCopy().StartInvalidatingCall(1)
		_, err := remote.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(1))})
		require.NoError(t, err)
		file, err := local.GetAttributes(ctx, inode)
		require.NoError(t, err)
		// The last update finds no path to the file.
		for _, updateErr := range []error{errUpdate, errUpdate, nil} {
			err := local.GetKernelCopies().UpdateKernelCopy(ctx, &file, func() kernelcopy.AttributeUse { return kernelcopy.UseInStat }, func(kernelcopy.KernelUpdate) (bool, error) {
				return false, updateErr
			})
			require.ErrorIs(t, err, cmp.Or[error](updateErr, syscall.ESTALE))
		}
	})
}
