package vfs_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// slotBytes makes slots share chunks, and the third one cross into the second extent block.
const slotBytes, firstSlotOffset = 5000, meta.ExtentBlockSize - 12_000

type slotWriter struct {
	fs            *vfs.FileSystem
	handle        *vfs.Handle
	isPartitioned atomic.Bool
	// isSlow delays each request to the store by 100 ms.
	isSlow atomic.Bool
}

// contendedFile has nodes that have overwritten and saved their slots concurrently, so that each offers its next write.
type contendedFile struct {
	t       *testing.T
	volume  *memvolume.Volume
	reader  *vfs.FileSystem
	inode   uint64
	writers []slotWriter
	// versionCount counts the commits of an inode.
	versionCount atomic.Int64
}

func newContendedFile(t *testing.T, nodeCount int) *contendedFile {
	f := &contendedFile{t: t, volume: memvolume.Format(t, 1024), writers: make([]slotWriter, nodeCount)}
	f.volume.Store.OnCommit = func(_ int64, changes []memstore.Change) {
		for _, change := range changes {
			if strings.HasPrefix(string(change.Key), kv.GetVolumePrefix("")+meta.ClassInode.Key()) {
				f.versionCount.Add(1)
			}
		}
	}
	f.reader = startNode(t, f.volume, nil)
	creator, inode := createFile(t, f.reader, "file")
	require.NoError(t, creator.Write(t.Context(), firstSlotOffset, make([]byte, nodeCount*slotBytes), synchronousWrite))
	defer creator.Close()
	f.inode = inode
	for index := range f.writers {
		w := &f.writers[index]
		w.fs = startNode(t, f.volume, func() memstore.Delivery {
			if w.isSlow.Load() {
				return memstore.Delivery{RequestDelay: 100 * time.Millisecond}
			}
			return memstore.Delivery{RequestDelay: time.Millisecond, DropsRequest: w.isPartitioned.Load()}
		})
		w.handle = openFile(t, w.fs, inode, writeOnly)
	}
	t.Cleanup(func() {
		for index := range f.writers {
			f.writers[index].isPartitioned.Store(false)
		}
		time.Sleep(time.Minute)
	})
	time.Sleep(5 * time.Second)
	for _, value := range []byte("abc") {
		require.NoError(t, creator.Write(t.Context(), 0, []byte{value}, vfs.WriteOptions{})) // Even the first writer then waits for a lock.
		require.NoError(t, creator.Write(t.Context(), 1, []byte{value}, vfs.WriteOptions{}))
		f.overwriteAll(value)
		require.NoError(t, creator.Sync(t.Context()))
	}
	return f
}

func (f *contendedFile) writeSlot(ctx context.Context, writer, slot int, value byte) error {
	return f.writers[writer].handle.Write(ctx, uint64(firstSlotOffset+slot*slotBytes), bytes.Repeat([]byte{value}, slotBytes), vfs.WriteOptions{})
}

func (f *contendedFile) overwriteAll(values ...byte) {
	var writers sync.WaitGroup
	for index := range f.writers {
		writers.Go(func() {
			for _, value := range values {
				assert.NoError(f.t, f.writeSlot(f.t.Context(), index, index, value))
				assert.NoError(f.t, f.writers[index].handle.Sync(f.t.Context()))
			}
		})
	}
	writers.Wait()
}

// readSlots returns the value of each slot, which must be uniform.
func (f *contendedFile) readSlots() string {
	input, err := f.reader.Open(f.t.Context(), f.inode, vfs.OpenOptions{})
	require.NoError(f.t, err)
	defer input.Close()
	var values []byte
	for slot := range f.writers {
		content := make([]byte, slotBytes)
		_, err := input.Read(f.t.Context(), uint64(firstSlotOffset+slot*slotBytes), content)
		require.NoError(f.t, err)
		require.Equal(f.t, slotBytes, bytes.Count(content, content[:1]), "slot %d", slot)
		values = append(values, content[0])
	}
	return string(values)
}

func (f *contendedFile) waitForOffers(expectedCount int) {
	require.Eventually(f.t, func() (isReached bool) {
		offerCount := 0
		for _, pair := range f.volume.Store.List(kv.GetVolumePrefix("") + meta.ClassLock.Key(f.inode, meta.LockWaiting)) {
			offerCount += min(len(pair.Value), 1)
		}
		return offerCount == expectedCount
	}, 10*time.Second, 100*time.Microsecond)
}

// startSlowHead has writer 0 write 'h' to its slot, and returns 100 ms before that reads the offers behind its own.
func (f *contendedFile) startSlowHead() (waitForEnd func()) {
	var head sync.WaitGroup
	f.writers[0].isSlow.Store(true)
	head.Go(func() {
		assert.NoError(f.t, f.writeSlot(f.t.Context(), 0, 0, 'h'))
		f.writers[0].isSlow.Store(false)
		assert.NoError(f.t, f.writers[0].handle.Sync(f.t.Context()))
	})
	f.waitForOffers(1)
	return head.Wait
}

func (f *contendedFile) rename() error {
	return f.reader.Rename(f.t.Context(), meta.RootInode, "file", meta.RootInode, "renamed", vfs.RenameReplace)
}

func TestSavedOverwritesOfManyNodesShareCommits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, values = 32, "defghijk"
		f := newContendedFile(t, nodeCount)
		before, err := f.reader.GetAttributes(t.Context(), f.inode)
		require.NoError(t, err)
		f.versionCount.Store(0)
		start := time.Now()
		f.overwriteAll([]byte(values)...)
		require.Less(t, f.versionCount.Load(), int64(nodeCount*len(values)/4), "the lock would take two versions for each write")
		require.Less(t, time.Since(start), 390*time.Millisecond, "no writer may depend on a poll")
		require.Equal(t, strings.Repeat("k", nodeCount), f.readSlots())
		after, err := f.reader.GetAttributes(t.Context(), f.inode)
		require.NoError(t, err)
		require.Greater(t, after.ModifyTime, before.ModifyTime)
		require.Zero(t, f.volume.CountKeys(meta.ClassAppender))
		time.Sleep(20 * time.Second)
		usage, err := f.reader.GetUsage(t.Context())
		require.NoError(t, err)
		require.Equal(t, before.Blocks, usage.UsedBlocks)
	})
}

func TestCombinedWriteLeavesItsHandleUnfinished(t *testing.T) {
	t.Parallel()
	for name, isSynced := range map[string]bool{"with fsync": true, "without fsync": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newContendedFile(t, 3)
				waitForHead := f.startSlowHead()
				require.NoError(t, f.writeSlot(t.Context(), 1, 1, 'x'))
				if isSynced {
					require.NoError(t, f.writers[1].handle.Sync(t.Context()))
				}
				f.writers[1].isPartitioned.Store(true)
				waitForHead()
				require.Equal(t, "hxc", f.readSlots())
				if isSynced {
					require.NoError(t, f.rename())
				} else {
					require.ErrorIs(t, f.rename(), vfs.ErrIncompleteFile)
				}
			})
		})
	}
}

// Only the appender key shows that the handle is unfinished, and the leave of the predecessor deletes that key.
func TestHandoverKeepsACombinedWriteUnfinished(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newContendedFile(t, 3)
		waitForHead := f.startSlowHead()
		require.NoError(t, f.writeSlot(t.Context(), 1, 1, 'x'))
		waitForHead()
		require.Equal(t, 1, f.volume.CountKeys(meta.ClassAppender))
		w := &f.writers[1]
		for _, step := range []func() error{w.fs.StopCaching, w.fs.DropPages, w.fs.PublishForHandover, w.fs.CheckSuspended} {
			require.NoError(t, step())
		}
		state := w.handle.Export()
		leave, err := w.fs.Retire(t.Context())
		require.NoError(t, err)
		member := f.volume.NewConfig(func() memstore.Delivery { return memstore.Delivery{DropsRequest: w.isPartitioned.Load()} }, nil)
		member.Predecessor = w.fs.GetIncarnation()
		successor, err := vfs.Start(t.Context(), vfs.Config{Membership: member, Volume: f.volume.Volume, Disk: f.volume.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		defer func() {
			w.isPartitioned.Store(false)
			time.Sleep(time.Minute)
			assert.NoError(t, successor.Close(context.Background()))
		}()
		successor.ImportHandle(state, false)
		refreshKernel, err := successor.AdoptHandles(t.Context())
		require.NoError(t, err)
		require.NoError(t, refreshKernel(t.Context()))
		require.NoError(t, leave(t.Context()))
		require.Equal(t, "hxc", f.readSlots())
		w.isPartitioned.Store(true)
		require.ErrorIs(t, f.rename(), vfs.ErrIncompleteFile)
	})
}

func TestInterruptedOfferTakesEffectOnlyIfItsWriteSucceeds(t *testing.T) {
	t.Parallel()
	var successCount, failureCount int
	for timeout := 20 * time.Millisecond; timeout < 600*time.Millisecond; timeout += 49 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			f := newContendedFile(t, 3)
			waitForHead := f.startSlowHead()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			time.AfterFunc(15*time.Millisecond, func() { f.writers[1].isSlow.Store(true) }) // The withdrawal can lose its race.
			err := f.writeSlot(ctx, 1, 1, 'x')
			require.NoError(t, f.writers[1].handle.Sync(t.Context()))
			if waitForHead(); err == nil {
				successCount++
				require.Equal(t, "hxc", f.readSlots(), "timeout %v", timeout)
			} else {
				failureCount++
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Equal(t, "hcc", f.readSlots(), "timeout %v", timeout)
			}
		})
	}
	require.Positive(t, successCount)
	require.Positive(t, failureCount)
}

func TestOfferOfADeadNodeOvertakesNoLaterWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newContendedFile(t, 3)
		waitForHead, failure := f.startSlowHead(), make(chan error, 1)
		go func() { failure <- f.writeSlot(t.Context(), 1, 1, 'x') }()
		f.waitForOffers(2)
		f.writers[1].isPartitioned.Store(true)
		require.NoError(t, f.writeSlot(t.Context(), 2, 1, 'y'))
		require.NoError(t, f.writers[2].handle.Sync(t.Context()))
		waitForHead()
		f.writers[1].isPartitioned.Store(false)
		t.Log("the write of the dead node has returned", <-failure)
		require.Equal(t, "hyc", f.readSlots())
	})
}

func TestOfferThatARevocationDeletesFailsItsWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newContendedFile(t, 3)
		waitForHead, failure := f.startSlowHead(), make(chan error, 1)
		go func() { failure <- f.writeSlot(t.Context(), 1, 1, 'x') }()
		f.waitForOffers(2)
		f.writers[1].isPartitioned.Store(true)
		// The incarnations are the reader's, and then those of the writers.
		f.volume.Store.RevokeLease(f.volume.Store.List(kv.GetVolumePrefix("") + meta.ClassAlive.Key())[2].Lease)
		waitForHead()
		f.waitForOffers(0)
		f.writers[1].isPartitioned.Store(false)
		require.ErrorIs(t, <-failure, kv.ErrFenced)
		require.Equal(t, "hcc", f.readSlots())
	})
}

func TestOfferBeyondATruncatedSizeExtendsTheFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newContendedFile(t, 3)
		_, err := f.reader.SetAttributes(t.Context(), f.inode, vfs.AttributeChange{Size: new(uint64(firstSlotOffset + slotBytes))})
		require.NoError(t, err)
		f.overwriteAll('d')
		require.Equal(t, "ddd", f.readSlots())
	})
}

func TestCombinedWriteIsNotOlderThanItsInput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, ctx := newContendedFile(t, 3), t.Context()
		ahead, err := vfs.Start(ctx, vfs.Config{
			Membership: f.volume.NewConfig(nil, nil), Volume: f.volume.Volume, Disk: f.volume.Disk, Kernel: cachelessKernel{},
			WallClock: func() time.Time { return time.Now().Add(2 * time.Second) },
		})
		require.NoError(t, err)
		defer func() { assert.NoError(t, ahead.Close(ctx)) }()
		creator, _ := createFile(t, ahead, "input")
		creator.Close()
		input, err := f.writers[1].fs.Lookup(ctx, meta.RootInode, "input")
		require.NoError(t, err)
		waitForHead := f.startSlowHead()
		require.NoError(t, f.writeSlot(ctx, 1, 1, 'x'))
		require.NoError(t, f.writers[1].handle.Sync(ctx))
		waitForHead()
		output, err := f.reader.GetAttributes(ctx, f.inode)
		require.NoError(t, err)
		require.GreaterOrEqual(t, output.ModifyTime, input.ModifyTime)
	})
}

func TestSyncFailsIfItCannotFinishACombinedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newContendedFile(t, 3)
		require.NoError(t, f.writeSlot(t.Context(), 1, 1, 'x'))
		f.writers[1].isPartitioned.Store(true)
		failure := make(chan error, 1)
		go func() { failure <- f.writers[1].handle.Sync(t.Context()) }()
		require.ErrorIs(t, f.rename(), vfs.ErrIncompleteFile)
		f.writers[1].isPartitioned.Store(false)
		require.ErrorIs(t, <-failure, kv.ErrFenced)
	})
}
