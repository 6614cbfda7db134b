package fsck

import (
	"context"
	"fmt"
	"maps"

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
