package vfs_test

import (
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

type countingDisk struct {
	chunkio.Disk
	byteCount atomic.Int64
}

func (d *countingDisk) ReadAt(buffer []byte, offset int64) error {
	d.byteCount.Add(int64(len(buffer)))
	return d.Disk.ReadAt(buffer, offset)
}

func TestConcurrentStreamsDoNotEvictEachOthersReadahead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, size, callSize = 12, 3 << 20, 128 << 10
		v, ctx := memvolume.Format(t, 256), t.Context()
		writer, device := startNode(t, v, nil), &countingDisk{Disk: v.Disk}
		reader, err := vfs.Start(ctx, vfs.Config{
			Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: device, Kernel: cachelessKernel{}, WallClock: time.Now, MemoryLimit: 32 << 20,
		})
		require.NoError(t, err)
		defer func() { assert.NoError(t, reader.Close(ctx)) }()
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

func TestSharedLogCanBeEmptiedOnAFullVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const foldedSize = meta.PageSize + 2*meta.ChunkSize - 1000
		v, ctx := memvolume.Format(t, 32), t.Context()
		first, second := startNode(t, v, nil), startNode(t, v, nil)
		firstLog, inode := createFile(t, first, "log")
		secondLog := openFile(t, second, inode, writable)
		appendOptions := vfs.WriteOptions{IsAppend: true, IsSynchronous: true}
		require.NoError(t, firstLog.Write(ctx, 0, model.GetData(1, foldedSize), appendOptions))
		filler, _ := createFile(t, second, "filler")
		var err error
		for err == nil {
			err = secondLog.Write(ctx, 0, []byte("record"), appendOptions)
			_ = filler.Write(ctx, 0, make([]byte, meta.ChunkSize), appendOptions)
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		_, err = first.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(foldedSize + 1))})
		require.ErrorIs(t, err, syscall.ENOSPC, "the log has appends that cannot be folded")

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
		require.Greater(t, before.UsedBlocks-after.UsedBlocks, meta.CountBlocks(foldedSize))
	})
}
