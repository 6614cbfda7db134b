package vfs_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func planMillisecondDelay() memstore.Delivery {
	return memstore.Delivery{RequestDelay: time.Millisecond}
}

// makeNestedDirectories returns the inode of the deepest directory.
func makeNestedDirectories(t *testing.T, fs *vfs.FileSystem, name string, depth int) uint64 {
	parent := uint64(meta.RootInode)
	for range depth {
		attributes, err := fs.Make(t.Context(), vfs.NewInode{Parent: parent, Name: name, Mode: syscall.S_IFDIR})
		require.NoError(t, err)
		parent = attributes.Inode
	}
	return parent
}

func TestDirectoryMoveFinishesBesideUnrelatedMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		mover, other := startNode(t, v, planMillisecondDelay), startNode(t, v, planMillisecondDelay)
		destination := makeNestedDirectories(t, mover, "deep", 20)
		makeNestedDirectories(t, mover, "moved", 1)
		makeNestedDirectories(t, other, "unrelated", 1)
		parents := [2]uint64{meta.RootInode, makeNestedDirectories(t, other, "results", 1)}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		load.Go(func() {
			for index := 0; ctx.Err() == nil; index ^= 1 {
				assert.NoError(t, other.Rename(t.Context(), parents[index], "unrelated", parents[index^1], "unrelated", vfs.RenameReplace))
			}
		})
		require.NoError(t, mover.Rename(ctx, meta.RootInode, "moved", destination, "moved", vfs.RenameReplace))
	})
}

// The first attempt of each rename fails, because its node has not looked the name up.
func TestOppositeDirectoryMovesFormNoCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, names := memvolume.Format(t, 4), [2]string{"first", "second"}
		creator := startNode(t, v, planMillisecondDelay)
		leaves := [2]uint64{makeNestedDirectories(t, creator, names[0], 3), makeNestedDirectories(t, creator, names[1], 3)}
		nodes := [2]*vfs.FileSystem{startNode(t, v, planMillisecondDelay), startNode(t, v, planMillisecondDelay)}
		time.Sleep(time.Minute) // The creator releases its locks.
		var outcomes [2]error
		var renames sync.WaitGroup
		for index, fs := range nodes {
			renames.Go(func() {
				outcomes[index] = fs.Rename(t.Context(), meta.RootInode, names[index], leaves[index^1], "moved", vfs.RenameReplace)
			})
		}
		renames.Wait()
		require.ElementsMatch(t, []error{nil, syscall.EINVAL}, outcomes[:])
	})
}

func TestDirectoryMoveReadsNoRememberedAncestor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := startNode(t, memvolume.Format(t, 4), planMillisecondDelay)
		destination := makeNestedDirectories(t, fs, "deep", 20)
		makeNestedDirectories(t, fs, "moved", 1)
		start := time.Now()
		require.NoError(t, fs.Rename(t.Context(), meta.RootInode, "moved", destination, "moved", vfs.RenameReplace))
		require.Less(t, time.Since(start), 5*time.Millisecond)
	})
}

func TestDirectoryMoveWithAnOutdatedAncestorFormsNoCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		mover, other := startNode(t, v, planMillisecondDelay), startNode(t, v, planMillisecondDelay)
		destination, moved := makeNestedDirectories(t, mover, "ancestor", 3), makeNestedDirectories(t, mover, "moved", 1)
		require.NoError(t, other.Rename(t.Context(), meta.RootInode, "ancestor", moved, "ancestor", vfs.RenameReplace))
		require.ErrorIs(t, mover.Rename(t.Context(), meta.RootInode, "moved", destination, "moved", vfs.RenameReplace), syscall.EINVAL)
	})
}

func TestOnlyTheFirstRenameOfADirectoryCountsAsUnmoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		creator, other := startNode(t, v, nil), startNode(t, v, nil)
		rename := func(fs *vfs.FileSystem, oldName, newName string) (isUnmoved bool) {
			require.NoError(t, fs.RenameWithOptions(t.Context(), meta.RootInode, oldName, meta.RootInode, newName, vfs.RenameReplace, vfs.RemovalOptions{
				CheckMoves: func(_ context.Context, _, unmovedDirectories []uint64) error {
					isUnmoved = len(unmovedDirectories) > 0
					return nil
				},
			}))
			return isUnmoved
		}
		changeMode := func(inode uint64, mode uint32) {
			_, err := creator.SetAttributes(t.Context(), inode, vfs.AttributeChange{Mode: &mode})
			require.NoError(t, err)
		}
		inode := makeNestedDirectories(t, creator, "first", 1)
		changeMode(inode, 0o700)
		require.True(t, rename(creator, "first", "second"))
		changeMode(inode, 0o750)
		require.False(t, rename(creator, "second", "third"))

		inode = makeNestedDirectories(t, creator, "returned", 1)
		require.False(t, rename(other, "returned", "away") || rename(other, "away", "returned"))
		changeMode(inode, 0o700)
		require.False(t, rename(creator, "returned", "last"))
	})
}
