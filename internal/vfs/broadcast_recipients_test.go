package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/readers"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// broadcastCounter is a kernel that counts the broadcasts of both kinds.
type broadcastCounter struct {
	cachelessKernel
	count atomic.Int64
}

func (k *broadcastCounter) FollowRename(context.Context, uint64) error {
	k.count.Add(1)
	return nil
}

func (k *broadcastCounter) MayHaveOldOwner(context.Context, uint64) (bool, error) {
	k.count.Add(1)
	return false, nil
}

// recipientFixture is a new directory of sender, a node that may get it, and one that has no part.
type recipientFixture struct {
	t                             *testing.T
	volume                        *memvolume.Volume
	sender, holder                *vfs.FileSystem
	holderKernel, bystanderKernel broadcastCounter
	dropsNextReply                atomic.Bool
	name                          string
	inode                         uint64
	changeCount                   uint32
}

func runWithRecipientFixture(t *testing.T, name string, test func(f *recipientFixture)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			f := &recipientFixture{t: t, volume: memvolume.Format(t, 16)}
			startNodeWithKernel(t, f.volume, nil, &f.bystanderKernel)
			f.sender = startNode(t, f.volume, func() memstore.Delivery {
				return memstore.Delivery{RequestDelay: time.Millisecond, DropsReply: f.dropsNextReply.Swap(false)}
			})
			f.holder = startNodeWithKernel(t, f.volume, nil, &f.holderKernel)
			f.makeDirectory(f.sender, "directory")
			test(f)
			time.Sleep(2 * time.Second)
			require.Zero(t, f.volume.CountKeys(meta.ClassRecall))
		})
	})
}

func (f *recipientFixture) makeDirectory(fs *vfs.FileSystem, name string) {
	attributes, err := fs.Make(f.t.Context(), vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFDIR | 0o755})
	require.NoError(f.t, err)
	f.name, f.inode = name, attributes.Inode
}

func (f *recipientFixture) lookUpDirectory(fs *vfs.FileSystem) {
	_, err := fs.Lookup(f.t.Context(), meta.RootInode, f.name)
	require.NoError(f.t, err)
}

func (f *recipientFixture) listRoot() {
	listing := f.holder.OpenListing(meta.RootInode)
	defer listing.Close()
	require.NoError(f.t, listing.Read(f.t.Context(), 0, func(vfs.DirectoryEntry) bool { return true }))
}

func (f *recipientFixture) changeGroup() {
	f.changeCount++
	_, err := f.sender.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{GID: &f.changeCount})
	require.NoError(f.t, err)
}

func (f *recipientFixture) renameDirectory() {
	require.NoError(f.t, f.sender.Rename(f.t.Context(), meta.RootInode, f.name, meta.RootInode, f.name+"+", vfs.RenameReplace))
	require.NoError(f.t, f.sender.WaitForRenameBroadcast(f.inode))
	f.name += "+"
}

// requireRecipients makes one change of each kind. No broadcast may follow its return.
func (f *recipientFixture) requireRecipients(includesHolder, includesBystander bool) {
	for _, change := range []func(){f.changeGroup, f.renameDirectory} {
		change()
		require.Equal(f.t, []bool{includesHolder, includesBystander}, []bool{f.holderKernel.count.Swap(0) > 0, f.bystanderKernel.count.Swap(0) > 0})
		time.Sleep(time.Second)
		require.Zero(f.t, f.holderKernel.count.Load()+f.bystanderKernel.count.Load())
	}
}

func TestBroadcastOmitsNodesThatCannotHaveTheInode(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(f *recipientFixture){
		"new":                 func(*recipientFixture) {},
		"after a few minutes": func(*recipientFixture) { time.Sleep(3 * time.Minute) },
		"listed parent":       (*recipientFixture).listRoot,
		"polled new name": func(f *recipientFixture) {
			_, err := f.holder.Lookup(f.t.Context(), meta.RootInode, f.name+"+")
			require.ErrorIs(f.t, err, syscall.ENOENT)
		},
		"lookup of a sibling": func(f *recipientFixture) { f.lookUpDirectory(f.holder); f.makeDirectory(f.sender, "sibling") },
		"created after a change of leader": func(f *recipientFixture) {
			f.volume.Store.ForgetReadLeases()
			f.makeDirectory(f.sender, "later")
		},
	} {
		runWithRecipientFixture(t, name, func(f *recipientFixture) {
			prepare(f)
			f.requireRecipients(false, false)
		})
	}
}

func TestBroadcastReachesOnlyTheNodeThatCanHaveTheInode(t *testing.T) {
	t.Parallel()
	lockChildren := func(f *recipientFixture) {
		makeScannedFiles(f.t, f.sender)
		f.makeDirectory(f.sender, getScannedName(8)+"-directory")
		time.Sleep(20 * time.Second)
		scanFiles(f.t, f.holder, 6)
		time.Sleep(100 * time.Millisecond)
	}
	for name, prepare := range map[string]func(f *recipientFixture){
		"lookup":     func(f *recipientFixture) { f.lookUpDirectory(f.holder) },
		"old lookup": func(f *recipientFixture) { f.lookUpDirectory(f.holder); time.Sleep(3 * time.Minute) },
		"creator":    func(f *recipientFixture) { f.makeDirectory(f.holder, "other"); f.lookUpDirectory(f.sender) },
		"read ahead": lockChildren,
		"listing under the children lock": func(f *recipientFixture) {
			lockChildren(f)
			f.makeDirectory(f.sender, "!first")
			f.listRoot()
		},
		// Such a write, which a background task can make, lets the node answer a lookup without a read.
		"write of the entry": func(f *recipientFixture) {
			_, err := f.holder.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{Mode: new(uint32(0o700))})
			require.NoError(f.t, err)
		},
		"lookup after a change": func(f *recipientFixture) {
			f.requireRecipients(false, false)
			f.lookUpDirectory(f.holder)
		},
	} {
		runWithRecipientFixture(t, name, func(f *recipientFixture) {
			prepare(f)
			f.requireRecipients(true, false)
		})
	}
	runWithRecipientFixture(t, "hard link", func(f *recipientFixture) {
		file, err := f.sender.Make(f.t.Context(), describeFile("file"))
		require.NoError(f.t, err)
		_, err = f.sender.Link(f.t.Context(), file.Inode, meta.RootInode, "link")
		require.NoError(f.t, err)
		f.name, f.inode = "link", file.Inode
		f.lookUpDirectory(f.holder)
		f.changeGroup()
		require.Equal(f.t, []int64{1, 0}, []int64{f.holderKernel.count.Load(), f.bystanderKernel.count.Load()})
	})
}

func TestBroadcastReachesAllNodesIfTheReadersAreUnknown(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(f *recipientFixture){
		"change of leader": func(f *recipientFixture) { f.volume.Store.ForgetReadLeases() },
		"client without a member": func(f *recipientFixture) {
			_, err := f.volume.Client.Read(f.t.Context(), kv.List(meta.ClassEntry.Key()))
			require.NoError(f.t, err)
		},
		"many readers": func(f *recipientFixture) {
			for range readers.MaxReaders + 1 {
				f.lookUpDirectory(startNode(f.t, f.volume, nil))
			}
		},
	} {
		runWithRecipientFixture(t, name, func(f *recipientFixture) {
			prepare(f)
			f.requireRecipients(true, true)
		})
	}
	runWithRecipientFixture(t, "lost reply", func(f *recipientFixture) {
		f.dropsNextReply.Store(true)
		f.changeGroup()
		require.Equal(f.t, []int64{1, 1}, []int64{f.holderKernel.count.Load(), f.bystanderKernel.count.Load()})
	})
}

func TestBroadcastReachesTheLaterIncarnationOfAReader(t *testing.T) {
	t.Parallel()
	runWithRecipientFixture(t, "rejoin", func(f *recipientFixture) {
		f.lookUpDirectory(f.holder)
		previous := f.holder.GetIncarnation()
		for _, pair := range f.volume.Store.List(kv.GetVolumePrefix("") + meta.ClassAlive.Key(previous)) {
			f.volume.Store.RevokeLease(pair.Lease)
		}
		time.Sleep(20 * time.Second)
		require.NotEqual(f.t, previous, f.holder.GetIncarnation())
		f.requireRecipients(true, false)
	})
	for _, leaveDelay := range []time.Duration{0, time.Second} {
		runWithRecipientFixture(t, fmt.Sprint("reload with a leave after ", leaveDelay), func(f *recipientFixture) {
			ctx, v := f.t.Context(), f.volume
			predecessor, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
			require.NoError(f.t, err)
			f.lookUpDirectory(predecessor)
			leave, err := predecessor.Retire(ctx)
			require.NoError(f.t, err)
			refreshKernel, err := startSuccessor(ctx, f.t, v, predecessor.GetIncarnation(), &f.holderKernel).AdoptHandles(ctx)
			require.NoError(f.t, err)
			require.NoError(f.t, refreshKernel(ctx))
			left := make(chan error)
			time.AfterFunc(leaveDelay, func() { left <- leave(ctx) })
			f.requireRecipients(true, false)
			require.NoError(f.t, <-left)
		})
	}
}

func TestOwnKeyOfACompleteRenameDelaysNoCall(t *testing.T) {
	t.Parallel()
	isPending := func(f *recipientFixture, fs *vfs.FileSystem) bool {
		isPending, err := fs.HasPendingRenameBroadcast(f.t.Context(), []uint64{f.inode}, false)
		require.NoError(f.t, err)
		return isPending
	}
	runWithRecipientFixture(t, "no other reader", func(f *recipientFixture) {
		f.renameDirectory()
		time.Sleep(5 * time.Millisecond)
		require.True(f.t, isPending(f, f.holder), "the deletion of the key has not waited for the next commit")
		require.False(f.t, isPending(f, f.sender))
	})
	runWithRecipientFixture(t, "another reader", func(f *recipientFixture) {
		f.lookUpDirectory(f.holder)
		require.NoError(f.t, f.sender.Rename(f.t.Context(), meta.RootInode, f.name, meta.RootInode, "renamed", vfs.RenameReplace))
		require.True(f.t, isPending(f, f.sender))
		require.NoError(f.t, f.sender.WaitForRenameBroadcast(f.inode))
		time.Sleep(5 * time.Millisecond)
		require.False(f.t, isPending(f, f.holder))
	})
}

func TestAcknowledgementsOfManyBroadcastsShareTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, latency = 512, 10 * time.Millisecond
		v := memvolume.Format(t, 4)
		sender := startNode(t, v, nil)
		startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: latency} })
		var inodes []uint64
		for index := range fileCount {
			file, err := sender.Make(t.Context(), describeFile(fmt.Sprint(index)))
			require.NoError(t, err)
			inodes = append(inodes, file.Inode)
		}
		time.Sleep(5 * time.Second)
		_, err := v.Client.Read(t.Context(), kv.List(meta.ClassEntry.Key())) // The readers become unknown.
		require.NoError(t, err)
		start := time.Now()
		var changes errgroup.Group
		for _, inode := range inodes {
			changes.Go(func() error {
				_, err := sender.SetAttributes(t.Context(), inode, vfs.AttributeChange{GID: new(uint32(1))})
				return err
			})
		}
		require.NoError(t, changes.Wait())
		require.Less(t, time.Since(start), 12*latency)
	})
}
