package alloc

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// CountHeldBlocks returns how many blocks of runs would stay in use for a snapshot if they were freed. While a snapshot
// is being created, that is all of them.
func CountHeldBlocks(ctx context.Context, client *kv.Client, volume meta.Volume, runs []meta.Run) (blockCount uint64, _ error) {
	runsByArea := map[uint64][]meta.Run{}
	for _, run := range runs {
		area := volume.GetArea(run.Block)
		runsByArea[area] = append(runsByArea[area], run)
	}
	for area, areaRuns := range runsByArea {
		snapshot, err := client.Read(ctx, kv.List(meta.ClassSnapshotCreator.Key()), kv.List(meta.ClassSnapshotHold.Key(area)))
		if err != nil {
			return 0, err
		}
		hasCreator, holds := len(snapshot.Results[0].Pairs) > 0, snapshot.Results[1].Pairs
		held := volume.AddHolds(nil, holds)
		for _, run := range areaRuns {
			for block := run.Block; block < run.GetEnd(); block++ {
				if hasCreator || (len(holds) > 0 && held.IsUsed(block-volume.GetFirstBlock(area))) {
					blockCount++
				}
			}
		}
	}
	return blockCount, nil
}
