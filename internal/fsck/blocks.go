package fsck

import (
	"context"
	"fmt"
	"maps"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// blockSet is a set of blocks, with a bitmap for each area that has any. It is not safe for
// concurrent use.
type blockSet struct {
	volume  meta.Volume
	bitmaps map[uint64]meta.Bitmap
}

func newBlockSet(volume meta.Volume) blockSet { return blockSet{volume, map[uint64]meta.Bitmap{}} }

// setRun adds or removes a run, which lies within one area.
func (s blockSet) setRun(run meta.Run, isMember bool) {
	area := s.volume.GetArea(run.Block)
	if s.bitmaps[area] == nil {
		s.bitmaps[area] = make(meta.Bitmap, s.volume.AreaBlocks/8)
	}
	s.bitmaps[area].SetUsed(run.Block-s.volume.GetFirstBlock(area), run.Count, isMember)
}

// countInRun returns how many blocks of a run, which lies within one area, are in the set.
func (s blockSet) countInRun(run meta.Run) (blockCount uint64) {
	area := s.volume.GetArea(run.Block)
	if bitmap := s.bitmaps[area]; bitmap != nil {
		first := run.Block - s.volume.GetFirstBlock(area)
		for index := first; index < first+run.Count; index++ {
			if bitmap.IsUsed(index) {
				blockCount++
			}
		}
	}
	return blockCount
}

// isValidRun reports whether a run lies within one area of the volume.
func isValidRun(volume meta.Volume, run meta.Run) bool {
	area := volume.GetArea(run.Block)
	return area < volume.AreaCount && area == volume.GetArea(run.GetEnd()-1)
}

func (s blockSet) countBlocks() (blockCount uint64) {
	for _, bitmap := range s.bitmaps {
		blockCount += bitmap.CountUsed()
	}
	return blockCount
}

// addHolds returns the union of s and the snapshot holds in span, and their number. It shares the unchanged bitmaps with s.
func (s blockSet) addHolds(ctx context.Context, client *kv.Client, span kv.Span) (union blockSet, holdCount uint64, err error) {
	union = blockSet{s.volume, maps.Clone(s.bitmaps)}
	for pair, err := range client.Scan(ctx, span) {
		if err != nil {
			return blockSet{}, 0, err
		}
		area := meta.GetKeyNumber(pair.Key, 0)
		union.bitmaps[area] = s.volume.AddHolds(union.bitmaps[area], []kv.Pair{pair})
		holdCount++
	}
	return union, holdCount, nil
}

// intersectBitmap clears the bits of bitmap that are not set in other, which may be nil.
func intersectBitmap(bitmap, other meta.Bitmap) {
	for index := range bitmap {
		if other == nil {
			bitmap[index] = 0
		} else {
			bitmap[index] &= other[index]
		}
	}
}

// allocationState is the used blocks of the areas of one usage page, at one revision.
type allocationState struct {
	used blockSet
	// versions has a number for each area with used blocks. It changes whenever a free is merged
	// into that area, which must happen before a block is reused.
	versions map[uint64]int64
	// holdCount and heldBlocks are as in meta.MergeState, whose key had mergeRevision after they were counted.
	holdCount, heldBlocks uint64
	mergeRevision         int64
}

// readAllocationState combines bitmaps and logs as meta.MergeState describes, and checks the usage page.
func (c *checker) readAllocationState(ctx context.Context, volume meta.Volume, pageIndex uint64) (allocationState, error) {
	firstArea, endArea := pageIndex*meta.AreasPerUsagePage, (pageIndex+1)*meta.AreasPerUsagePage
	snapshot, err := c.client.ReadAlone(ctx,
		kv.Query{Span: kv.Span{Start: meta.ClassAreaBitmap.Key(firstArea), End: meta.ClassAreaBitmap.Key(endArea)}},
		kv.Get(meta.ClassAreaUsage.Key(pageIndex)), kv.Get(meta.ClassMergeState.Key()),
		kv.List(meta.ClassFreeLog.Key()), kv.List(meta.ClassAllocationLog.Key()), kv.List(meta.ClassSequence.Key()),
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
	var earlyFrees, lateFrees []kv.Pair
	for _, pair := range snapshot.Results[3].Pairs {
		if pair.ModRevision <= mergeState.FreeBound {
			earlyFrees = append(earlyFrees, pair)
		} else {
			lateFrees = append(lateFrees, pair)
		}
	}
	applyLog := func(pairs []kv.Pair, isUsed bool) {
		for _, pair := range pairs {
			runs, err := volume.DecodeRuns(pair)
			c.checkDecoded(pair, err)
			for _, run := range runs {
				if area := volume.GetArea(run.Block); area >= firstArea && area < endArea && (isUsed || !mergeState.IsMerged(run, pair.ModRevision)) {
					if state.used.setRun(run, isUsed); state.versions[area] == 0 {
						state.versions[area] = -1 - mergePair.ModRevision // The area has no stored bitmap.
					}
				}
			}
		}
	}
	applyLog(earlyFrees, false)
	inline, _ := meta.DecodeInlineLogs(snapshot.Results[5].Pairs) // checkControlKeys reports corrupt values.
	applyLog(append(snapshot.Results[4].Pairs, kv.Pair{Key: meta.ClassSequence.Key(), Value: meta.EncodeRuns(inline.Allocations)}), true)
	applyLog(lateFrees, false)
	return state, nil
}

// checkDecoded reports whether err is nil, and adds a violation for pair if not.
func (c *checker) checkDecoded(pair kv.Pair, err error) bool {
	if err != nil {
		c.findings.add(KindCorruptRecord, pair.Key, 0, err.Error())
	}
	return err == nil
}

func (c *checker) checkUsagePage(pageIndex uint64, pair kv.Pair, stored blockSet) {
	page, err := meta.DecodeUsagePage(pair)
	if !c.checkDecoded(pair, err) {
		return
	}
	for area := pageIndex * meta.AreasPerUsagePage; area < (pageIndex+1)*meta.AreasPerUsagePage; area++ {
		if usedBlocks := stored.bitmaps[area].CountUsed(); usedBlocks != page.GetUsed(area) {
			c.findings.add(KindUsage, meta.ClassAreaUsage.Key(pageIndex), 0,
				fmt.Sprintf("usage page %d counts %d blocks in area %d, but its bitmap has %d", pageIndex, page.GetUsed(area), area, usedBlocks))
		}
	}
}

// checkUsageTotal takes the merge state and all usage pages at one revision.
func (c *checker) checkUsageTotal(mergePair kv.Pair, usagePairs []kv.Pair) {
	var usedBlocks uint64
	for _, pair := range usagePairs {
		page, err := meta.DecodeUsagePage(pair)
		if !c.checkDecoded(pair, err) {
			return
		}
		for area := range uint64(meta.AreasPerUsagePage) {
			usedBlocks += page.GetUsed(area)
		}
	}
	if state, err := meta.DecodeMergeState(mergePair); c.checkDecoded(mergePair, err) && state.UsedBlocks != usedBlocks {
		c.findings.add(KindUsage, meta.ClassMergeState.Key(), 0,
			fmt.Sprintf("the volume counts %d used blocks, but its usage pages count %d", state.UsedBlocks, usedBlocks))
	}
}
