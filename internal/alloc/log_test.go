package alloc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// mergeUntil merges without a pause until isDone reports true, and returns the used blocks.
func (m member) mergeUntil(isDone func() bool) uint64 {
	for !isDone() {
		require.NoError(m.t, alloc.NewMerger(m.Incarnation, m.volume.Volume).MergeLogs(m.t.Context()))
		time.Sleep(time.Millisecond)
	}
	return m.readUsedBlocks()
}

func TestAreaIsClaimableOnlyAfterItsInlineAllocationsAreMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 1)
		writer := joinMember(t, v)
		writer.publishBlocks(memvolume.AreaBlocks)
		require.EqualValues(t, memvolume.AreaBlocks, writer.mergeUntil(func() bool { return v.CountKeys(meta.ClassAreaOwner) == 0 }))
	})
}

func TestInlineAllocationIsMergedBeforeItsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 1)
		writer := joinMember(t, v)
		writer.commitLog(writer.LogFreed, writer.publishBlocks(1))
		writer.mergeUntil(func() bool { return v.CountKeys(meta.ClassFreeLog) == 0 })
		require.Zero(t, writer.mergeAndCountUsed())
	})
}
