package vfs_test

import (
	"fmt"
	"sync"
	"sync/atomic"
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

// distantNode has measured its round trip to the store, and has created the file "existing".
type distantNode struct {
	*vfs.FileSystem
	t      *testing.T
	volume *memvolume.Volume
}

func runWithRoundTrips(t *testing.T, test func(t *testing.T, node distantNode, roundTrip time.Duration)) {
	for _, roundTrip := range []time.Duration{200 * time.Microsecond, 4 * time.Millisecond, 15 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := distantNode{t: t, volume: memvolume.Format(t, 4)}
				node.FileSystem = startNode(t, node.volume, func() memstore.Delivery {
					return memstore.Delivery{RequestDelay: roundTrip / 2, ReplyDelay: roundTrip / 2}
				})
				for index := range 20 {
					node.makeFile(fmt.Sprint("warm-up", index))
					require.NoError(t, node.lookUpName(fmt.Sprint("warm-up", index)))
				}
				node.makeFile("existing")
				test(t, node, roundTrip)
			})
		})
	}
}

func (n distantNode) makeFile(name string) {
	_, err := n.Make(n.t.Context(), describeFile(name))
	require.NoError(n.t, err)
}

func (n distantNode) lookUpName(name string) error {
	_, err := n.Lookup(n.t.Context(), meta.RootInode, name)
	return err
}

func (n distantNode) prefetchName(thread uint32, name string, use vfs.NameUse) {
	n.NotePathCall(meta.RootInode, thread)
	n.PrefetchNames(n.t.Context(), meta.RootInode, thread, vfs.NameHint{Name: name, Use: use})
}

func TestQueuedCallsReadNothingUnderTheDirectoryLock(t *testing.T) {
	const threadCount, callsPerThread = 32, 12
	uses := []vfs.NameUse{vfs.NameRemove, vfs.NameCreate, vfs.NameRemove}
	runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
		creator := distantNode{startNode(t, node.volume, nil), t, node.volume}
		for index := range threadCount * callsPerThread {
			if uses[index%len(uses)] == vfs.NameRemove {
				creator.makeFile(fmt.Sprint(index))
			}
		}
		node.prefetchName(threadCount, "the hint of a failed call", vfs.NameRemove)
		var threads sync.WaitGroup
		var missCount atomic.Int32
		directoryLock := make(chan struct{}, 1)
		for thread := range threadCount {
			threads.Go(func() {
				for index := thread; index < threadCount*callsPerThread; index += threadCount {
					name, use := fmt.Sprint(index), uses[index%len(uses)]
					node.prefetchName(uint32(thread), name, use)
					directoryLock <- struct{}{}
					start := time.Now()
					err := node.lookUpName(name)
					node.prefetchName(uint32(thread), name, use) // The kernel checks permissions again.
					var commitTime time.Duration
					if assert.Equal(t, use == vfs.NameRemove, err == nil, err); err == nil {
						assert.NoError(t, node.Remove(t.Context(), meta.RootInode, name, false))
						commitTime = roundTrip
					}
					if time.Since(start) > commitTime {
						missCount.Add(1)
					}
					<-directoryLock
				}
			})
		}
		threads.Wait()
		t.Logf("%d of %d calls held the lock for longer than their commit", missCount.Load(), threadCount*callsPerThread)
		require.Less(t, int(missCount.Load()), threadCount*callsPerThread/20)
	})
}

func TestPrefetchedNameHidesNoChange(t *testing.T) {
	runWithRoundTrips(t, func(t *testing.T, node distantNode, _ time.Duration) {
		for _, writer := range []distantNode{node, {startNode(t, node.volume, nil), t, node.volume}} {
			time.Sleep(time.Second)
			node.prefetchName(1, "file", vfs.NameCreate)
			writer.makeFile("file")
			require.NoError(t, node.lookUpName("file"))
			time.Sleep(time.Second)
			node.prefetchName(1, "file", vfs.NameRead)
			require.NoError(t, writer.Remove(t.Context(), meta.RootInode, "file", false))
			require.Equal(t, syscall.ENOENT, node.lookUpName("file"))
		}
	})
}

func TestOnlyOverlappingThreadsMakeADirectoryContended(t *testing.T) {
	runWithRoundTrips(t, func(t *testing.T, node distantNode, _ time.Duration) {
		isContended := func(thread uint32) bool {
			_, result := node.NotePathCall(meta.RootInode, thread)
			return result
		}
		require.False(t, isContended(1))
		require.False(t, isContended(1))
		time.Sleep(100 * time.Millisecond)
		require.False(t, isContended(2))
		require.True(t, isContended(1))
	})
}

func TestLookupAfterTheFirstCloseNeedsNoRead(t *testing.T) {
	runWithRoundTrips(t, func(t *testing.T, node distantNode, _ time.Duration) {
		other := startNode(t, node.volume, nil)
		handle, _ := createFile(t, node.FileSystem, "file")
		require.NoError(t, handle.Write(t.Context(), 0, []byte("data"), vfs.WriteOptions{}))
		require.NoError(t, handle.Flush(t.Context(), 0))
		handle.Close()
		start := time.Now()
		attributes, err := node.Lookup(t.Context(), meta.RootInode, "file")
		require.NoError(t, err)
		require.EqualValues(t, 4, attributes.Size)
		require.Zero(t, time.Since(start))
		require.NoError(t, other.Remove(t.Context(), meta.RootInode, "file", false))
		require.Equal(t, syscall.ENOENT, node.lookUpName("file"))
	})
}

func TestShortOpenWritesNoSubscription(t *testing.T) {
	runWithRoundTrips(t, func(t *testing.T, node distantNode, roundTrip time.Duration) {
		attributes, err := node.Lookup(t.Context(), meta.RootInode, "existing")
		require.NoError(t, err)
		time.Sleep(30 * time.Millisecond) // The caller waits for a CPU.
		handle, err := node.Open(t.Context(), attributes.Inode, vfs.OpenOptions{})
		require.NoError(t, err)
		defer handle.Close()
		time.Sleep(20*time.Millisecond + roundTrip/2)
		require.Zero(t, node.volume.CountKeys(meta.ClassSubscription))
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, 1, node.volume.CountKeys(meta.ClassSubscription))
	})
}
