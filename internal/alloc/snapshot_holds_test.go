package alloc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestMergesCompleteWhileManyHoldsAreStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const areaCount = 4800
		v := memvolume.Format(t, areaCount)
		delayRequest := func() memstore.Delivery { return memstore.Delivery{RequestDelay: 10 * time.Millisecond} }
		coordinator, editor, writer := v.Join(v.NewConfig(delayRequest, nil)), v.Join(v.NewConfig(delayRequest, nil)), joinMember(t, v)
		bitmaps := map[uint64]meta.Bitmap{}
		for area := range uint64(areaCount) {
			bitmaps[area] = make(meta.Bitmap, memvolume.AreaBlocks/8)
		}
		writer.publishBlocks(1)
		coordinator.Repeat("merge", alloc.MergeInterval, alloc.NewMerger(coordinator, v.Volume).MergeLogs)
		require.NoError(t, alloc.HoldEditor{Client: editor.Client, Volume: v.Volume, Commit: editor.Committer.Commit}.SetHolds(t.Context(), 1, bitmaps))
		require.Zero(t, v.CountKeys(meta.ClassAreaOwner), "the idle writer's area is claimable again")
	})
}
