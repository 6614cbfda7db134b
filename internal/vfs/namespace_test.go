package vfs_test

import (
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
		remover, competingNode := startNode(t, v, nil), startNode(t, v, nil)
		_, file := createFile(t, holder, "file")
		isPartitioned.Store(true)
		defer isPartitioned.Store(false) // The cleanup after a failure needs the store.
		start, name := time.Now(), vfs.Name{Parent: meta.RootInode, Name: "file"}
		err := remover.Remove(vfs.WithStallPolicy(ctx, &vfs.StallPolicy{Timeout: 50 * time.Millisecond}), name.Parent, name.Name, false)
		require.ErrorIs(t, err, vfs.ErrStalled)
		require.Less(t, time.Since(start), 100*time.Millisecond)

		err = remover.Reserve(ctx, vfs.Scope{Source: name, Target: name})
		require.NoError(t, err)
		renamed := make(chan error)
		go func() {
			renamed <- competingNode.Rename(ctx, name.Parent, name.Name, name.Parent, "other", vfs.RenameReplace)
		}()
		time.Sleep(10 * time.Millisecond)
		require.NoError(t, remover.RemoveWithOptions(ctx, name.Parent, name.Name, false, vfs.RemovalOptions{Victim: file}))
		require.Equal(t, syscall.ENOENT, <-renamed)
		isPartitioned.Store(false)
		time.Sleep(time.Minute)
		require.Zero(t, v.CountKeys(meta.ClassLock))
	})
}

// The kernel may never repeat the change, so a reservation must not block other nodes.
func TestUnusedReservationDoesNotBlockACompetingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, name := memvolume.Format(t, 4), t.Context(), vfs.Name{Parent: meta.RootInode, Name: "file"}
		holder, partition := startPartitionableNode(t, v)
		remover, competingNode := startNode(t, v, nil), startNode(t, v, nil)
		file, err := competingNode.Make(ctx, describeFile(name.Name))
		require.NoError(t, err)
		require.NoError(t, openFile(t, holder, file.Inode, writable).Write(ctx, 0, []byte("data"), vfs.WriteOptions{}))
		partition()
		require.NoError(t, remover.Reserve(ctx, vfs.Scope{Source: name, Target: name}))

		start := time.Now()
		require.NoError(t, competingNode.Remove(ctx, name.Parent, name.Name, false))
		require.Less(t, time.Since(start), time.Second)
		require.Equal(t, syscall.ENOENT, remover.RemoveWithOptions(ctx, name.Parent, name.Name, false, vfs.RemovalOptions{Victim: file.Inode}))
	})
}

// The name never leads to a file of another user, so EPERM would combine the results of two reads.
func TestErrnoHoldsAtOneInstant(t *testing.T) {
	const root, user, requestDelay = meta.RootInode, 1001, 10 * time.Millisecond
	outcomes := map[error]bool{}
	for requestIndex := range 8 {
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 4), t.Context()
			remover := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: requestDelay} })
			other, request := startNode(t, v, nil), describeFile("file")
			request.Caller.UID = user
			file, err := other.Make(ctx, request)
			require.NoError(t, err)
			_, err = remover.SetAttributes(ctx, root, vfs.AttributeChange{Mode: new(uint32(0o1777))})
			require.NoError(t, err)

			outcome := make(chan error)
			go func() {
				outcome <- remover.RemoveWithOptions(ctx, root, "file", false, vfs.RemovalOptions{UID: user, IsPrivileged: func(_, _ uint32) bool { return false }})
			}()
			time.Sleep(time.Duration(requestIndex)*requestDelay + requestDelay/2)
			if other.Rename(ctx, root, "file", root, "moved", vfs.RenameReplace) == nil {
				_, err = other.SetAttributes(ctx, file.Inode, vfs.AttributeChange{UID: new(uint32(user + 1))})
				require.NoError(t, err)
			}
			outcomes[<-outcome] = true
		})
	}
	require.Equal(t, map[error]bool{nil: true, syscall.ENOENT: true}, outcomes)
}
