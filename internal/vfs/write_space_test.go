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

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestBufferedWriteOnAFullVolumeFailsAndMarksTheFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		writer, other := startNode(t, v, nil), startNode(t, v, nil)
		fillVolume(t, other).Close()
		output, _ := createFile(t, writer, "output")
		require.ErrorIs(t, output.Write(ctx, 0, []byte("result"), vfs.WriteOptions{}), syscall.ENOSPC)
		require.ErrorIs(t, output.Flush(ctx, 0), syscall.ENOSPC)
		require.ErrorIs(t, other.Rename(ctx, meta.RootInode, "output", meta.RootInode, "renamed", vfs.RenameReplace), vfs.ErrIncompleteFile)
	})
}

func TestRecallDoesNotEvictAWriteThatWaitsForSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		other := startNodeWithStalledFrees(t, v, 3*time.Minute)
		output, number := createFile(t, startNode(t, v, nil), "output")
		result := make(chan error, 1)
		go func() { result <- output.Write(ctx, 0, []byte("data"), vfs.WriteOptions{}) }()
		time.Sleep(time.Second)
		require.Empty(t, result)
		_, err := other.SetAttributes(ctx, number, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		require.NoError(t, <-result)
		require.NoError(t, output.Sync(ctx))
		requireContent(t, openFile(t, other, number, vfs.OpenOptions{}), 0, []byte("data"))
	})
}

func TestAcceptedWritesAreKeptWhenTheVolumeFills(t *testing.T) {
	t.Parallel()
	for _, recordBytes := range []int{5000, meta.ChunkSize + 1, 200_000} {
		for _, isShared := range []bool{false, true} {
			t.Run(fmt.Sprintf("recordBytes=%d,isShared=%t", recordBytes, isShared), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { requireAcceptedWritesKept(t, recordBytes, isShared) })
			})
		}
	}
}

// requireAcceptedWritesKept appends through four handles on two nodes until each has failed. With isShared, they use one file.
func requireAcceptedWritesKept(t *testing.T, recordBytes int, isShared bool) {
	v, ctx := memvolume.Format(t, 16), t.Context()
	nodes := []*vfs.FileSystem{startNode(t, v, nil), startNode(t, v, nil)}
	var handles []*vfs.Handle
	var number uint64
	for index := range 4 {
		var handle *vfs.Handle
		if isShared && index > 0 {
			handle = openFile(t, nodes[index%2], number, writable)
		} else {
			handle, number = createFile(t, nodes[index%2], fmt.Sprint(index))
		}
		handles = append(handles, handle)
	}
	acceptedBytes := map[uint64]uint64{}
	for isAnyAccepted := true; isAnyAccepted; {
		isAnyAccepted = false
		for _, handle := range handles {
			if err := handle.Write(ctx, 0, make([]byte, recordBytes), vfs.WriteOptions{IsAppend: true}); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				continue
			}
			number, _ := handle.Identify()
			acceptedBytes[number] += uint64(recordBytes)
			isAnyAccepted = true
		}
	}
	for _, handle := range handles {
		handle.Close()
	}
	require.NotEmpty(t, acceptedBytes)
	for number, expected := range acceptedBytes {
		attributes, err := nodes[0].GetAttributes(ctx, number)
		require.NoError(t, err)
		require.Equal(t, expected, attributes.Size)
	}
}

func TestOtherWritersDoNotTakeTheBlocksOfABufferedWrite(t *testing.T) {
	t.Parallel()
	for _, fillerIndex := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 8), t.Context()
			nodes := []*vfs.FileSystem{startNode(t, v, nil), startNode(t, v, nil)}
			output, number := createFile(t, nodes[0], "output")
			expected := testfs.GenerateBytes(1, meta.ChunkSize+100)
			require.NoError(t, output.Write(ctx, 0, expected, vfs.WriteOptions{}))
			fillVolume(t, nodes[fillerIndex]).Close()
			require.NoError(t, output.Flush(ctx, 0))
			requireContent(t, openFile(t, nodes[1], number, vfs.OpenOptions{}), 0, expected)
			output.Close()
			time.Sleep(10 * time.Second)
			require.Zero(t, v.CountKeys(meta.ClassAreaOwner), "areas that a reservation still keeps")
		})
	}
}

// appendingKernel answers a probe of its lock of a file once no call holds that.
type appendingKernel struct {
	cachelessKernel
	fs         *vfs.FileSystem
	unlocked   chan struct{}
	probeCount atomic.Int64
}

func (k *appendingKernel) ProbeInodeLock(ctx context.Context, _ uint32, inode uint64) {
	k.probeCount.Add(1)
	select {
	case <-k.unlocked:
		k.fs.GetKernelCopies().NoteInodeLockHolder(inode)
	case <-ctx.Done():
	}
}

func TestSlowAppendKeepsItsReservationAndIsProbedOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pieceCount = 8
		v, kernel, chunk := memvolume.Format(t, 16), &appendingKernel{unlocked: make(chan struct{})}, make([]byte, meta.ChunkSize)
		kernel.fs = startNodeWithKernel(t, v, nil, kernel)
		log, _ := createFile(t, kernel.fs, "log")
		options := vfs.WriteOptions{IsAppend: true, Call: vfs.AppendCall{ID: 1, Length: pieceCount * meta.ChunkSize}}
		for index := range uint64(pieceCount) {
			require.NoError(t, log.Write(t.Context(), index*meta.ChunkSize, chunk, options))
			if time.Sleep(time.Second); index == 0 {
				fillAllBlocks(t, kernel.fs, "filler")
			}
		}
		require.EqualValues(t, 1, kernel.probeCount.Load())
		close(kernel.unlocked)
		require.NoError(t, log.Sync(t.Context()))
	})
}

// No request tells the node that an unreadable page of the buffer has ended the call.
func TestAppendThatEndsEarlyLeavesItsSpaceToOtherWrites(t *testing.T) {
	t.Parallel()
	countAcceptedChunks := func(callBytes uint64) (chunkCount uint64) {
		synctest.Test(t, func(t *testing.T) {
			kernel := &appendingKernel{unlocked: make(chan struct{})}
			fs, chunk := startNodeWithKernel(t, memvolume.Format(t, 16), nil, kernel), make([]byte, meta.ChunkSize)
			kernel.fs = fs
			log, _ := createFile(t, fs, "log")
			options := vfs.WriteOptions{IsAppend: true, IsSynchronous: true, Call: vfs.AppendCall{ID: 1, Length: callBytes}}
			require.NoError(t, log.Write(t.Context(), 0, chunk, options))
			close(kernel.unlocked)
			output, _ := createFile(t, fs, "output")
			for output.Write(t.Context(), chunkCount*meta.ChunkSize, chunk, vfs.WriteOptions{IsSynchronous: true}) == nil {
				chunkCount++
			}
			time.Sleep(time.Minute)
		})
		return chunkCount
	}
	const reservedChunkCount = 16
	expected, actual := countAcceptedChunks(meta.ChunkSize), countAcceptedChunks(reservedChunkCount*meta.ChunkSize)
	require.Equal(t, expected, actual)
}
