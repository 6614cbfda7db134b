package vfs_test

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestWritersOnAFullVolumeShareOneWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 16)
		nodes := []*vfs.FileSystem{startNode(t, v, nil), startNode(t, v, nil), startNode(t, v, nil)}
		var writers sync.WaitGroup
		for index := range 24 {
			output, _ := createFile(t, nodes[index%len(nodes)], fmt.Sprint(index))
			writers.Go(func() {
				defer output.Close()
				var err error
				for err == nil {
					time.Sleep(time.Millisecond)
					start := time.Now()
					err = output.Write(t.Context(), 0, make([]byte, 1<<20), vfs.WriteOptions{IsAppend: true})
					assert.LessOrEqual(t, time.Since(start), 5*time.Second, "simulated duration of a write")
				}
				assert.ErrorIs(t, err, syscall.ENOSPC)
			})
		}
		writers.Wait()
	})
}

func TestSharedLogShrinksWithoutCompaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const recordBytes = meta.ChunkSize + 1000
		v, ctx := memvolume.Format(t, 64), t.Context()
		a, firstDevice := startCountingNode(t, v)
		b, secondDevice := startCountingNode(t, v)
		firstDevice.setLatency(10 * time.Second) // This delays the compaction.
		secondDevice.setLatency(10 * time.Second)
		other := startNode(t, v, nil)
		first, inode := createFile(t, a, "log")
		appenders := []*vfs.Handle{first, openFile(t, b, inode, writable)}
		var content []byte
		for index := range 10 {
			record := testfs.GenerateBytes(index, recordBytes)
			require.NoError(t, appenders[index%2].Write(ctx, 0, record, synchronousAppend))
			content = append(content, record...)
		}
		require.Greater(t, v.CountKeys(meta.ClassAppend), 4)
		_, err := other.GetAttributes(ctx, inode)
		require.NoError(t, err)
		// The sizes fall between appends, into the second and first chunk of one, and into the first record, which is no append.
		for _, size := range []int{len(content) - 2*recordBytes, len(content) - 2*recordBytes - 10, len(content) - 4*recordBytes + 10, recordBytes - 1} {
			attributes, err := other.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(size))})
			require.NoError(t, err)
			require.EqualValues(t, size, attributes.Size)
			require.Equal(t, (size-1)/recordBytes, v.CountKeys(meta.ClassAppend))
			requireContent(t, openFile(t, other, inode, vfs.OpenOptions{}), 0, content[:size])
		}
		time.Sleep(time.Minute)
		usage, err := a.GetUsage(ctx)
		require.NoError(t, err)
		require.Equal(t, meta.CountBlocks(recordBytes), usage.UsedBlocks)
	})
}

func TestOtherWritesLeaveThePreallocatedSpace(t *testing.T) {
	t.Parallel()
	for _, length := range []uint64{areaBytes, 70 * areaBytes} {
		for _, options := range []vfs.AllocateOptions{{}, {KeepsSize: true}, {Zeroes: true}} {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 100), t.Context()
				a, b := startNode(t, v, nil), startNode(t, v, nil)
				setLimits(t, v, testUser, meta.Limits{Bytes: int64(length)})
				preallocated, _ := createUserFile(t, a, "preallocated")
				filler, _ := createFile(t, b, "filler")
				require.NoError(t, filler.Write(ctx, 0, make([]byte, 5*areaBytes), vfs.WriteOptions{}))
				require.NoError(t, preallocated.Allocate(ctx, 0, length, options))
				writeUntilRefused(t, filler, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC)
				require.Equal(t, syscall.EDQUOT, preallocated.Write(ctx, 2*length, []byte("outside"), vfs.WriteOptions{}))
				checkVolume(t, v)
				require.Equal(t, length, writeUntilRefused(t, preallocated, meta.ChunkSize/2, vfs.WriteOptions{IsAppend: options.KeepsSize}, syscall.EDQUOT))
				require.Zero(t, readUsage(t, v).Counters[meta.Account{}].UnwrittenBlocks)
				checkVolume(t, v)
			})
		}
	}
}

func TestConcurrentPreallocationsDoNotExceedTheVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 100)
		first, _ := createFile(t, startNode(t, v, delayByMillisecond), "first")
		second, _ := createFile(t, startNode(t, v, delayByMillisecond), "second")
		results := make(chan error)
		for _, handle := range []*vfs.Handle{first, second} {
			go func() { results <- handle.Allocate(t.Context(), 0, 70*areaBytes, vfs.AllocateOptions{}) }()
		}
		require.ErrorIs(t, errors.Join(<-results, <-results), syscall.ENOSPC)
		require.LessOrEqual(t, readUsage(t, v).Counters[meta.Account{}].Blocks, int64(70*memvolume.AreaBlocks))
	})
}

func TestPreallocationFollowsWritesHolesAndTruncations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunk = meta.ChunkSize
		v, ctx := memvolume.Format(t, 100), t.Context()
		fs := startNode(t, v, nil)
		handle, number := createFile(t, fs, "file")
		requireChunks := func(err error, chargedCount, unwrittenCount int64) {
			t.Helper()
			require.NoError(t, err)
			require.Equal(t, meta.AccountUsage{Inodes: 2, Blocks: chargedCount * meta.BlocksPerChunk, UnwrittenBlocks: unwrittenCount * meta.BlocksPerChunk},
				readUsage(t, v).Counters[meta.Account{}].AccountUsage)
			attributes, err := fs.GetAttributes(ctx, number)
			require.NoError(t, err)
			require.EqualValues(t, chargedCount*meta.BlocksPerChunk, attributes.Blocks)
			checkVolume(t, v)
		}
		requireChunks(handle.Write(ctx, 62*chunk, make([]byte, 4*chunk), vfs.WriteOptions{IsSynchronous: true}), 4, 0)
		requireChunks(handle.Allocate(ctx, 60*chunk+5000, 10*chunk-5000, vfs.AllocateOptions{}), 10, 6)
		requireChunks(handle.Allocate(ctx, 1000*chunk, chunk, vfs.AllocateOptions{KeepsSize: true}), 11, 7)
		requireChunks(handle.Write(ctx, 69*chunk, make([]byte, 2*chunk), vfs.WriteOptions{IsSynchronous: true}), 12, 6)
		requireChunks(handle.Allocate(ctx, 61*chunk, 2*chunk, vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}), 10, 5)
		requireChunks(handle.Allocate(ctx, 63*chunk, chunk, vfs.AllocateOptions{Zeroes: true}), 10, 6)
		_, err := fs.SetAttributes(ctx, number, vfs.AttributeChange{Size: new(uint64(64 * chunk))})
		requireChunks(err, 2, 2)
	})
}

func TestFallocateDoesNotPromiseSpaceTwice(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const percent = memvolume.AreaBlocks * 4096
		v, ctx := memvolume.Format(t, 100), t.Context()
		a, b := startNode(t, v, nil), startNode(t, v, nil)
		first, firstInode := createFile(t, a, "first")
		second, _ := createFile(t, b, "second")
		allocateRange := func(h *vfs.Handle, startPercent, lengthPercent uint64) error {
			return h.Allocate(ctx, startPercent*percent, lengthPercent*percent, vfs.AllocateOptions{})
		}
		require.NoError(t, allocateRange(first, 0, 40))
		require.NoError(t, allocateRange(first, 40, 30))
		require.ErrorIs(t, allocateRange(second, 0, 40), syscall.ENOSPC)
		require.NoError(t, allocateRange(first, 0, 70), "the same range again")

		require.NoError(t, first.Write(ctx, 0, make([]byte, 20*percent), vfs.WriteOptions{IsSynchronous: true}))
		time.Sleep(5 * time.Second)
		require.NoError(t, allocateRange(second, 0, 25), "written blocks count once")

		_, err := a.SetAttributes(ctx, firstInode, vfs.AttributeChange{Size: new(uint64(20 * percent))})
		require.NoError(t, err)
		require.NoError(t, allocateRange(second, 0, 70), "after a truncation")
		require.ErrorIs(t, allocateRange(first, 0, 70), syscall.ENOSPC)
		second.Close()
		require.NoError(t, b.Remove(ctx, meta.RootInode, "second", false))
		require.NoError(t, allocateRange(first, 0, 70), "after an unlink")
	})
}
