package fsck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// spacePass compares the blocks that one scan finds in extent maps with the used blocks, which it
// reads after revision and before the scan.
//
// A scanned pair that is no newer than revision existed from then until it was read. So its blocks
// must be used, and no other such pair may refer to them. A block that is used before and after the
// scan, and cannot have been reused in between, was referenced throughout, so the scan must find it.
type spacePass struct {
	*checker
	volume          meta.Volume
	revision        int64
	lastIncarnation uint64
	versions        map[uint64]int64
	// holdTotals has the HoldCount and HeldBlocks of the stored bitmaps and holds.
	holdTotals meta.MergeState
	// previous is the preceding pass, or nil. Its conflicts and undecided blocks are this pass's suspects.
	previous         *spacePass
	referencedBlocks atomic.Uint64

	mutex sync.Mutex
	// unreferenced starts as the used blocks.
	unreferenced blockSet
	// conflicts were referenced while not in unreferenced: they are free, or have two references.
	conflicts blockSet
	// used has the used blocks of the areas with previous conflicts, and owners the first key that
	// refers to each such conflict.
	used   blockSet
	owners map[uint64]string

	// undecided is set by finish.
	undecided blockSet
}

func startSpacePass(ctx context.Context, c *checker, previous *spacePass) (*spacePass, error) {
	snapshot, err := c.client.ReadAlone(ctx, kv.Get(meta.ClassVolume.Key()), kv.Get(meta.ClassIncarnation.Key()),
		kv.Get(meta.ClassMergeState.Key()), kv.List(meta.ClassAreaUsage.Key()))
	if err != nil {
		return nil, err
	}
	volume, err := meta.DecodeVolume(snapshot.Results[0].GetFirst())
	if err != nil {
		return nil, err
	}
	s := &spacePass{
		checker: c, volume: volume, revision: snapshot.Revision, versions: map[uint64]int64{}, previous: previous,
		unreferenced: newBlockSet(volume), conflicts: newBlockSet(volume), used: newBlockSet(volume),
		owners: map[uint64]string{}, undecided: newBlockSet(volume),
	}
	s.lastIncarnation, _ = meta.DecodeCounter(snapshot.Results[1].GetFirst().Value) // checkControlKeys reports an error.
	c.checkUsageTotal(snapshot.Results[2].GetFirst(), snapshot.Results[3].Pairs)
	mergePair, isUnchanged := snapshot.Results[2].GetFirst(), true
	filtersByPage := map[uint64]*freeFilter{}
	for pageIndex := uint64(0); pageIndex*meta.AreasPerUsagePage < volume.AreaCount; pageIndex++ {
		state, err := c.readAllocationState(ctx, volume, pageIndex)
		if err != nil {
			return nil, err
		}
		maps.Copy(s.unreferenced.bitmaps, state.used.bitmaps)
		maps.Copy(s.versions, state.versions)
		filtersByPage[pageIndex] = state.pendingFrees
		s.holdTotals.HoldCount += state.holdCount
		s.holdTotals.HeldBlocks += state.heldBlocks
		isUnchanged = state.mergeRevision == mergePair.ModRevision
	}
	if err := c.removePendingFrees(ctx, s.unreferenced, filtersByPage); err != nil {
		return nil, err
	} else if isUnchanged {
		c.checkHoldTotals(mergePair, s.holdTotals)
	}
	if previous != nil {
		for area := range previous.conflicts.bitmaps {
			s.used.bitmaps[area] = slices.Clone(s.unreferenced.bitmaps[area])
		}
	}
	return s, nil
}

// addReferences takes the chunks of pair. It is safe for concurrent use.
func (s *spacePass) addReferences(pair kv.Pair, chunks []meta.Chunk) {
	if len(chunks) == 0 {
		return
	}
	isStable := pair.ModRevision <= s.revision
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, chunk := range chunks {
		s.referencedBlocks.Add(chunk.CountBlocks())
		for _, run := range chunk.Runs {
			if !isValidRun(s.volume, run) {
				if isStable { // A newer pair may lie in space that the volume has grown by.
					s.findings.addForKey(KindUnallocated, pair.Key, fmt.Sprintf("the %d blocks from %d are not within one area of the volume", run.Count, run.Block))
				}
				continue
			}
			if isStable && s.unreferenced.countInRun(run) != run.Count {
				s.conflicts.setRun(run, true)
			}
			s.unreferenced.setRun(run, false)
			if isStable && s.previous != nil && s.previous.conflicts.countInRun(run) > 0 {
				s.confirmConflict(pair.Key, run)
			}
		}
	}
}

func (s *spacePass) confirmConflict(key string, run meta.Run) {
	if usedCount := s.used.countInRun(run); usedCount != run.Count {
		s.findings.addForKey(KindUnallocated, key, fmt.Sprintf("%d of the %d blocks from %d are in use, but recorded as free", run.Count-usedCount, run.Count, run.Block))
		return
	}
	for block := run.Block; block < run.GetEnd(); block++ {
		other, isOwned := s.owners[block]
		if !isOwned {
			s.owners[block] = key
			continue
		}
		s.findings.addForKey(KindOverlap, key, fmt.Sprintf("block %d is also used by inode %d", block, meta.GetKeyNumber(other, 0)))
		s.findings.addForKey(KindOverlap, other, fmt.Sprintf("block %d is also used by inode %d", block, meta.GetKeyNumber(key, 0)))
	}
}

// finish reports the leaks after the scan, and releases the memory that the next pass does not need.
func (s *spacePass) finish(ctx context.Context) error {
	areasByPage := map[uint64][]uint64{}
	for area, bitmap := range s.unreferenced.bitmaps {
		if s.previous != nil {
			intersectBitmap(bitmap, s.previous.undecided.bitmaps[area])
		}
		if bitmap.CountUsed() > 0 {
			areasByPage[area/meta.AreasPerUsagePage] = append(areasByPage[area/meta.AreasPerUsagePage], area)
		}
	}
	filtersByPage, versionsByPage := map[uint64]*freeFilter{}, map[uint64]map[uint64]int64{}
	for pageIndex, areas := range areasByPage {
		state, err := s.readAllocationState(ctx, s.volume, pageIndex)
		if err != nil {
			return err
		}
		filtersByPage[pageIndex], versionsByPage[pageIndex] = state.pendingFrees, state.versions
		for _, area := range areas {
			intersectBitmap(s.unreferenced.bitmaps[area], state.used.bitmaps[area])
		}
	}
	if err := s.removePendingFrees(ctx, s.unreferenced, filtersByPage); err != nil {
		return err
	}
	for pageIndex, areas := range areasByPage {
		versions := versionsByPage[pageIndex]
		if filtersByPage[pageIndex] != nil { // Only an area that has kept its version until now has had all of its frees removed.
			var err error
			if versions, err = s.readVersions(ctx, pageIndex, areas); err != nil {
				return err
			}
		}
		for _, area := range areas {
			bitmap := s.unreferenced.bitmaps[area]
			switch blockCount := bitmap.CountUsed(); {
			case blockCount == 0:
			case versions[area] == s.versions[area]:
				s.findings.add(KindLeak, meta.ClassAreaBitmap.Key(area), 0, fmt.Sprintf("%d blocks in area %d are recorded as used, but no file refers to them", blockCount, area))
			default:
				s.undecided.bitmaps[area] = bitmap
			}
		}
	}
	s.previous, s.unreferenced, s.used, s.owners, s.versions = nil, blockSet{}, blockSet{}, nil, nil
	return nil
}
