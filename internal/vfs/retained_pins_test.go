package vfs_test

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// orphanFixture is a survivor, and a victim that has one saved file open.
type orphanFixture struct {
	t                        *testing.T
	volume                   *memvolume.Volume
	survivor, victim         *vfs.FileSystem
	handle                   *vfs.Handle
	content                  []byte
	isPartitioned, hasExited atomic.Bool
	isPartitionedAtTombstone atomic.Bool
}

// openOnVictim opens the file "open", which the survivor has written if isInput. It stays open for openTime.
func openOnVictim(t *testing.T, isInput bool, openTime time.Duration) *orphanFixture {
	f := &orphanFixture{t: t, volume: memvolume.Format(t, 8), content: bytes.Repeat([]byte("saved"), 1000)}
	f.survivor = startNode(t, f.volume, nil)
	config := f.volume.NewConfig(func() memstore.Delivery {
		if f.volume.CountKeys(meta.ClassTombstone) > 0 && f.isPartitionedAtTombstone.Swap(false) {
			f.isPartitioned.Store(true)
		}
		return memstore.Delivery{DropsRequest: f.isPartitioned.Load()}
	}, nil)
	config.Fence = &memdisk.Port{Disk: f.volume.Disk, HasExited: f.hasExited.Load}
	var err error
	f.victim, err = vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: f.volume.Volume, Disk: f.volume.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
	require.NoError(t, err)
	t.Cleanup(func() {
		f.isPartitioned.Store(false)
		_ = f.victim.Close(context.Background()) // A test may have closed it.
	})
	writer := f.victim
	if isInput {
		writer = f.survivor
	}
	handle, number := createFile(t, writer, "open")
	require.NoError(t, handle.Write(t.Context(), 0, f.content, vfs.WriteOptions{IsSynchronous: true}))
	if f.handle = handle; isInput {
		handle.Close()
		f.handle, err = f.victim.Open(t.Context(), number, vfs.OpenOptions{})
		require.NoError(t, err)
	}
	time.Sleep(openTime)
	require.Equal(t, openTime > 0, f.volume.CountKeys(meta.ClassPin) == 1)
	return f
}

func (f *orphanFixture) fenceVictim() {
	f.isPartitioned.Store(true)
	time.Sleep(20 * time.Second)
	require.Equal(f.t, 1, f.volume.CountKeys(meta.ClassMember))
}

func (f *orphanFixture) resumeVictim() {
	f.isPartitioned.Store(false)
	time.Sleep(20 * time.Second)
	require.Equal(f.t, 2, f.volume.CountKeys(meta.ClassMember))
	require.Zero(f.t, f.volume.CountKeys(meta.ClassRetention))
}

func (f *orphanFixture) removeName(fs *vfs.FileSystem) {
	require.NoError(f.t, fs.Remove(f.t.Context(), meta.RootInode, "open", false))
}

// overwriteFreeSpace fills the volume through the survivor, and then empties it again.
func (f *orphanFixture) overwriteFreeSpace() {
	handle, _ := createFile(f.t, f.survivor, "filler")
	block, start := bytes.Repeat([]byte{0xff}, meta.ChunkSize), time.Now()
	var err error
	for offset := uint64(0); err == nil; offset += meta.ChunkSize {
		err = handle.Write(f.t.Context(), offset, block, vfs.WriteOptions{IsSynchronous: true})
	}
	require.ErrorIs(f.t, err, syscall.ENOSPC)
	require.Less(f.t, time.Since(start), 30*time.Second, "the write has waited for space that is retained")
	handle.Close()
	require.NoError(f.t, f.survivor.Remove(f.t.Context(), meta.RootInode, "filler", false))
}

func (f *orphanFixture) requireContent() {
	buffer := make([]byte, len(f.content)+1)
	length, err := f.handle.Read(f.t.Context(), 0, buffer)
	require.NoError(f.t, err)
	require.Equal(f.t, f.content, buffer[:length])
}

func TestOpenOrphanSurvivesAFence(t *testing.T) {
	t.Parallel()
	for _, isInput := range []bool{false, true} {
		for _, openTime := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("isInput=%t,openTime=%s", isInput, openTime), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f := openOnVictim(t, isInput, openTime)
					if !isInput {
						f.removeName(f.victim)
					}
					if f.fenceVictim(); isInput {
						f.removeName(f.survivor)
					}
					time.Sleep(time.Minute)
					f.resumeVictim()
					f.requireContent()

					// The next incarnation has a pin, which also survives a full volume.
					f.fenceVictim()
					f.overwriteFreeSpace()
					f.resumeVictim()
					f.requireContent()
					f.handle.Close()
					requireOnlyFiles(t, f.volume, f.survivor, 0)
				})
			})
		}
	}
}

func TestOpenOrphanSurvivesATombstoneOfItsOwnNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := openOnVictim(t, false, 20*time.Second)
		f.removeName(f.victim)
		members, err := membership.ListMembers(t.Context(), f.volume.Client)
		require.NoError(t, err)
		f.isPartitionedAtTombstone.Store(true)
		f.volume.Store.RevokeLease(members[1].Lease)
		time.Sleep(membership.ValidityWindow) // No other node has recorded a fence yet.
		require.Equal(t, 1, f.volume.CountKeys(meta.ClassMember))
		require.Equal(t, 2, f.volume.CountKeys(meta.ClassRetention))
		f.fenceVictim()
		f.overwriteFreeSpace()
		f.resumeVictim()
		f.requireContent()
	})
}

func TestUnpinnedOrphanOfAFencedNodeSurvivesTimeAndAFullVolume(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	for _, isInput := range []bool{false, true} {
		t.Run(fmt.Sprintf("isInput=%t", isInput), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := openOnVictim(t, isInput, 0)
				if !isInput {
					f.removeName(f.victim)
				}
				if f.fenceVictim(); isInput {
					f.removeName(f.survivor)
				}
				f.overwriteFreeSpace()
				time.Sleep(61 * time.Minute)
				f.resumeVictim()
				f.requireContent()
				f.handle.Close()
				requireOnlyFiles(t, f.volume, f.survivor, 0)
			})
		})
	}
}

func TestFilesCreatedAfterAFenceAreReclaimedBesideRetainedOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := openOnVictim(t, true, 0)
		f.fenceVictim()
		f.removeName(f.survivor)
		for _, size := range []int{1, 2 * meta.ChunksPerExtentBlock * meta.ChunkSize} { // A logged and a keyed orphan.
			handle, number := createFile(t, f.survivor, "later")
			require.NoError(t, handle.Write(t.Context(), uint64(size), []byte{1}, vfs.WriteOptions{IsSynchronous: true}))
			handle.Close()
			require.NoError(t, f.survivor.Remove(t.Context(), meta.RootInode, "later", false))
			time.Sleep(10 * time.Second)
			pair, err := f.volume.Client.ReadKey(t.Context(), meta.ClassInode.Key(number))
			require.NoError(t, err)
			require.False(t, pair.Exists())
		}
		require.Equal(t, 1, f.volume.CountKeys(meta.ClassPin))
		f.hasExited.Store(true)
		requireOnlyFiles(t, f.volume, f.survivor, 0)
		require.Zero(t, f.volume.CountKeys(meta.ClassPin))
	})
}

func TestOwnerChangeDoesNotWaitForARetainedPin(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := openOnVictim(t, true, 20*time.Second)
		f.fenceVictim()
		attributes, err := f.survivor.Lookup(t.Context(), meta.RootInode, "open")
		require.NoError(t, err)
		start := time.Now()
		_, err = f.survivor.SetAttributes(t.Context(), attributes.Inode, vfs.AttributeChange{UID: new(uint32(1))})
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Second)
		require.Equal(t, 1, f.volume.CountKeys(meta.ClassPin))
	})
}

func TestExitOfAFencedProcessReleasesItsOrphans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := openOnVictim(t, false, 20*time.Second)
		f.removeName(f.victim)
		f.fenceVictim()
		require.Equal(t, 1, f.volume.CountKeys(meta.ClassPin))
		f.hasExited.Store(true)
		requireOnlyFiles(t, f.volume, f.survivor, 0)
		require.Zero(t, f.volume.CountKeys(meta.ClassRetention))
	})
}
