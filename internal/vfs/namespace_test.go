package vfs_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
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

		require.ErrorIs(t, remover.RemoveWithOptions(ctx, root, "first", false, vfs.RemovalOptions{Victim: inodes["first"]}), vfs.ErrRebound)
		require.ErrorIs(t, remover.RenameWithOptions(ctx, root, "source", root, "first", vfs.RenameReplace, vfs.RemovalOptions{Victim: inodes["first"]}), vfs.ErrRebound)
		attributes, err := other.Lookup(ctx, root, "first")
		require.NoError(t, err)
		require.Equal(t, inodes["second"], attributes.Inode)
		require.NoError(t, remover.RemoveWithOptions(ctx, root, "first", false, vfs.RemovalOptions{Victim: inodes["second"]}))
	})
}

func TestStalledRemovalContinuesFromAReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		var isPartitioned atomic.Bool
		holder := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPartitioned.Load()} })
		remover, rival := startNode(t, v, nil), startNode(t, v, nil)
		_, file := createFile(t, holder, "file")
		isPartitioned.Store(true)
		start, name := time.Now(), vfs.Name{Parent: meta.RootInode, Name: "file"}
		err := remover.RemoveWithOptions(ctx, name.Parent, name.Name, false, vfs.RemovalOptions{StallTimeout: 50 * time.Millisecond})
		require.ErrorIs(t, err, vfs.ErrStalled)
		require.Less(t, time.Since(start), 100*time.Millisecond)

		reservation, err := remover.Reserve(ctx, name, name)
		require.NoError(t, err)
		renamed := make(chan error)
		go func() { renamed <- rival.Rename(ctx, name.Parent, name.Name, name.Parent, "other", vfs.RenameReplace) }()
		time.Sleep(time.Second)
		require.NoError(t, remover.RemoveWithOptions(ctx, name.Parent, name.Name, false, vfs.RemovalOptions{Victim: file, Reservation: reservation}))
		require.Equal(t, syscall.ENOENT, <-renamed)
		isPartitioned.Store(false)
		time.Sleep(time.Minute)
		require.Zero(t, v.CountKeys(meta.ClassLock))
	})
}

func TestReservationWaitsForAChildrenLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		var isPartitioned atomic.Bool
		scanner := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPartitioned.Load()} })
		remover, names := startNode(t, v, nil), strings.Split("abcdefgh", "")
		for _, name := range names {
			_, err := remover.Make(ctx, describeFile(name))
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Second)
		_, err := scanner.GetAttributes(ctx, meta.RootInode)
		require.NoError(t, err)
		for _, name := range names {
			_, err := scanner.Lookup(ctx, meta.RootInode, name)
			require.NoError(t, err)
		}
		time.Sleep(100 * time.Millisecond)
		isPartitioned.Store(true)
		defer time.Sleep(time.Minute)
		defer isPartitioned.Store(false)

		name, options := vfs.Name{Parent: meta.RootInode, Name: "a"}, vfs.RemovalOptions{StallTimeout: 50 * time.Millisecond}
		require.ErrorIs(t, remover.RemoveWithOptions(ctx, name.Parent, name.Name, false, options), vfs.ErrStalled)
		options.Reservation, err = remover.Reserve(ctx, name, name)
		require.NoError(t, err)
		require.NoError(t, remover.RemoveWithOptions(ctx, name.Parent, name.Name, false, options))
	})
}
