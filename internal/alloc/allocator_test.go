package alloc_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

func (m member) readAreaOwner(area uint64) meta.AreaOwner {
	pair, err := m.Client.ReadKey(m.t.Context(), meta.ClassAreaOwner.Key(area))
	require.NoError(m.t, err)
	owner, err := meta.DecodeAreaOwner(pair)
	require.NoError(m.t, err)
	return owner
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
			require.Equal(t, meta.AreaOwner{Incarnation: writer.ID, Released: isNearlyFull}, writer.readAreaOwner(0))
		})
	}
}
