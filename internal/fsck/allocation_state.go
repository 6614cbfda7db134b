package fsck

import (
	"context"
	"maps"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// allocationState is the used blocks of the areas of one usage page, at one revision.
type allocationState struct {
	// used includes freed blocks if pendingFrees is not nil.
	used         blockSet
	pendingFrees *freeFilter
	// versions has a number for each area with used blocks. It changes whenever a free is merged
	// into that area, which must happen before a block is reused.
	versions map[uint64]int64
	// holdCount and heldBlocks are as in meta.MergeState, whose key had mergeRevision after they were counted.
	holdCount, heldBlocks uint64
	mergeRevision         int64
}

// freeFilter tells which frees apply to an allocationState that was read at revision.
type freeFilter struct {
	revision   int64
	mergeState meta.MergeState
	// allocated has the blocks in the allocation logs, which follow the frees up to mergeState.FreeBound.
	allocated blockSet
}

// removeRun removes from blocks what a record at revision frees.
func (f *freeFilter) removeRun(blocks blockSet, run meta.Run, revision int64) {
	if revision > f.revision || f.mergeState.IsMerged(run, revision) || blocks.bitmaps[blocks.volume.GetArea(run.Block)] == nil {
		return
	} else if revision > f.mergeState.FreeBound || f.allocated.countInRun(run) == 0 {
		blocks.setRun(run, false)
		return
	}
	for block := run.Block; block < run.GetEnd(); block++ {
		if single := (meta.Run{Block: block, Count: 1}); f.allocated.countInRun(single) == 0 {
			blocks.setRun(single, false)
		}
	}
}

func getBitmapSpan(pageIndex uint64) kv.Span {
	return kv.Span{Start: meta.ClassAreaBitmap.Key(pageIndex * meta.AreasPerUsagePage), End: meta.ClassAreaBitmap.Key((pageIndex + 1) * meta.AreasPerUsagePage)}
}

// getMissingBitmapVersion returns the version of each area without a stored bitmap.
func getMissingBitmapVersion(mergePair kv.Pair) int64 { return -1 - mergePair.ModRevision }

// readAllocationState combines bitmaps and logs as meta.MergeState describes, and checks the usage page. It leaves a free log
// of several pages to removePendingFrees, so that all usage pages share one scan.
func (c *checker) readAllocationState(ctx context.Context, volume meta.Volume, pageIndex uint64) (allocationState, error) {
	firstArea, endArea := pageIndex*meta.AreasPerUsagePage, (pageIndex+1)*meta.AreasPerUsagePage
	snapshot, err := c.client.ReadAlone(ctx,
		kv.Query{Span: getBitmapSpan(pageIndex)}, kv.Get(meta.ClassAreaUsage.Key(pageIndex)), kv.Get(meta.ClassMergeState.Key()),
		meta.GetFreeLogQuery(), kv.List(meta.ClassAllocationLog.Key()), kv.List(meta.ClassSequence.Key()),
		kv.Query{Span: meta.ClassSnapshotHold.GetSpan(), Limit: 1, KeysOnly: true})
	if err != nil {
		return allocationState{}, err
	}
	state := allocationState{used: newBlockSet(volume), versions: map[uint64]int64{}}
	for _, pair := range snapshot.Results[0].Pairs {
		if bitmap, err := volume.DecodeBitmap(pair); c.checkDecoded(pair, err) {
			area := meta.GetKeyNumber(pair.Key, 0)
			state.used.bitmaps[area], state.versions[area] = bitmap, pair.ModRevision
		}
	}
	// The holds can exceed the size of one response. Each change to them rewrites the usage page.
	occupied, holdCount, err := state.used.addHolds(ctx, c.client, kv.Span{Start: meta.ClassSnapshotHold.Key(firstArea), End: meta.ClassSnapshotHold.Key(endArea)})
	if err != nil {
		return allocationState{}, err
	}
	later, err := records.ReadKeys(ctx, c.client, meta.ClassAreaUsage.Key(pageIndex), meta.ClassMergeState.Key())
	if err != nil {
		return allocationState{}, err
	}
	state.holdCount, state.heldBlocks, state.mergeRevision = holdCount, occupied.countBlocks()-state.used.countBlocks(), later[1].ModRevision
	if usagePair := snapshot.Results[1].GetFirst(); len(snapshot.Results[6].Pairs) == 0 {
		c.checkUsagePage(pageIndex, usagePair, state.used)
	} else if usagePair.ModRevision == later[0].ModRevision {
		c.checkUsagePage(pageIndex, usagePair, occupied)
	}
	mergePair := snapshot.Results[2].GetFirst()
	mergeState, _ := meta.DecodeMergeState(mergePair) // checkUsageTotal reports an error.
	filter := &freeFilter{snapshot.Revision, mergeState, newBlockSet(volume)}
	inline, _ := meta.DecodeInlineLogs(snapshot.Results[5].Pairs) // checkControlKeys reports corrupt values.
	for _, pair := range append(snapshot.Results[4].Pairs, kv.Pair{Key: meta.ClassSequence.Key(), Value: meta.EncodeRuns(inline.Allocations)}) {
		runs, err := volume.DecodeRuns(pair)
		c.checkDecoded(pair, err)
		for _, run := range runs {
			if area := volume.GetArea(run.Block); area >= firstArea && area < endArea {
				filter.allocated.setRun(run, true)
				if state.used.setRun(run, true); state.versions[area] == 0 {
					state.versions[area] = getMissingBitmapVersion(mergePair)
				}
			}
		}
	}
	if snapshot.Results[3].More {
		state.pendingFrees = filter
		return state, nil
	}
	return state, c.removeFrees(ctx, state.used, snapshot.Results[3], map[uint64]*freeFilter{pageIndex: filter})
}

// removePendingFrees applies the free log to those of blocks that lie in the usage pages of filtersByPage. It misses a free only if
// that is merged meanwhile, which changes the version of its area.
func (c *checker) removePendingFrees(ctx context.Context, blocks blockSet, filtersByPage map[uint64]*freeFilter) error {
	if maps.DeleteFunc(filtersByPage, func(_ uint64, filter *freeFilter) bool { return filter == nil }); len(filtersByPage) == 0 {
		return nil
	}
	snapshot, err := c.client.ReadAlone(ctx, meta.GetFreeLogQuery())
	if err != nil {
		return err
	}
	return c.removeFrees(ctx, blocks, snapshot.Results[0], filtersByPage)
}

func (c *checker) removeFrees(ctx context.Context, blocks blockSet, firstPage kv.Result, filtersByPage map[uint64]*freeFilter) error {
	for pair, err := range meta.ScanFreeLog(ctx, c.client, firstPage) {
		if err != nil {
			return err
		}
		runs, err := blocks.volume.DecodeRuns(pair)
		if err != nil && !isOlderThanAll(pair, filtersByPage) {
			continue // The record may lie in space that the volume has grown by.
		}
		c.checkDecoded(pair, err)
		for _, run := range runs {
			if filter := filtersByPage[blocks.volume.GetArea(run.Block)/meta.AreasPerUsagePage]; filter != nil {
				filter.removeRun(blocks, run, pair.ModRevision)
			}
		}
	}
	return nil
}

func isOlderThanAll(pair kv.Pair, filtersByPage map[uint64]*freeFilter) bool {
	for _, filter := range filtersByPage {
		if pair.ModRevision > filter.revision {
			return false
		}
	}
	return true
}

// readVersions returns allocationState.versions for areas, which lie in one usage page.
func (c *checker) readVersions(ctx context.Context, pageIndex uint64, areas []uint64) (map[uint64]int64, error) {
	snapshot, err := c.client.ReadAlone(ctx, kv.Query{Span: getBitmapSpan(pageIndex), KeysOnly: true}, kv.Get(meta.ClassMergeState.Key()))
	if err != nil {
		return nil, err
	}
	versions := map[uint64]int64{}
	for _, area := range areas {
		versions[area] = getMissingBitmapVersion(snapshot.Results[1].GetFirst())
	}
	for _, pair := range snapshot.Results[0].Pairs {
		versions[meta.GetKeyNumber(pair.Key, 0)] = pair.ModRevision
	}
	return versions, nil
}
