package vfs_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/testfs"
)

// damagingFence makes each failed disk write final, like a publication that meets a corrupt record. A member then loses its buffer.
type damagingFence struct{ fence.Method }

type damagingWriter struct{ fence.Writer }

func (f damagingFence) Attach(ctx context.Context, incarnation uint64) (fence.Writer, error) {
	writer, err := f.Method.Attach(ctx, incarnation)
	return damagingWriter{writer}, err
}

func (w damagingWriter) Write(offset int64, segments [][]byte) error {
	if err := w.Writer.Write(offset, segments); err != nil {
		return errors.Join(err, chunkio.ErrChecksum)
	}
	return nil
}

// outageDuration outlasts several attempts of a publication, but not the deadline of a recall.
const outageDuration = 25 * time.Second

// outage makes one resource of a node's publications unavailable.
type outage struct {
	volume        *memvolume.Volume
	isDiskFailing atomic.Bool
	// isDataUnreadable fails only the reads of data blocks, as a failed stripe can.
	isDataUnreadable atomic.Bool
	isStoreOutage    bool
	// local has the outage, and remote has its own disk access.
	local, remote *vfs.FileSystem
}

// failingReader fails the reads of a volume's disk during an outage.
type failingReader struct{ outage *outage }

func (r failingReader) ReadAt(buffer []byte, offset int64) error {
	if r.outage.isDiskFailing.Load() || (r.outage.isDataUnreadable.Load() && offset >= meta.FirstDataBlock*disk.BlockSize) {
		return memdisk.ErrInjected
	}
	return r.outage.volume.Disk.ReadAt(buffer, offset)
}

func newOutage(t *testing.T, isStoreOutage bool) *outage {
	o := &outage{volume: memvolume.Format(t, 32), isStoreOutage: isStoreOutage}
	config := o.volume.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Fails: o.isDiskFailing.Load()} })
	local, err := vfs.Start(t.Context(), vfs.Config{Membership: config, Volume: o.volume.Volume, Disk: failingReader{o}, Kernel: cachelessKernel{}, WallClock: time.Now})
	require.NoError(t, err)
	o.local, o.remote = local, startNode(t, o.volume, nil)
	t.Cleanup(func() {
		o.setActive(false)
		assert.NoError(t, local.Close(context.Background()))
	})
	return o
}

func (o *outage) setActive(isActive bool) {
	if o.isStoreOutage {
		o.volume.Store.SetFull(isActive)
	} else {
		o.isDiskFailing.Store(isActive)
	}
}

// requireWait requires that call succeeds, but only after an outage of duration.
func (o *outage) requireWait(t *testing.T, duration time.Duration, call func() error) {
	start := time.Now()
	o.setActive(true)
	time.AfterFunc(duration, func() { o.setActive(false) })
	require.NoError(t, call())
	require.GreaterOrEqual(t, time.Since(start), duration)
	require.Zero(t, o.local.CountLostBuffers())
}

// retainWrite returns a file "log" with the content "saved", and with " and retained" in a buffer that cannot be published.
func (o *outage) retainWrite(t *testing.T) (*vfs.Handle, uint64) {
	handle, number := createFile(t, o.local, "log")
	require.NoError(t, handle.Write(t.Context(), 0, []byte("saved"), synchronousWrite))
	require.NoError(t, handle.Write(t.Context(), 5, []byte(" and retained"), vfs.WriteOptions{}))
	o.setActive(true)
	time.Sleep(2 * chunkio.RetryTimeout)
	require.True(t, o.local.HasRetainedWrites())
	return handle, number
}

func runWithEachOutage(t *testing.T, test func(*testing.T, *outage)) {
	for name, isStoreOutage := range map[string]bool{"disk errors": false, "full store": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, newOutage(t, isStoreOutage)) })
		})
	}
}

func TestCloseWaitsForARetainedBuffer(t *testing.T) {
	t.Parallel()
	runWithEachOutage(t, func(t *testing.T, o *outage) {
		ctx, expected := t.Context(), testfs.GenerateBytes(1, 40*meta.ChunkSize+100)
		handle, number := createFile(t, o.local, "log")
		require.NoError(t, handle.Write(ctx, 0, expected[:2*meta.ChunkSize], synchronousWrite))
		require.NoError(t, handle.Allocate(ctx, 0, uint64(len(expected)), vfs.AllocateOptions{}))
		require.NoError(t, handle.Write(ctx, 100, expected[100:], vfs.WriteOptions{}))
		o.requireWait(t, outageDuration, func() error {
			return errors.Join(handle.Write(ctx, 50, expected[50:60], vfs.WriteOptions{}), handle.Flush(ctx, 0))
		})
		requireContent(t, openFile(t, o.remote, number, vfs.OpenOptions{}), 0, expected)
		require.NoError(t, renameLog(t, o.remote))
		checkVolume(t, o.volume)
	})
}

func TestSharedAppendsAreRetainedInOrder(t *testing.T) {
	t.Parallel()
	runWithEachOutage(t, func(t *testing.T, o *outage) {
		ctx := t.Context()
		handle, number := bufferSharedAppend(t, o.volume, o.remote, o.local)
		o.requireWait(t, outageDuration, func() error {
			time.Sleep(2 * chunkio.RetryTimeout)
			require.True(t, o.local.HasRetainedWrites())
			return errors.Join(handle.Write(ctx, 0, []byte("!"), vfs.WriteOptions{IsAppend: true}), handle.Flush(ctx, 0))
		})
		require.Equal(t, "savedbuffered!", readFileContent(t, o.remote, number))
		require.NoError(t, renameLog(t, o.remote))
		checkVolume(t, o.volume)
	})
}

func TestSizeIncludesRetainedAppends(t *testing.T) {
	t.Parallel()
	runWithEachOutage(t, func(t *testing.T, o *outage) {
		_, number := bufferSharedAppend(t, o.volume, o.remote, o.local)
		o.setActive(true)
		attributes, err := o.local.GetAttributes(t.Context(), number)
		require.NoError(t, err)
		require.True(t, o.local.HasRetainedWrites())
		require.EqualValues(t, len("savedbuffered"), attributes.Size)
	})
}

func TestRetainedBufferIsPublishedAfterAnInterruptedClose(t *testing.T) {
	t.Parallel()
	runWithEachOutage(t, func(t *testing.T, o *outage) {
		handle, number := o.retainWrite(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, handle.Flush(ctx, 0), context.DeadlineExceeded)
		handle.Close()
		o.setActive(false)
		time.Sleep(2 * time.Second)
		require.Equal(t, "saved and retained", readFileContent(t, o.remote, number))
	})
}

func TestChangeOfAFileWithRetainedWritesFailsWithoutEffect(t *testing.T) {
	t.Parallel()
	runWithEachOutage(t, func(t *testing.T, o *outage) {
		handle, number := o.retainWrite(t)
		require.Error(t, renameLog(t, o.local))
		for _, change := range []vfs.AttributeChange{{Size: new(uint64(7))}, {Mode: new(uint32(0o400))}} {
			_, err := o.local.SetAttributes(t.Context(), number, change)
			require.Error(t, err)
		}
		o.setActive(false)
		require.NoError(t, handle.Flush(t.Context(), 0))
		require.Equal(t, "saved and retained", readFileContent(t, o.remote, number))
		require.NotEqualValues(t, 0o400, readRecord(t, o.volume, number).Mode&0o777)
		require.NoError(t, renameLog(t, o.remote))
	})
}

func TestRecallWaitsForARetainedBuffer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, false)
		_, number := o.retainWrite(t)
		o.requireWait(t, outageDuration, func() error { return renameLog(t, o.remote) })
		require.Equal(t, "saved and retained", readFileContent(t, o.remote, number))
	})
}

func TestExpiredRecallOfARetainedBufferEndsTheIncarnation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, false)
		handle, _ := o.retainWrite(t)
		require.ErrorIs(t, renameLog(t, o.remote), vfs.ErrIncompleteFile)
		o.setActive(false)
		require.ErrorIs(t, handle.Flush(t.Context(), 0), kv.ErrFenced)
	})
}

func TestUnlinkEndsTheWaitForARetainedBuffer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, false)
		handle, _ := o.retainWrite(t)
		flushed := make(chan error, 1)
		go func() { flushed <- handle.Flush(t.Context(), 0) }()
		require.NoError(t, o.local.Remove(t.Context(), meta.RootInode, "log", false))
		require.ErrorIs(t, <-flushed, memdisk.ErrInjected)
		handle.Close()
		time.Sleep(2 * chunkio.RetryTimeout)
		require.False(t, o.local.HasRetainedWrites())
		o.setActive(false)
		checkVolume(t, o.volume)
	})
}

func TestOpenFileKeepsItsRetainedBufferAfterAnUnlink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, false)
		handle, number := o.retainWrite(t)
		reader := openFile(t, o.remote, number, vfs.OpenOptions{})
		require.NoError(t, o.local.Remove(t.Context(), meta.RootInode, "log", false))
		o.setActive(false)
		require.NoError(t, handle.Sync(t.Context()))
		requireContent(t, reader, 0, []byte("saved and retained"))
		require.Zero(t, readRecord(t, o.volume, number).Links)
		checkVolume(t, o.volume)
	})
}

func TestTruncationToZeroReplacesRetainedWrites(t *testing.T) {
	t.Parallel()
	for name, isShared := range map[string]bool{"buffer": false, "shared appends": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				o, ctx := newOutage(t, false), t.Context()
				retain := o.retainWrite
				if isShared {
					retain = func(t *testing.T) (*vfs.Handle, uint64) { return bufferSharedAppend(t, o.volume, o.remote, o.local) }
				}
				handle, number := retain(t)
				o.setActive(true)
				flushed := make(chan error, 1)
				go func() { flushed <- handle.Flush(ctx, 0) }()
				_, err := o.local.SetAttributes(ctx, number, vfs.AttributeChange{Size: new(uint64)})
				require.NoError(t, errors.Join(err, <-flushed))
				o.setActive(false)
				require.NoError(t, handle.Write(ctx, 0, []byte("new"), synchronousAppend))
				require.Equal(t, "new", readFileContent(t, o.remote, number))
				require.NoError(t, renameLog(t, o.remote))
				checkVolume(t, o.volume)
			})
		})
	}
}

func TestTruncationThatAFullStoreRefusesKeepsTheRetainedBuffer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, true)
		handle, number := o.retainWrite(t)
		_, err := o.local.SetAttributes(t.Context(), number, vfs.AttributeChange{Size: new(uint64)})
		require.ErrorIs(t, err, kv.ErrStoreFull)
		o.setActive(false)
		require.NoError(t, handle.Flush(t.Context(), 0))
		require.Equal(t, "saved and retained", readFileContent(t, o.remote, number))
	})
}

func TestNextHolderLearnsOfAFailedPublication(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o, ctx := newOutage(t, false), t.Context()
		locked, lockInode := createFile(t, o.local, "lock")
		log, logInode := createFile(t, o.local, "log")
		require.NoError(t, locked.Lock(ctx, processLock, false))
		require.NoError(t, log.Write(ctx, 0, []byte("1"), vfs.WriteOptions{Owner: holderProcess}))
		o.requireWait(t, 4*outageDuration, func() error {
			go func() { assert.NoError(t, locked.Unlock(processLock)) }()
			return openFile(t, o.remote, lockInode, writable).Lock(ctx, processLock, true)
		})
		require.Equal(t, "1", readFileContent(t, o.remote, logInode))
	})
}

func TestReadAndAppendOutlastBriefDiskErrors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o, ctx := newOutage(t, false), t.Context()
		creator, number := createFile(t, o.remote, "log")
		require.NoError(t, errors.Join(creator.Write(ctx, 0, []byte("header"), vfs.WriteOptions{}), creator.Flush(ctx, 0)))
		handle := openFile(t, o.local, number, writable)
		o.requireWait(t, 5*time.Second, func() error {
			_, err := handle.Read(ctx, 0, make([]byte, 1))
			return err
		})
		o.requireWait(t, 5*time.Second, func() error {
			return errors.Join(handle.Write(ctx, 6, []byte("1"), vfs.WriteOptions{}), handle.Write(ctx, 7, []byte("2"), vfs.WriteOptions{}))
		})
		require.NoError(t, handle.Flush(ctx, 0))
		require.Equal(t, "header12", readFileContent(t, o.remote, number))
	})
}

// patchUnderLock buffers a write to each of two stored chunks of a file, under its advisory lock.
func (o *outage) patchUnderLock(t *testing.T) (holder *vfs.Handle, number uint64) {
	creator, number := createFile(t, o.remote, "log")
	require.NoError(t, creator.Write(t.Context(), 0, make([]byte, meta.ChunkSize+5), vfs.WriteOptions{}))
	require.NoError(t, creator.Flush(t.Context(), 0))
	holder = openFile(t, o.local, number, writable)
	require.NoError(t, holder.Lock(t.Context(), processLock, false))
	for _, offset := range []uint64{1, meta.ChunkSize + 10} {
		require.NoError(t, holder.Write(t.Context(), offset, []byte("1"), vfs.WriteOptions{Owner: holderProcess}))
	}
	return holder, number
}

func readByteAt(t *testing.T, handle *vfs.Handle, offset uint64) (string, error) {
	content := make([]byte, 1)
	length, err := handle.Read(t.Context(), offset, content)
	return string(content[:length]), err
}

func TestWriteToAnUnreadableChunkIsRetained(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := newOutage(t, false)
		holder, number := o.patchUnderLock(t)
		o.isDataUnreadable.Store(true)
		time.AfterFunc(outageDuration, func() { o.isDataUnreadable.Store(false) })
		require.NoError(t, holder.Unlock(processLock))
		require.False(t, o.isDataUnreadable.Load())
		require.Equal(t, "\x001", readFileContent(t, o.remote, number)[:2])
	})
}

func TestNextHolderReadsNoOldDataAfterAWriteToADamagedChunk(t *testing.T) {
	t.Parallel()
	offsets := []uint64{1, meta.ChunkSize + 10}
	for damagedIndex := range offsets {
		synctest.Test(t, func(t *testing.T) {
			o := newOutage(t, false)
			holder, number := o.patchUnderLock(t)
			block := readRecord(t, o.volume, number).FirstExtentBlock[damagedIndex].Runs[0].Block
			require.NoError(t, o.volume.Disk.WriteAt(testfs.GenerateBytes(1, disk.BlockSize), int64(block*disk.BlockSize)))
			require.ErrorIs(t, holder.Unlock(processLock), chunkio.ErrChecksum)

			next := openFile(t, o.remote, number, writable)
			require.NoError(t, next.Lock(t.Context(), processLock, false))
			_, err := readByteAt(t, next, offsets[damagedIndex])
			require.ErrorIs(t, err, chunkio.ErrChecksum)
			intact, err := readByteAt(t, next, offsets[1-damagedIndex])
			require.NoError(t, err)
			require.Equal(t, "1", intact)
			require.ErrorIs(t, renameLog(t, o.remote), vfs.ErrIncompleteFile)
		})
	}
}
