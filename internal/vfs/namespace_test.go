package vfs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestRemovalOfAReboundNameHasNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const root = meta.RootInode
		v, ctx := memvolume.Format(t, 256), t.Context()
		remover, other := startNode(t, v, nil), startNode(t, v, nil)
		inodes := map[string]uint64{}
		for _, name := range []string{"first", "second", "source"} {
			attributes, err := remover.Make(ctx, describeFile(name))
			require.NoError(t, err)
			inodes[name] = attributes.Inode
		}
		require.NoError(t, other.Rename(ctx, root, "first", root, "second", vfs.RenameExchange))

		require.ErrorIs(t, remover.RemoveExpecting(ctx, root, "first", false, inodes["first"]), vfs.ErrRebound)
		require.ErrorIs(t, remover.RenameExpecting(ctx, root, "source", root, "first", vfs.RenameReplace, inodes["first"]), vfs.ErrRebound)
		attributes, err := other.Lookup(ctx, root, "first")
		require.NoError(t, err)
		require.Equal(t, inodes["second"], attributes.Inode)
		require.NoError(t, remover.RemoveExpecting(ctx, root, "first", false, inodes["second"]))
	})
}
