package alloc_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const halfAreaBlocks = memvolume.AreaBlocks / 2

// joinWithFillInFlight returns a member that has allocated the first half of the only area, and whose
// write of zeros to the second half takes fillLatency.
func joinWithFillInFlight(t *testing.T, fillLatency time.Duration) member {
	var hasWritten atomic.Bool
	v := memvolume.Format(t, 1)
	incarnation := v.Join(v.NewConfig(nil, func(request memdisk.Request) memdisk.Plan {
		if request == memdisk.Write && !hasWritten.Swap(true) {
			return memdisk.Plan{Latency: fillLatency}
		}
		return memdisk.Plan{Latency: time.Millisecond}
	}))
	writer := member{Incarnation: incarnation, Allocator: alloc.NewAllocator(incarnation, v.Volume), t: t, volume: v}
	writer.publishBlocks(halfAreaBlocks)
	synctest.Wait()
	require.True(t, hasWritten.Load())
	return writer
}

func TestASlowFillDoesNotOverwriteData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := joinWithFillInFlight(t, time.Second)
		offset := int64(writer.publishBlocks(1)[0].Runs[0].Block) * disk.BlockSize
		expected, actual := bytes.Repeat([]byte{1}, disk.BlockSize), make([]byte, disk.BlockSize)
		require.NoError(t, writer.Writer.Write(offset, [][]byte{expected}))
		time.Sleep(2 * time.Second)
		require.NoError(t, writer.volume.Disk.ReadAt(actual, offset))
		require.Equal(t, expected, actual)
	})
}

func TestAnAreaIsNotReleasedDuringAFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := joinWithFillInFlight(t, 10*time.Second)
		time.Sleep(9 * time.Second)
		require.False(t, writer.readAreaOwner(0).Released)
		time.Sleep(3 * time.Second)
		require.True(t, writer.readAreaOwner(0).Released)
	})
}

func TestHolesAreFilledAheadOfAllocationsAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const areaCount, blocksPerWrite = 8, 8
		v := memvolume.Format(t, areaCount)
		var filledBlocks atomic.Uint64
		v.Disk.OnWrite = func(_, _, blockCount uint64) { filledBlocks.Add(blockCount) }
		writer := joinMember(t, v)
		writer.publishBlocks(halfAreaBlocks + blocksPerWrite) // These precede the first fill.
		const freeBlocks = areaCount*memvolume.AreaBlocks - halfAreaBlocks - blocksPerWrite
		for range 2 {
			var chunks []meta.Chunk
			for range freeBlocks / blocksPerWrite {
				time.Sleep(50 * time.Millisecond)
				chunk := writer.publishBlocks(blocksPerWrite)[0]
				run := chunk.Runs[0]
				require.GreaterOrEqual(t, writer.Writer.FindHole(int64(run.Block)*disk.BlockSize), int64(run.GetEnd())*disk.BlockSize)
				chunks = append(chunks, chunk)
			}
			require.EqualValues(t, freeBlocks, filledBlocks.Load())
			writer.commitLog(writer.LogFreed, chunks)
			writer.mergeAndCountUsed()
		}
	})
}

func TestTheFillOfALargeAreaFollowsItsAllocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const areaBlocks, blocksPerWrite, maxLeadBlocks = 4096, 32, 512
		v := memvolume.FormatWithAreaBlocks(t, 2, areaBlocks)
		var filledBlocks atomic.Uint64
		v.Disk.OnWrite = func(_, _, blockCount uint64) { filledBlocks.Add(blockCount) }
		writer := joinMember(t, v)
		for allocatedBlocks := uint64(blocksPerWrite); allocatedBlocks <= areaBlocks; allocatedBlocks += blocksPerWrite {
			writer.publishBlocks(blocksPerWrite)
			time.Sleep(50 * time.Millisecond)
			require.Greater(t, filledBlocks.Load(), allocatedBlocks)
			require.LessOrEqual(t, filledBlocks.Load(), allocatedBlocks+maxLeadBlocks)
		}
	})
}
