package alloc_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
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

func TestAllocationWaitsOnlyForACompactionThatAdvances(t *testing.T) {
	const appendCount = 60
	for _, advances := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 1)
			compactor, writer := joinMember(t, v), joinMember(t, v)
			runs, err := compactor.Allocate(t.Context(), memvolume.AreaBlocks, compactor.Now())
			require.NoError(t, err)
			commit := func(plan func(*kv.Operation)) {
				var operation kv.Operation
				plan(&operation)
				_, err := compactor.Committer.Commit(&operation)
				require.NoError(t, err)
			}
			record := meta.Append{Chunks: []meta.Chunk{{Length: 1, ValidLength: 1, Runs: []meta.Run{{Block: runs[0].Block, Count: 1}}}}}.Encode()
			getKey := func(index uint64) string { return meta.ClassAppend.Key(meta.RootInode, compactor.ID, index) }
			for index := range uint64(appendCount) {
				commit(func(operation *kv.Operation) { operation.Put(getKey(index), record) })
			}
			result := make(chan error, 1)
			go func() { result <- writer.WaitForSpace(t.Context(), 1, writer.Now()) }()
			for index := range uint64(appendCount) {
				if time.Sleep(time.Second); advances {
					commit(func(operation *kv.Operation) { operation.Delete(getKey(index)) })
				}
			}
			compactor.FinishAllocation([]meta.Chunk{{Runs: runs}})
			synctest.Wait()
			require.NoError(t, alloc.NewMerger(compactor.Incarnation, v.Volume).MergeLogs(t.Context()))
			compactor.mergeAndCountUsed()
			if advances {
				require.NoError(t, <-result)
			} else {
				require.ErrorIs(t, <-result, syscall.ENOSPC)
			}
		})
	}
}
