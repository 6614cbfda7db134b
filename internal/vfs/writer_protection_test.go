package vfs_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestRemoteTruncationKeepsTheEntryOfAnIdleWriter(t *testing.T) {
	t.Parallel()
	for name, truncate := range map[string]func(f *fencedWriter){
		"by path": func(f *fencedWriter) {
			_, err := f.renamer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{Size: new(uint64)})
			require.NoError(f.t, err)
		},
		"by an open": func(f *fencedWriter) {
			for range 2 { // The second one takes the lock in its only commit.
				openFile(f.t, f.renamer, f.inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true}).Close()
				time.Sleep(20 * time.Second)
			}
		},
	} {
		runWithFencedWriter(t, name, func(f *fencedWriter) {
			truncate(f)
			time.Sleep(time.Second)
			f.partition()
			require.ErrorIs(f.t, renameLog(f.t, f.renamer), vfs.ErrIncompleteFile)
		})
	}
}

func TestFailedAdoptionKeepsTheMarkOfAnOutput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		predecessor, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		output, _ := createFile(t, predecessor, "log")
		writeByte(t, output, false)
		require.NoError(t, output.FlushDuplicate(ctx, 0))
		state := output.Export()
		leave, err := predecessor.Retire(ctx)
		require.NoError(t, err)

		successor := startSuccessor(ctx, t, v, predecessor.GetIncarnation(), cachelessKernel{})
		output = successor.ImportHandle(state, false)
		v.Store.SetFull(true)
		_, err = successor.AdoptHandles(ctx)
		v.Store.SetFull(false)
		require.Error(t, err)
		require.NoError(t, leave(context.Background()))
		time.Sleep(time.Minute)

		_, err = successor.SetAttributes(ctx, state.Inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		output.Close()
		require.ErrorIs(t, successor.Rename(ctx, meta.RootInode, "log", meta.RootInode, "out", vfs.RenameReplace), vfs.ErrIncompleteFile)
	})
}
