package vfs_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

func openFile(t *testing.T, fs *vfs.FileSystem, inode uint64, options vfs.OpenOptions) *vfs.Handle {
	handle, err := fs.Open(t.Context(), inode, options)
	require.NoError(t, err)
	return handle
}

func requireContent(t *testing.T, handle *vfs.Handle, offset int, expected []byte) {
	actual := make([]byte, len(expected))
	byteCount, err := handle.Read(t.Context(), uint64(offset), actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual[:byteCount], "offset %d", offset)
}

func TestScatteredOverwritesAreVisibleBeforeAndAfterPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 200*meta.ChunkSize + 1234
		v, ctx, random := memvolume.Format(t, 256), t.Context(), rand.New(rand.NewPCG(1, 2))
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		output, inode := createFile(t, writer, "table")
		expected := slices.Concat(model.GetData(0, size/2), model.GetData(1, size/2))
		require.NoError(t, output.Write(ctx, 0, expected, vfs.WriteOptions{IsSynchronous: true}))
		for range 3 {
			for step := range uint64(250) {
				data := model.GetData(step+1, 1+random.Uint64N(1<<random.IntN(18)))
				offset := random.IntN(size - len(data))
				require.NoError(t, output.Write(ctx, uint64(offset), data, vfs.WriteOptions{}))
				if copy(expected[offset:], data); step%10 == 0 {
					start := random.IntN(size - meta.ChunkSize)
					requireContent(t, output, start, expected[start:start+meta.ChunkSize])
				}
			}
			require.NoError(t, output.Sync(ctx))
			requireContent(t, openFile(t, reader, inode, vfs.OpenOptions{}), 0, expected)
		}
	})
}

// The simulated clock stands still, so the age of the buffer publishes nothing.
func TestLongWriteIsPublishedWithin256MiB(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.FormatWithAreaBlocks(t, 16, meta.CountBlocks(32<<20)), t.Context()
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		output, inode := createFile(t, writer, "stream")
		data, start := model.GetData(0, 1<<20), time.Now()
		for index := range uint64(256) {
			require.NoError(t, output.Write(ctx, index<<20, data, vfs.WriteOptions{}))
		}
		attributes, err := reader.GetAttributes(ctx, inode)
		require.NoError(t, err)
		require.NotZero(t, attributes.Size)
		require.Less(t, time.Since(start), time.Second)
	})
}

type countingDisk struct {
	chunkio.Disk
	byteCount atomic.Int64
	latency   atomic.Int64
}

func (d *countingDisk) setLatency(latency time.Duration) { d.latency.Store(int64(latency)) }

func (d *countingDisk) ReadAt(buffer []byte, offset int64) error {
	d.byteCount.Add(int64(len(buffer)))
	if latency := time.Duration(d.latency.Load()); latency > 0 {
		time.Sleep(latency)
	}
	return d.Disk.ReadAt(buffer, offset)
}

// startCountingNode starts a node with a cache of 8 MiB.
func startCountingNode(t *testing.T, v *memvolume.Volume) (*vfs.FileSystem, *countingDisk) {
	device := &countingDisk{Disk: v.Disk}
	fs, err := vfs.Start(t.Context(), vfs.Config{
		Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: device, Kernel: cachelessKernel{}, WallClock: time.Now, MemoryLimit: 32 << 20,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
	return fs, device
}

func TestSmallSynchronousWritesDoNotReadTheirChunkBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 32)
		writer, device := startCountingNode(t, v)
		output, inode := createFile(t, writer, "journal")
		expected := model.GetData(1, 100_000)
		for record := range slices.Chunk(expected, 5000) {
			require.NoError(t, output.Write(t.Context(), 0, record, vfs.WriteOptions{IsAppend: true, IsSynchronous: true}))
		}
		requireContent(t, output, 0, expected)
		require.Zero(t, device.byteCount.Load())
		requireContent(t, openFile(t, startNode(t, v, nil), inode, vfs.OpenOptions{}), 0, expected)
	})
}

func TestRequestBufferIsNotReusedWhileItHoldsDirtyChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callSize = 600_000
		v := memvolume.Format(t, 32)
		output, inode := createFile(t, startNode(t, v, nil), "stream")
		expected := model.GetData(1, 5*callSize)
		for data := range slices.Chunk(expected, callSize) {
			request := chunkio.GetBuffer(chunkio.MessageBytes)
			require.NoError(t, output.Write(t.Context(), 0, append(request[80:80], data...), vfs.WriteOptions{IsAppend: true}))
			chunkio.PutBuffer(request)
		}
		require.NoError(t, output.Sync(t.Context()))
		requireContent(t, openFile(t, startNode(t, v, nil), inode, vfs.OpenOptions{}), 0, expected)
	})
}

func TestReadIsSentFromTheCacheOnlyIfItHasNoHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, _ := createFile(t, startNode(t, memvolume.Format(t, 32), nil), "sparse")
		expected := make([]byte, 6*meta.ChunkSize)
		for _, extent := range [][2]uint64{{0, 2 * meta.ChunkSize}, {3 * meta.ChunkSize, 100}, {4 * meta.ChunkSize, 2 * meta.ChunkSize}} {
			data := model.GetData(extent[0], extent[1])
			copy(expected[extent[0]:], data)
			require.NoError(t, file.Write(t.Context(), extent[0], data, vfs.WriteOptions{IsSynchronous: true}))
		}
		for index, expectsSend := range []bool{true, false, false, false, true} {
			offset, actual, isSent := index*meta.ChunkSize+50, make([]byte, meta.ChunkSize), false
			_, err := file.ReadOrSend(t.Context(), uint64(offset), actual, func(parts [][]byte) bool {
				actual, isSent = slices.Concat(parts...), true
				return true
			})
			require.NoError(t, err)
			require.Equal(t, expectsSend, isSent, "chunk %d", index)
			require.Equal(t, expected[offset:][:meta.ChunkSize], actual, "chunk %d", index)
		}
	})
}

func TestConcurrentStreamsDoNotEvictEachOthersReadahead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, size, callSize = 12, 3 << 20, 128 << 10
		v, ctx := memvolume.Format(t, 256), t.Context()
		writer := startNode(t, v, nil)
		reader, device := startCountingNode(t, v)
		expected := model.GetData(1, size)
		var inputs []*vfs.Handle
		for index := range streamCount {
			output, inode := createFile(t, writer, string(rune('a'+index)))
			require.NoError(t, output.Write(ctx, 0, expected, vfs.WriteOptions{}))
			require.NoError(t, output.Flush(ctx, 0))
			inputs = append(inputs, openFile(t, reader, inode, vfs.OpenOptions{}))
		}
		for offset := 0; offset < size; offset += callSize {
			for _, input := range inputs {
				requireContent(t, input, offset, expected[offset:offset+callSize])
			}
		}
		require.Less(t, device.byteCount.Load(), int64(streamCount*size*5/4))
	})
}

// The first call loads two segments, so the third is the first that can wait for readahead.
func TestReadaheadGrowsOnlyForAReaderThatWaitsForTheDisk(t *testing.T) {
	const size, callSize, callCount, diskLatency = 7 << 20, 1 << 20, 3, 10 * time.Millisecond
	for callInterval, expectedReadahead := range map[time.Duration]int{2 * diskLatency: 1 << 20, diskLatency / 10: 2 << 20} {
		synctest.Test(t, func(t *testing.T) {
			v, expected := memvolume.Format(t, 64), model.GetData(1, size)
			output, inode := createFile(t, startNode(t, v, nil), "file")
			require.NoError(t, output.Write(t.Context(), 0, expected, vfs.WriteOptions{}))
			require.NoError(t, output.Flush(t.Context(), 0))
			reader, device := startCountingNode(t, v)
			device.setLatency(diskLatency)
			input := openFile(t, reader, inode, vfs.OpenOptions{})
			for offset := 0; offset < callCount*callSize; offset += callSize {
				requireContent(t, input, offset, expected[offset:offset+callSize])
				time.Sleep(callInterval)
			}
			require.EqualValues(t, callCount*callSize+expectedReadahead, device.byteCount.Load(), "call interval %v", callInterval)
		})
	}
}

func TestSharedLogCanBeShrunkAndEmptiedOnAFullVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const compactedSize = meta.ExtentBlockSize + 2*meta.ChunkSize - 1000
		v, ctx := memvolume.Format(t, 32), t.Context()
		first, second := startNode(t, v, nil), startNode(t, v, nil)
		firstLog, inode := createFile(t, first, "log")
		secondLog := openFile(t, second, inode, writable)
		appendOptions := vfs.WriteOptions{IsAppend: true, IsSynchronous: true}
		require.NoError(t, firstLog.Write(ctx, 0, model.GetData(1, compactedSize), appendOptions))
		filler, _ := createFile(t, second, "filler")
		var err error
		for err == nil {
			err = secondLog.Write(ctx, 0, []byte("record"), appendOptions)
			_ = filler.Write(ctx, 0, make([]byte, meta.ChunkSize), appendOptions)
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		_, err = first.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(2 * compactedSize))})
		require.ErrorIs(t, err, syscall.ENOSPC, "the log has appends that cannot be compacted")
		size := uint64(compactedSize + 1)
		_, err = first.SetAttributes(ctx, inode, vfs.AttributeChange{Size: &size})
		require.NoError(t, err)
		shrunk, err := second.GetAttributes(ctx, inode)
		require.NoError(t, err)
		require.Equal(t, size, shrunk.Size)
		tail := make([]byte, 100)
		byteCount, err := openFile(t, second, inode, vfs.OpenOptions{}).Read(ctx, compactedSize-10, tail)
		require.NoError(t, err)
		require.Equal(t, append(model.GetData(1, compactedSize)[compactedSize-10:], 'r'), tail[:byteCount])

		before, err := first.GetUsage(ctx)
		require.NoError(t, err)
		_, err = first.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64)})
		require.NoError(t, err)
		attributes, err := second.GetAttributes(ctx, inode)
		require.NoError(t, err)
		require.Zero(t, attributes.Size)
		require.Zero(t, attributes.Blocks)
		time.Sleep(10 * time.Second)
		after, err := first.GetUsage(ctx)
		require.NoError(t, err)
		require.Greater(t, before.UsedBlocks-after.UsedBlocks, meta.CountBlocks(compactedSize))
	})
}
