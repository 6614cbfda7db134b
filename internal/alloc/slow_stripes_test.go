package alloc_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/straggler"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const stripeCount, unitBlocks, stripedAreaBlocks = 4, 16, 512

// formatWithStalledStripes returns a volume on which a write to each of stripeIndexes never ends.
func formatWithStalledStripes(t *testing.T, areaCount uint64, stripeIndexes ...int) *memvolume.Volume {
	v := memvolume.FormatWithAreaBlocks(t, areaCount, stripedAreaBlocks)
	v.Disk.Stripes = straggler.NewMonitor(stripeCount, unitBlocks*disk.BlockSize)
	for _, index := range stripeIndexes {
		v.Disk.Stripes.StartRequest(index, straggler.Write)
	}
	time.Sleep(time.Minute)
	return v
}

func TestAllocationsSkipASlowStripe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := formatWithStalledStripes(t, 64, 2)
		member := v.Join(v.NewConfig(nil, nil))
		allocator := alloc.NewAllocator(member, v.Volume)
		for index := range uint64(1000) {
			runs, err := allocator.Allocate(t.Context(), 1+index%7, member.Now())
			require.NoError(t, err)
			require.NotEqualValues(t, 2, runs[0].Block/unitBlocks%stripeCount, "allocation %d", index)
			require.NotEqualValues(t, 2, (runs[0].GetEnd()-1)/unitBlocks%stripeCount, "allocation %d", index)
			time.Sleep(time.Millisecond)
		}
	})
}

func TestSkippedBlocksAreAllocatedBeforeTheVolumeIsFull(t *testing.T) {
	for name, stripeIndexes := range map[string][]int{"one slow stripe": {2}, "all stripes slow": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const areaCount, blockCount = 32, 4
				v := formatWithStalledStripes(t, areaCount, stripeIndexes...)
				member := v.Join(v.NewConfig(nil, nil))
				member.Repeat("merge space logs", alloc.MergeInterval, alloc.NewMerger(member, v.Volume).MergeLogs)
				allocator := alloc.NewAllocator(member, v.Volume)
				alloc.NewHorizon(member)
				isAllocated := map[uint64]bool{}
				for {
					runs, err := allocator.Allocate(t.Context(), blockCount, member.Now())
					if err != nil {
						require.ErrorIs(t, err, syscall.ENOSPC)
						break
					}
					for _, run := range runs {
						for block := run.Block; block < run.GetEnd(); block++ {
							require.False(t, isAllocated[block], "block %d", block)
							isAllocated[block] = true
						}
					}
					var operation kv.Operation
					chunks := []meta.Chunk{{Length: blockCount * disk.BlockSize, Runs: runs}}
					allocator.LogAllocated(&operation, chunks)
					_, err = member.Committer.Commit(&operation)
					require.NoError(t, err)
					allocator.FinishAllocation(chunks)
				}
				require.Len(t, isAllocated, areaCount*stripedAreaBlocks)
			})
		})
	}
}
