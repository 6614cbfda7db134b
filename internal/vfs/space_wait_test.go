package vfs_test

import (
	"bytes"
	"context"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// fillAllBlocks writes chunks until none fits, and returns the failed handle.
func fillAllBlocks(t *testing.T, fs *vfs.FileSystem, name string) (*vfs.Handle, uint64) {
	handle, number := createFile(t, fs, name)
	var err error
	for err == nil {
		err = handle.Write(t.Context(), 0, make([]byte, meta.ChunkSize), synchronousAppend)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	return handle, number
}

// The kernel reports a close asynchronously, so the pin of an unlinked file can outlive it.
func TestWriteWaitsForThePinOfAClosedFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		filler, _ := fillAllBlocks(t, fs, "filler")
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, v.CountKeys(meta.ClassPin))
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "filler", false))
		time.Sleep(3 * time.Second)
		time.AfterFunc(100*time.Millisecond, func() { filler.Close() })
		next, _ := createFile(t, fs, "next")
		require.NoError(t, next.Write(ctx, 0, make([]byte, areaBytes), synchronousWrite))
	})
}

// createPinnedOrphan fills the volume with an unlinked file that stays open.
func createPinnedOrphan(t *testing.T, v *memvolume.Volume, fs *vfs.FileSystem) *vfs.Handle {
	filler, _ := fillAllBlocks(t, fs, "filler")
	require.NoError(t, fs.Remove(t.Context(), meta.RootInode, "filler", false))
	time.Sleep(10 * time.Second)
	require.Equal(t, 1, v.CountKeys(meta.ClassPin))
	return filler
}

// expectENOSPCDuringSlowClose makes a write on writer that needs the blocks of an orphan, which closer takes 10 s to close.
func expectENOSPCDuringSlowClose(t *testing.T, v *memvolume.Volume, closer, writer *vfs.FileSystem) {
	filler := createPinnedOrphan(t, v, closer)
	filler.NoteRelease()
	closed := make(chan struct{})
	defer func() { <-closed }()
	time.AfterFunc(10*time.Second, func() {
		defer close(closed)
		filler.Close()
	})
	next, _ := createFile(t, writer, "next")
	err := next.Write(t.Context(), 0, make([]byte, areaBytes), synchronousWrite)
	if err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	knownbug.ExpectViolation(t, "E37", "no space left on device", err)
}

func TestWriteWaitsForASlowCloseOfAnOrphan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		fs := startNode(t, v, nil)
		expectENOSPCDuringSlowClose(t, v, fs, fs)
	})
}

func TestWriteWaitsForASlowCloseOnAnotherNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		expectENOSPCDuringSlowClose(t, v, startNode(t, v, nil), startNode(t, v, nil))
	})
}

// The unlock publishes the node's other files, so it needs the inode mutex that the waiting write holds.
func TestCloseOfALockedOrphanDoesNotDelayENOSPC(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		locked, _ := createFile(t, fs, "lock")
		require.NoError(t, locked.Lock(ctx, descriptionLock, false))
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "lock", false))
		time.Sleep(10 * time.Second)
		output, _ := createFile(t, fs, "output")
		closed, start := make(chan struct{}), time.Now()
		time.AfterFunc(250*time.Millisecond, func() {
			defer close(closed)
			locked.NoteRelease()
			locked.Close()
		})
		var err error
		for offset := uint64(0); err == nil; offset += meta.ChunkSize {
			err = output.Write(ctx, offset, make([]byte, meta.ChunkSize), vfs.WriteOptions{Owner: otherProcess})
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		<-closed
		require.Less(t, time.Since(start), 10*time.Second)
	})
}

func TestWriteWaitsForTheDelayedUnpinOfAnotherNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		var delay atomic.Int64
		fs := startNode(t, v, nil)
		filler := createPinnedOrphan(t, v, startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: time.Duration(delay.Load())} }))
		next, _ := createFile(t, fs, "next")
		delay.Store(int64(900 * time.Millisecond))
		time.AfterFunc(850*time.Millisecond, func() { delay.Store(0) })
		go filler.Close()
		require.NoError(t, next.Write(t.Context(), 0, make([]byte, areaBytes), synchronousWrite))
	})
}

func TestOpenOrphanDelaysENOSPCOnlyBriefly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		nodes := []*vfs.FileSystem{startNode(t, v, nil), startNode(t, v, nil)}
		createPinnedOrphan(t, v, nodes[0])
		for index, fs := range nodes {
			next, _ := createFile(t, fs, strconv.Itoa(index))
			start := time.Now()
			require.ErrorIs(t, next.Write(t.Context(), 0, make([]byte, areaBytes), synchronousWrite), syscall.ENOSPC)
			require.Less(t, time.Since(start), 2*time.Second)
		}
	})
}

func TestChmodThatWaitsForSpaceCanBeInterrupted(t *testing.T) {
	t.Parallel()
	requireInterruptibleSpaceWait(t, func(ctx context.Context, fs *vfs.FileSystem, number uint64, caller vfs.Caller) error {
		_, err := fs.SetAttributes(ctx, number, vfs.AttributeChange{Caller: caller, Mode: new(uint32(0o604))})
		return err
	})
}

func TestUnlinkThatWaitsForSpaceCanBeInterrupted(t *testing.T) {
	t.Parallel()
	requireInterruptibleSpaceWait(t, func(ctx context.Context, fs *vfs.FileSystem, _ uint64, _ vfs.Caller) error {
		return fs.Remove(ctx, meta.RootInode, "file", false)
	})
}

// requireInterruptibleSpaceWait calls changeFile for "file", whose buffered page cannot get a block for 20 s.
func requireInterruptibleSpaceWait(t *testing.T, changeFile func(context.Context, *vfs.FileSystem, uint64, vfs.Caller) error) {
	synctest.Test(t, func(t *testing.T) {
		v, caller := memvolume.Format(t, 16), vfs.Caller{PID: 7}
		fs := startNode(t, v, nil)
		reader, device := startCountingNode(t, v)
		device.setLatency(20 * time.Second)
		handle, attributes, err := fs.Create(t.Context(), describeFile("file"), vfs.OpenOptions{IsWritable: true, PID: caller.PID})
		require.NoError(t, err)
		require.NoError(t, handle.Write(t.Context(), 0, make([]byte, meta.ChunkSize), synchronousWrite))
		filler, fillerNumber := fillAllBlocks(t, fs, "filler")
		filler.Close()
		slowHandle := openFile(t, reader, fillerNumber, vfs.OpenOptions{})
		go func() {
			defer slowHandle.Close()
			_, _ = slowHandle.Read(t.Context(), 0, make([]byte, 1)) // It holds the horizon.
		}()
		synctest.Wait()
		require.NoError(t, fs.Remove(t.Context(), meta.RootInode, "filler", false))
		bufferUnreservedData(t, handle, []byte("x"))
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		start := time.Now()
		err = changeFile(ctx, fs, attributes.Inode, caller)
		require.Less(t, time.Since(start), time.Second)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, handle.Sync(t.Context()))
	})
}

func TestSharedLogIsCompactedInStepsThatFit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 64), t.Context()
		a, firstDevice := startCountingNode(t, v)
		b, secondDevice := startCountingNode(t, v)
		firstDevice.setLatency(time.Minute) // This delays the compaction.
		secondDevice.setLatency(time.Minute)
		other := startNode(t, v, nil)
		first, number := createFile(t, a, "log")
		appenders := []*vfs.Handle{first, openFile(t, b, number, writable)}
		for index := range 12 {
			require.NoError(t, appenders[index%2].Write(ctx, 0, make([]byte, meta.ChunkSize), synchronousAppend))
		}
		filler, fillerNumber := fillAllBlocks(t, other, "filler")
		filler.Close()
		attributes, err := other.GetAttributes(ctx, fillerNumber)
		require.NoError(t, err)
		_, err = other.SetAttributes(ctx, fillerNumber, vfs.AttributeChange{Size: new(attributes.Size - 4*meta.ChunkSize)})
		require.NoError(t, err)
		require.Greater(t, v.CountKeys(meta.ClassAppend), 6)
		synctest.Wait()
		firstDevice.setLatency(0)
		secondDevice.setLatency(0)
		time.Sleep(2 * time.Minute)
		require.Zero(t, v.CountKeys(meta.ClassAppend))
		require.NoError(t, openFile(t, other, number, writable).Write(ctx, 0, []byte("x"), synchronousWrite))
	})
}

// The merged usage omits the latest allocations, so it overstates the space for a compaction. The background
// compaction competes with the writes for the free blocks.
func TestSharedLogIsOverwrittenRightAfterAnotherAllocation(t *testing.T) {
	t.Parallel()
	const roundCount = 8
	for range roundCount {
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 8), t.Context()
			a, firstDevice := startCountingNode(t, v)
			b, secondDevice := startCountingNode(t, v)
			firstDevice.setLatency(time.Minute) // This delays the compaction.
			secondDevice.setLatency(time.Minute)
			spare, _ := createFile(t, a, "spare")
			require.NoError(t, spare.Write(ctx, 0, make([]byte, 5*meta.ChunkSize), synchronousWrite))
			spare.Close()
			first, number := createFile(t, a, "log")
			appenders := []*vfs.Handle{first, openFile(t, b, number, writable)}
			var err error
			for index := 0; err == nil; index++ {
				err = appenders[index%2].Write(ctx, 0, make([]byte, 30_001), synchronousAppend)
			}
			require.ErrorIs(t, err, syscall.ENOSPC)
			synctest.Wait()
			firstDevice.setLatency(0)
			secondDevice.setLatency(0)
			time.Sleep(2 * time.Minute)
			require.Greater(t, v.CountKeys(meta.ClassAppend), 20)
			require.NoError(t, a.Remove(ctx, meta.RootInode, "spare", false))
			time.Sleep(2 * time.Second)
			created, _ := createFile(t, a, "new")
			require.NoError(t, created.Write(ctx, 0, make([]byte, meta.ChunkSize), synchronousWrite))
			require.NoError(t, openFile(t, a, number, writable).Write(ctx, 0, []byte("x"), synchronousWrite))
		})
	}
}

func TestUnalignedHolePunchFreesSpaceOnAFullVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const offset, length = 100, 8 * meta.ChunkSize
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		handle, _ := createFile(t, fs, "punched")
		expected := bytes.Repeat([]byte("x"), 2*length)
		require.NoError(t, handle.Write(ctx, 0, expected, synchronousWrite))
		fillAllBlocks(t, fs, "filler")
		require.NoError(t, handle.Allocate(ctx, offset, length, holePunch))
		clear(expected[offset : offset+length])
		actual := make([]byte, len(expected))
		_, err := handle.Read(ctx, 0, actual)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		checkVolume(t, v)
	})
}

func TestHolePunchThatASnapshotKeepsFromFreeingSpaceChangesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const length = 8 * meta.ChunkSize
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		handle, _ := createFile(t, fs, "punched")
		expected := bytes.Repeat([]byte("x"), 2*length)
		require.NoError(t, handle.Write(ctx, 0, expected, synchronousWrite))
		createSnapshot(t, v)
		fillAllBlocks(t, fs, "filler")
		require.ErrorIs(t, handle.Allocate(ctx, 100, length, holePunch), syscall.ENOSPC)
		actual := make([]byte, len(expected))
		_, err := handle.Read(ctx, 0, actual)
		require.NoError(t, err)
		require.NoError(t, handle.Sync(ctx))
		require.True(t, bytes.Equal(expected, actual), "the failed call has changed the content")
		checkVolume(t, v)
	})
}

func TestHolePunchThatFailsAfterAPublicationHasUpdatedTheAttributes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lastChunkOffset = 100 * meta.ExtentBlockSize // One publication changes fewer extent blocks.
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		handle, number := createFile(t, fs, "punched")
		for offset := uint64(0); offset < lastChunkOffset; offset += meta.ExtentBlockSize {
			require.NoError(t, handle.Write(ctx, offset, []byte("x"), synchronousWrite))
		}
		require.NoError(t, handle.Write(ctx, lastChunkOffset, bytes.Repeat([]byte("x"), meta.ChunkSize), synchronousWrite))
		before, err := fs.SetAttributes(ctx, number, vfs.AttributeChange{Mode: new(uint32(syscall.S_ISUID | 0o755))})
		require.NoError(t, err)
		require.NotZero(t, before.Mode&syscall.S_ISUID)
		createSnapshot(t, v)
		fillAllBlocks(t, fs, "filler")

		options := holePunch
		options.ClearsPrivileges = true
		require.ErrorIs(t, handle.Allocate(ctx, 0, lastChunkOffset+100, options), syscall.ENOSPC)
		firstByte := []byte{1}
		_, err = openFile(t, fs, number, vfs.OpenOptions{}).Read(ctx, 0, firstByte)
		require.NoError(t, err)
		require.Equal(t, []byte{0}, firstByte)
		after, err := fs.GetAttributes(ctx, number)
		require.NoError(t, err)
		require.Greater(t, after.ModifyTime, before.ModifyTime)
		require.Greater(t, after.ChangeTime, before.ChangeTime)
		require.Zero(t, after.Mode&syscall.S_ISUID)
		checkVolume(t, v)
	})
}
