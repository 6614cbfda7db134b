package alloc

import (
	"context"
	"maps"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// CountRetainedBlocks returns the free blocks, as of the last merge, in the areas of each revoked incarnation.
// ownerByArea is a result of meta.FindRetainedAreas.
func CountRetainedBlocks(ctx context.Context, client *kv.Client, volume meta.Volume, ownerByArea map[uint64]uint64) (map[uint64]uint64, error) {
	blocksByOwner, pages := map[uint64]uint64{}, map[uint64]meta.UsagePage{}
	for _, area := range slices.Sorted(maps.Keys(ownerByArea)) {
		pageIndex := area / meta.AreasPerUsagePage
		if pages[pageIndex] == nil {
			pair, err := client.ReadKey(ctx, meta.ClassAreaUsage.Key(pageIndex))
			if err != nil {
				return nil, err
			} else if pages[pageIndex], err = meta.DecodeUsagePage(pair); err != nil {
				return nil, err
			}
		}
		blocksByOwner[ownerByArea[area]] += volume.AreaBlocks - min(pages[pageIndex].GetUsed(area), volume.AreaBlocks)
	}
	return blocksByOwner, nil
}

// retainedCount is the input and the result of the last count of meta.MergeState.RetainedBlocks.
type retainedCount struct {
	ownerByArea   map[uint64]uint64
	stateRevision int64
}

// updateRetainedBlocks stores meta.MergeState.RetainedBlocks. It reads nothing if no merge has committed since last.
func (m *merge) updateRetainedBlocks(ctx context.Context, ownerByArea map[uint64]uint64, last *retainedCount) error {
	if last.stateRevision == m.stateRevision && maps.Equal(last.ownerByArea, ownerByArea) {
		return nil
	}
	blocksByOwner, err := CountRetainedBlocks(ctx, m.client, m.volume, ownerByArea)
	var total uint64
	for _, blockCount := range blocksByOwner {
		total += blockCount
	}
	if err == nil && total != m.state.RetainedBlocks {
		m.state.RetainedBlocks = total
		err = m.commit(&kv.Operation{})
	}
	if err == nil {
		*last = retainedCount{ownerByArea, m.stateRevision}
	}
	return err
}

// ReadOrphanBound is ReadSafeRevision that also returns the pairs of meta.RetainedHorizon at the same revision.
func ReadOrphanBound(ctx context.Context, client *kv.Client) (revision int64, memberCount int, retained []kv.Pair, err error) {
	snapshot, err := client.Read(ctx, kv.List(meta.ClassHorizon.Key()), meta.RetainedHorizon.GetQuery())
	if err != nil {
		return 0, 0, nil, err
	}
	published, err := decodeHorizons(snapshot.Results[0].Pairs, snapshot.Revision)
	return published.getSafeRevision(), len(published.byMember), snapshot.Results[1].Pairs, err
}
