package vfs_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// A truncation by path has no handle, and can wait for the kernel's lock of the file during any number of stats.
func TestEveryStatUpdatesTheKernelSizeAfterAPrivilegeCheck(t *testing.T) {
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
			require.NoError(t, local.UpdateKernelCopy(ctx, &file, func() vfs.AttributeUse { return vfs.UseInStat }, func(uint32, func(uint64) bool) (bool, error) {
				updateCount++
				return true, nil
			}))
		}
		resizeAndStat(1)
		resizeAndStat(2)
		require.Zero(t, updateCount)
		for range 2 {
			require.NoError(t, local.NotePrivilegeCheck(inode, 1, func() error {
				updateCount++
				return nil
			}))
			require.Equal(t, 1, updateCount)
		}
		resizeAndStat(3)
		resizeAndStat(4)
		require.Equal(t, 3, updateCount)
	})
}

func TestFailedUpdateOfTheKernelSizeIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, errUpdate := memvolume.Format(t, 4), t.Context(), errors.New("the update has failed")
		local, remote := startNode(t, v, nil), startNode(t, v, nil)
		_, inode := createFile(t, remote, "file")
		openFile(t, local, inode, writable).StartInvalidatingCall(1)
		_, err := remote.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(1))})
		require.NoError(t, err)
		file, err := local.GetAttributes(ctx, inode)
		require.NoError(t, err)
		// The last update finds no path to the file.
		for _, updateErr := range []error{errUpdate, errUpdate, nil} {
			err := local.UpdateKernelCopy(ctx, &file, func() vfs.AttributeUse { return vfs.UseInStat }, func(uint32, func(uint64) bool) (bool, error) {
				return false, updateErr
			})
			require.ErrorIs(t, err, updateErr)
		}
		require.ErrorIs(t, local.NotePrivilegeCheck(inode, 2, func() error { return errUpdate }), errUpdate)
	})
}
