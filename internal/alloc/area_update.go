package alloc

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// areaRecords tell which blocks of an area must not be allocated.
type areaRecords struct {
	index  uint64
	bitmap meta.Bitmap
	// holds are pairs of meta.ClassSnapshotHold.
	holds []kv.Pair
}

// setHold replaces the hold with that key. A nil bitmap removes it.
func (a *areaRecords) setHold(operation *kv.Operation, key string, bitmap meta.Bitmap) {
	a.holds = slices.DeleteFunc(slices.Clone(a.holds), func(pair kv.Pair) bool { return pair.Key == key })
	if bitmap == nil {
		operation.Delete(key)
		return
	}
	value := meta.EncodeHold(bitmap)
	a.holds = append(a.holds, kv.Pair{Key: key, Value: value})
	operation.Put(key, value)
}

// countUsage returns the area's share of the counts in a meta.MergeState.
func (a *areaRecords) countUsage(volume meta.Volume) meta.MergeState {
	usage := meta.MergeState{UsedBlocks: volume.AddHolds(a.bitmap, a.holds).CountUsed(), HoldCount: uint64(len(a.holds))}
	if usage.HoldCount > 0 {
		usage.HeldBlocks = usage.UsedBlocks - a.bitmap.CountUsed()
	}
	return usage
}

// readHolds returns the holds of each area. It needs no request on a volume without snapshots.
func (m *merge) readHolds(ctx context.Context, areas []uint64) ([]kv.Result, error) {
	if m.state.HoldCount == 0 {
		return make([]kv.Result, len(areas)), nil
	}
	var queries []kv.Query
	for _, area := range areas {
		queries = append(queries, kv.List(meta.ClassSnapshotHold.Key(area)))
	}
	snapshot, err := m.client.ReadAlone(ctx, queries...)
	return snapshot.Results, err
}

// updateAreas commits the writes that edit adds for each area, together with the resulting usage counts.
func (m *merge) updateAreas(ctx context.Context, areas []uint64, edit func(*kv.Operation, *areaRecords)) error {
	holds, err := m.readHolds(ctx, areas)
	if err != nil {
		return err
	}
	var queries []kv.Query
	for _, area := range areas {
		queries = append(queries, kv.Get(meta.ClassAreaBitmap.Key(area)))
	}
	usageIndexes := map[uint64]int{}
	for _, area := range areas {
		if pageIndex := area / meta.AreasPerUsagePage; usageIndexes[pageIndex] == 0 {
			usageIndexes[pageIndex] = len(queries)
			queries = append(queries, kv.Get(meta.ClassAreaUsage.Key(pageIndex)))
		}
	}
	snapshot, err := m.client.ReadAlone(ctx, queries...)
	if err != nil {
		return err
	}
	var operation kv.Operation
	usagePages := map[uint64]meta.UsagePage{}
	for pageIndex, resultIndex := range usageIndexes {
		if usagePages[pageIndex], err = meta.DecodeUsagePage(snapshot.Results[resultIndex].GetFirst()); err != nil {
			return err
		}
	}
	for index, area := range areas {
		bitmap, err := m.volume.DecodeBitmap(snapshot.Results[index].GetFirst())
		if err != nil {
			return err
		}
		records := areaRecords{area, bitmap, holds[index].Pairs}
		before := records.countUsage(m.volume)
		edit(&operation, &records)
		after := records.countUsage(m.volume)
		m.state.UsedBlocks += after.UsedBlocks - before.UsedBlocks
		m.state.HeldBlocks += after.HeldBlocks - before.HeldBlocks
		m.state.HoldCount += after.HoldCount - before.HoldCount
		usagePages[area/meta.AreasPerUsagePage].SetUsed(area, after.UsedBlocks)
	}
	for pageIndex, page := range usagePages {
		operation.Put(meta.ClassAreaUsage.Key(pageIndex), page)
	}
	return m.commit(&operation)
}
