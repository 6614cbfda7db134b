package vfs_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var (
	synchronousWrite = vfs.WriteOptions{IsSynchronous: true}
	holePunch        = vfs.AllocateOptions{KeepsSize: true, Zeroes: true, Releases: true}
)

// fillUserSpace leaves no block for testUser.
func fillUserSpace(t *testing.T, fs *vfs.FileSystem, expected syscall.Errno) {
	for _, length := range []int{meta.ChunkSize, disk.BlockSize} {
		filler, _ := createUserFile(t, fs, fmt.Sprint("filler", length))
		writeUntilRefused(t, filler, length, vfs.WriteOptions{}, expected)
	}
}

func TestZeroRangeDoesNotReserveTheBlocksOfASnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 100), t.Context()
		fs := startNode(t, v, nil)
		held, _ := createUserFile(t, fs, "held")
		require.NoError(t, held.Write(ctx, 0, make([]byte, 40*areaBytes), synchronousWrite))
		preallocated, _ := createUserFile(t, fs, "preallocated")
		require.NoError(t, preallocated.Allocate(ctx, 0, 45*areaBytes, vfs.AllocateOptions{}))
		createSnapshot(t, v)
		time.Sleep(3 * time.Second)
		require.Equal(t, syscall.ENOSPC, held.Allocate(ctx, 0, 40*areaBytes, vfs.AllocateOptions{Zeroes: true}))
		require.NoError(t, held.Allocate(ctx, 0, 10*areaBytes, vfs.AllocateOptions{Zeroes: true}))
		require.NoError(t, held.Write(ctx, 0, make([]byte, 10*areaBytes), synchronousWrite))
		require.NoError(t, preallocated.Write(ctx, 0, make([]byte, 45*areaBytes), synchronousWrite))
		checkVolume(t, v)
	})
}

func TestSmallRecordsFillAPreallocationAtALimit(t *testing.T) {
	t.Parallel()
	const length, recordBytes = 2 * meta.ChunkSize, 1000
	for _, isAppend := range []bool{false, true} {
		for _, refusal := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 100), t.Context()
				fs := startNode(t, v, nil)
				if refusal == syscall.EDQUOT {
					setLimits(t, v, testUser, meta.Limits{Bytes: 4 * length})
				}
				handle, _ := createUserFile(t, fs, "log")
				require.NoError(t, handle.Allocate(ctx, 0, length, vfs.AllocateOptions{KeepsSize: isAppend}))
				options := vfs.WriteOptions{IsAppend: isAppend, IsSynchronous: true}
				require.NoError(t, handle.Write(ctx, 0, make([]byte, recordBytes), options))
				createSnapshot(t, v)
				time.Sleep(3 * time.Second)
				fillUserSpace(t, fs, refusal)
				for offset := uint64(recordBytes); offset+recordBytes <= length; offset += recordBytes {
					require.NoError(t, handle.Write(ctx, offset, make([]byte, recordBytes), options), "offset %d, append %t", offset, isAppend)
				}
				require.NoError(t, handle.Write(ctx, 0, make([]byte, recordBytes), synchronousWrite), "the snapshot holds an older version of this chunk")
			})
		}
	}
}

func TestAppendUsesThePreallocationOfAnotherNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 100), t.Context()
		a, b := startNode(t, v, nil), startNode(t, v, nil)
		setLimits(t, v, testUser, meta.Limits{Bytes: 8 * meta.ChunkSize})
		appender, number := createUserFile(t, a, "log")
		require.NoError(t, appender.Write(ctx, 0, []byte("x"), synchronousAppend))
		require.NoError(t, openFile(t, b, number, writable).Allocate(ctx, 0, 4*meta.ChunkSize, vfs.AllocateOptions{KeepsSize: true}))
		fillUserSpace(t, b, syscall.EDQUOT)
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 3*meta.ChunkSize, writeUntilRefused(t, appender, meta.ChunkSize, synchronousAppend, syscall.EDQUOT))
	})
}

func TestConcurrentPreallocationsSucceedWhileTheyFit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.FormatWithAreaBlocks(t, 64, 1024)
		setLimits(t, v, testUser, meta.Limits{Bytes: 25 << 20})
		var handles []*vfs.Handle
		for index := range 3 {
			handle, _ := createUserFile(t, startNode(t, v, delayByMillisecond), fmt.Sprint(index))
			handles = append(handles, handle)
		}
		var callers sync.WaitGroup
		var successCount atomic.Int32
		for _, handle := range handles {
			callers.Go(func() {
				if err := handle.Allocate(t.Context(), 0, 10<<20, vfs.AllocateOptions{}); err == nil {
					successCount.Add(1)
				} else {
					assert.Equal(t, syscall.EDQUOT, err)
				}
			})
		}
		callers.Wait()
		require.EqualValues(t, 2, successCount.Load())
		checkVolume(t, v)
	})
}

func TestFallocateSpendsNoTimeOnHoles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 40
		v, ctx := memvolume.Format(t, 100), t.Context()
		handle, _ := createFile(t, startNode(t, v, delayByMillisecond), "sparse")
		require.NoError(t, handle.Write(ctx, size-1, []byte("x"), synchronousWrite))
		start := time.Now()
		require.Equal(t, syscall.ENOSPC, handle.Allocate(ctx, 0, size, vfs.AllocateOptions{}))
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestLongHolePunchExtendsARecall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const extentBlockCount = 4000
		v, ctx := memvolume.FormatWithAreaBlocks(t, 16, 1024), t.Context()
		var requestDelay atomic.Int64
		a := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{RequestDelay: time.Duration(requestDelay.Load())} })
		b := startNode(t, v, nil)
		handle, number := createFile(t, a, "sparse")
		for index := range uint64(extentBlockCount) {
			require.NoError(t, handle.Write(ctx, index*meta.ExtentBlockSize, []byte("x"), vfs.WriteOptions{}))
		}
		require.NoError(t, handle.Sync(ctx))
		requestDelay.Store(int64(400 * time.Millisecond))
		var caller sync.WaitGroup
		caller.Go(func() { assert.NoError(t, handle.Allocate(ctx, 0, extentBlockCount*meta.ExtentBlockSize, holePunch)) })
		time.Sleep(time.Second)
		start := time.Now()
		attributes, err := b.SetAttributes(ctx, number, vfs.AttributeChange{Mode: new(uint32(0o600))})
		caller.Wait()
		requestDelay.Store(0)
		require.NoError(t, err)
		require.Zero(t, attributes.Blocks)
		require.Greater(t, time.Since(start), 40*time.Second, "the punch must outlast the deadline of a recall")
	})
}

func TestRewrittenChunksLeaveThePreallocatedSpace(t *testing.T) {
	t.Parallel()
	const length, pieceBytes = 40 * areaBytes, meta.ChunkSize / 4
	for _, name := range []string{"random order", "concurrent overwrite"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 200), t.Context()
				a, b := startNode(t, v, delayByMillisecond), startNode(t, v, delayByMillisecond)
				writePieces := func(handle *vfs.Handle, indexes []int) error {
					for _, index := range indexes {
						if err := handle.Write(ctx, uint64(index)*pieceBytes, make([]byte, pieceBytes), vfs.WriteOptions{IsSynchronous: index == indexes[len(indexes)-1]}); err != nil {
							return err
						}
					}
					return nil
				}
				shuffled := rand.New(rand.NewPCG(1, 1)).Perm(length / pieceBytes)
				sorted, half := slices.Sorted(slices.Values(shuffled)), len(shuffled)/2
				indexes, overwritten := shuffled, []int(nil)
				if name == "concurrent overwrite" {
					indexes, overwritten = sorted, sorted
				}
				preallocated, _ := createFile(t, a, "preallocated")
				require.NoError(t, preallocated.Allocate(ctx, 0, length, vfs.AllocateOptions{}))
				require.NoError(t, writePieces(preallocated, indexes[:half]))
				filler, _ := createFile(t, b, "filler")
				writeUntilRefused(t, filler, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC)
				overwriteResult := make(chan error)
				go func() { overwriteResult <- writePieces(filler, overwritten) }()
				assert.NoError(t, writePieces(preallocated, indexes[half:]))
				require.NoError(t, <-overwriteResult)
				checkVolume(t, v)
			})
		})
	}
}

// spilledRangeCount ranges of createSpilledPreallocation do not fit the record.
const spilledRangeCount = 150

// createSpilledPreallocation reserves the first block of every second chunk, and returns the number of these ranges.
func createSpilledPreallocation(t *testing.T, fs *vfs.FileSystem) (handle *vfs.Handle, number, rangeCount uint64) {
	handle, number = createUserFile(t, fs, "image")
	rangeCount = meta.MaxPreallocatedRanges + spilledRangeCount
	for index := range rangeCount {
		require.NoError(t, handle.Allocate(t.Context(), 2*index*meta.ChunkSize, disk.BlockSize, vfs.AllocateOptions{}), "range %d", index)
	}
	return handle, number, rangeCount
}

func TestSpilledRangesAreReservedAtALimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.FormatWithAreaBlocks(t, 16, 1024), t.Context()
		fs := startNode(t, v, nil)
		setLimits(t, v, testUser, meta.Limits{Bytes: 8 << 20})
		handle, _, rangeCount := createSpilledPreallocation(t, fs)
		require.Equal(t, spilledRangeCount, v.CountKeys(meta.ClassSpilledRange))
		require.EqualValues(t, rangeCount, readUsage(t, v).Counters[meta.Account{}].UnwrittenBlocks)
		fillUserSpace(t, fs, syscall.EDQUOT)
		require.Equal(t, syscall.EDQUOT, handle.Write(ctx, meta.ChunkSize, []byte("x"), vfs.WriteOptions{}))
		for index := range rangeCount {
			require.NoError(t, handle.Write(ctx, 2*index*meta.ChunkSize, make([]byte, disk.BlockSize), vfs.WriteOptions{}), "range %d", index)
		}
		require.NoError(t, handle.Sync(ctx))
		require.Zero(t, v.CountKeys(meta.ClassSpilledRange))
		checkVolume(t, v)
	})
}

func TestSpilledRangesFollowRandomChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx, random := memvolume.FormatWithAreaBlocks(t, 64, 1024), t.Context(), rand.New(rand.NewPCG(1, 1))
		fs := startNode(t, v, nil)
		handle, number, rangeCount := createSpilledPreallocation(t, fs)
		chargedBlocks := make([]uint64, 4*rangeCount) // By chunk index.
		for index := range rangeCount {
			chargedBlocks[2*index] = 1
		}
		requireChargedBlocks := func() {
			var expected uint64
			for _, blockCount := range chargedBlocks {
				expected += blockCount
			}
			require.EqualValues(t, expected, readUsage(t, v).Counters[meta.Account{}].Blocks)
		}
		for step := range uint64(300) {
			first, chunkCount := random.Uint64N(2*spilledRangeCount), 1+random.Uint64N(5)
			offset, length, blockCount := first*meta.ChunkSize, chunkCount*meta.ChunkSize, uint64(meta.BlocksPerChunk)
			switch random.IntN(5) {
			case 0, 1:
				require.NoError(t, handle.Allocate(ctx, offset, length, vfs.AllocateOptions{Zeroes: random.IntN(2) == 0}))
			case 2:
				blockCount = 0
				require.NoError(t, handle.Allocate(ctx, offset, length, holePunch))
			case 3:
				require.NoError(t, handle.Write(ctx, offset, make([]byte, length), synchronousWrite))
			default: // This spills an earlier range.
				first, chunkCount = 2*(rangeCount+step), 1
				require.NoError(t, handle.Allocate(ctx, first*meta.ChunkSize, meta.ChunkSize, vfs.AllocateOptions{KeepsSize: true}))
			}
			for index := range chunkCount {
				chargedBlocks[first+index] = blockCount
			}
			requireChargedBlocks()
		}
		checkVolume(t, v)
		_, err := fs.SetAttributes(ctx, number, vfs.AttributeChange{Size: new(uint64(spilledRangeCount * meta.ChunkSize))})
		require.NoError(t, err)
		clear(chargedBlocks[spilledRangeCount:])
		requireChargedBlocks()
		checkVolume(t, v)

		require.NotZero(t, v.CountKeys(meta.ClassSpilledRange))
		handle.Close()
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "image", false))
		time.Sleep(10 * time.Second)
		require.Zero(t, v.CountKeys(meta.ClassSpilledRange))
		checkVolume(t, v)
	})
}

func TestPartialChunksOfASnapshotAreCompletedOnAFullVolume(t *testing.T) {
	t.Parallel()
	const length, halfChunk = 30 * areaBytes, meta.ChunkSize / 2
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 200), t.Context()
		a, b := startNode(t, v, nil), startNode(t, v, nil)
		handle, _ := createUserFile(t, a, "preallocated")
		writeHalfChunks := func(firstOffset uint64) {
			for offset := firstOffset; offset < length; offset += meta.ChunkSize {
				require.NoError(t, handle.Write(ctx, offset, make([]byte, halfChunk), synchronousWrite), "offset %d", offset)
			}
		}
		require.NoError(t, handle.Allocate(ctx, 0, length, vfs.AllocateOptions{}))
		writeHalfChunks(0)
		createSnapshot(t, v)
		fillUserSpace(t, b, syscall.ENOSPC)
		start := time.Now()
		writeHalfChunks(halfChunk)
		require.Less(t, time.Since(start), length/meta.ChunkSize*250*time.Millisecond)
		checkVolume(t, v)
	})
}

func TestPartialChunksOfALateSnapshotLeaveOtherPreallocations(t *testing.T) {
	t.Parallel()
	const length, halfChunk = 30 * areaBytes, meta.ChunkSize / 2
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 200), t.Context()
		fs := startNode(t, v, nil)
		partial, _ := createUserFile(t, fs, "partial")
		unwritten, _ := createUserFile(t, fs, "unwritten")
		require.NoError(t, partial.Allocate(ctx, 0, length, vfs.AllocateOptions{}))
		require.NoError(t, unwritten.Allocate(ctx, 0, length, vfs.AllocateOptions{}))
		for offset := uint64(0); offset < length; offset += meta.ChunkSize {
			require.NoError(t, partial.Write(ctx, offset, make([]byte, halfChunk), synchronousWrite))
		}
		fillUserSpace(t, fs, syscall.ENOSPC)
		createSnapshot(t, v)
		time.Sleep(time.Second)
		for offset := uint64(halfChunk); offset < length; offset += meta.ChunkSize {
			if err := partial.Write(ctx, offset, make([]byte, halfChunk), vfs.WriteOptions{}); err != nil {
				require.Equal(t, syscall.ENOSPC, err)
				require.Greater(t, offset, uint64(4*meta.ChunkSize), "the slack covers the first copies")
				break
			}
		}
		require.NoError(t, partial.Sync(ctx))
		require.NoError(t, unwritten.Write(ctx, 0, make([]byte, length), synchronousWrite))
		checkVolume(t, v)
	})
}

// createPaddedPreallocation stores every block of a preallocation of root by a write to the last byte of each chunk.
func createPaddedPreallocation(t *testing.T, fs *vfs.FileSystem, name string, length uint64) *vfs.Handle {
	handle, _ := createFile(t, fs, name)
	require.NoError(t, handle.Allocate(t.Context(), 0, length, vfs.AllocateOptions{}))
	for end := uint64(meta.ChunkSize); end <= length; end += meta.ChunkSize {
		require.NoError(t, handle.Write(t.Context(), end-1, []byte("x"), vfs.WriteOptions{}))
	}
	require.NoError(t, handle.Sync(t.Context()))
	return handle
}

// writePaddingOnAFullVolume returns the errors of three nodes that overwrite their padded preallocations in writes of
// writeLength bytes, after root has filled the volume up to the 800 KiB that it keeps.
func writePaddingOnAFullVolume(t *testing.T, writeLength uint64) error {
	const nodeCount, length = 3, 15 * areaBytes
	v, ctx := memvolume.Format(t, 200), t.Context()
	var handles []*vfs.Handle
	for index := range nodeCount {
		handles = append(handles, createPaddedPreallocation(t, startNode(t, v, delayByMillisecond), fmt.Sprint(index), length))
	}
	require.Zero(t, readUsage(t, v).Counters[meta.Account{}].UnwrittenBlocks)
	filler, _ := createFile(t, startNode(t, v, nil), "filler")
	writeUntilRefused(t, filler, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC)
	var writers sync.WaitGroup
	errs := make([]error, nodeCount)
	for index, handle := range handles {
		writers.Go(func() {
			var err error
			for offset := uint64(0); offset < length && err == nil; offset += writeLength {
				err = handle.Write(ctx, offset, make([]byte, writeLength-1), vfs.WriteOptions{})
			}
			errs[index] = errors.Join(err, handle.Sync(ctx))
		})
	}
	writers.Wait()
	checkVolume(t, v)
	return errors.Join(errs...)
}

func TestPaddingOfPreallocationsIsWrittenOnAFullVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { require.NoError(t, writePaddingOnAFullVolume(t, meta.ChunkSize)) })
}

func TestConcurrentRewritesBeyondTheKeptBlocksAreKept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, writePaddingOnAFullVolume(t, 12*meta.ChunkSize))
	})
}

func TestAcceptedWritesToPaddingThatASnapshotHoldsAreKept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 100)
		handle := createPaddedPreallocation(t, startNode(t, v, nil), "preallocated", 60*areaBytes)
		createSnapshot(t, v)
		time.Sleep(3 * time.Second)
		require.Greater(t, writeUntilRefused(t, handle, meta.ChunkSize/2, vfs.WriteOptions{}, syscall.ENOSPC), uint64(30*areaBytes))
		checkVolume(t, v)
	})
}

func TestFirstPreallocationIsAnnouncedOnAnEmptyVolume(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.FormatWithAreaBlocks(t, 2048, 1024) // 8 GiB, so that no limit is enforced.
		start := time.Now()
		createPaddedPreallocation(t, startNode(t, v, nil), "preallocated", meta.ChunkSize)
		require.Less(t, time.Since(start), time.Second, "the call must not wait for the polls of other nodes")
		require.Equal(t, 1, v.CountKeys(meta.ClassPreallocation))
	})
}
