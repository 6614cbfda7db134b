package alloc_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// fillVolumeExcept uses all blocks but the last freeBlocks of each area.
func (m member) fillVolumeExcept(freeBlocks uint64) {
	var freed []meta.Chunk
	for range m.volume.AreaCount {
		m.publishBlocks(memvolume.AreaBlocks - freeBlocks)
		freed = append(freed, m.publishBlocks(freeBlocks)...)
	}
	m.commitLog(m.LogFreed, freed)
	require.Equal(m.t, m.volume.AreaCount*(memvolume.AreaBlocks-freeBlocks), m.mergeAndCountUsed())
}

func TestAChunkSpansAreasThatAreEachTooFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const areaCount, freeBlocksPerArea = 8, 4
		writer := joinMember(t, memvolume.Format(t, areaCount))
		writer.fillVolumeExcept(freeBlocksPerArea)
		for range 2 {
			require.Len(t, writer.publishBlocks(16)[0].Runs, 16/freeBlocksPerArea)
		}
		require.EqualValues(t, areaCount*memvolume.AreaBlocks, writer.mergeAndCountUsed())
		_, err := writer.Allocate(t.Context(), 1, writer.Now())
		require.ErrorIs(t, err, syscall.ENOSPC)
	})
}

func TestASlowWriterGivesUpItsAreaOnlyOnANearlyFullVolume(t *testing.T) {
	for _, isNearlyFull := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 1)
			writer := joinMember(t, v)
			if isNearlyFull {
				writer.fillVolumeExcept(memvolume.AreaBlocks / 8)
			}
			for range 2 {
				writer.publishBlocks(1)
				time.Sleep(1600 * time.Millisecond)
			}
			pair, err := writer.Client.ReadKey(t.Context(), meta.ClassAreaOwner.Key(0))
			require.NoError(t, err)
			owner, err := meta.DecodeAreaOwner(pair)
			require.NoError(t, err)
			require.Equal(t, meta.AreaOwner{Incarnation: writer.ID, Released: isNearlyFull}, owner)
		})
	}
}

func TestAnAreaThatIsClaimedAheadHasItsHolesFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 2)
		writer := joinMember(t, v)
		usedArea := v.GetArea(writer.publishBlocks(memvolume.AreaBlocks/2 + 1)[0].Runs[0].Block)
		time.Sleep(time.Second)
		countStoredBlocks := func(area uint64) int64 {
			start := int64(v.GetFirstBlock(area)) * disk.BlockSize
			return (writer.Writer.FindHole(start) - start) / disk.BlockSize
		}
		require.Zero(t, countStoredBlocks(usedArea))
		require.EqualValues(t, memvolume.AreaBlocks, countStoredBlocks(1-usedArea))
	})
}

func TestARememberedSearchHidesNoHoleOfAnotherArea(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const areaCount = 8
		v := memvolume.Format(t, areaCount)
		writer := joinMember(t, v)
		for index := range areaCount {
			area := v.GetArea(writer.publishBlocks(memvolume.AreaBlocks/2 + 1)[0].Runs[0].Block)
			if start := int64(v.GetFirstBlock(area)) * disk.BlockSize; index > 0 { // The first area is not claimed ahead.
				require.GreaterOrEqual(t, writer.Writer.FindHole(start), start+memvolume.AreaBlocks*disk.BlockSize, "area %d", area)
			}
			time.Sleep(500 * time.Millisecond)
			writer.publishBlocks(memvolume.AreaBlocks/2 - 1)
		}
	})
}
