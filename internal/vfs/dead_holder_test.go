package vfs_test

import (
	"strings"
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

// startPartitionableNode returns a node, and a function that cuts it off from the store until the test ends.
func startPartitionableNode(t *testing.T, v *memvolume.Volume) (fs *vfs.FileSystem, partition func()) {
	var isPartitioned atomic.Bool
	fs = startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPartitioned.Load()} })
	t.Cleanup(func() {
		isPartitioned.Store(false)
		time.Sleep(time.Minute)
	})
	return fs, func() { isPartitioned.Store(true) }
}

// createFilesUnderDeadChildrenLock has fs create the files "a" to "h", which a node then scans before it dies.
func createFilesUnderDeadChildrenLock(t *testing.T, v *memvolume.Volume, fs *vfs.FileSystem) {
	scanner, partition := startPartitionableNode(t, v)
	ctx, names := t.Context(), strings.Split("abcdefgh", "")
	for _, name := range names {
		_, err := fs.Make(ctx, describeFile(name))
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
	partition()
}

func TestReservationWaitsForAChildrenLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		remover := startNode(t, v, nil)
		createFilesUnderDeadChildrenLock(t, v, remover)

		name, policy := vfs.Name{Parent: meta.RootInode, Name: "a"}, &vfs.StallPolicy{Timeout: 50 * time.Millisecond}
		err := remover.Remove(vfs.WithStallPolicy(ctx, policy), name.Parent, name.Name, false)
		require.ErrorIs(t, err, vfs.ErrStalled)
		require.NoError(t, remover.Reserve(ctx, vfs.Scope{Source: name, Target: name}))
		require.NoError(t, remover.Remove(vfs.WithStallPolicy(ctx, policy), name.Parent, name.Name, false))
	})
}

func TestReservationOfALinkedFileNeedsNoChildrenLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		remover, name := startNode(t, v, nil), vfs.Name{Parent: meta.RootInode, Name: "link"}
		file, err := remover.Make(ctx, describeFile("linked"))
		require.NoError(t, err)
		_, err = remover.Link(ctx, file.Inode, name.Parent, name.Name)
		require.NoError(t, err)
		createFilesUnderDeadChildrenLock(t, v, remover)

		err = remover.Reserve(ctx, vfs.Scope{Source: name, Target: name})
		require.NoError(t, err)
		require.Equal(t, 2, v.CountKeys(meta.ClassMember), "the reservation waited for the fence")
	})
}

func TestRenameOverADeadNodesFileDoesNotBlockItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const root = meta.RootInode
		v, ctx := memvolume.Format(t, 4), t.Context()
		renamer, other := startNode(t, v, nil), startNode(t, v, nil)
		holder, partition := startPartitionableNode(t, v)
		source, err := renamer.Make(ctx, describeFile("source"))
		require.NoError(t, err)
		_, target := createFile(t, holder, "target")
		require.Less(t, source.Inode, target, "tickets are taken in order of inode number")
		partition()
		renamed := make(chan error, 1)
		go func() { renamed <- renamer.Rename(ctx, root, "source", root, "target", vfs.RenameReplace) }()
		time.Sleep(100 * time.Millisecond)

		_, err = other.SetAttributes(ctx, source.Inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		require.Equal(t, 3, v.CountKeys(meta.ClassMember), "the change of the source waited for the fence")
		require.NoError(t, <-renamed)
		moved, err := other.Lookup(ctx, root, "target")
		require.NoError(t, err)
		require.Equal(t, source.Inode, moved.Inode)
		require.EqualValues(t, 0o600, moved.Mode&0o777)
	})
}
