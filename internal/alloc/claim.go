package alloc

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// candidateCount spreads concurrent claims over several areas.
	candidateCount = 32
	// fragmentedCandidateCount applies when the best areas are mostly used, so that a claim takes many.
	fragmentedCandidateCount = 256
	maxAreasPerClaim         = 32
	// demandShare is the inverse of the share of the claimable blocks that a node claims ahead at most.
	demandShare       = 16
	candidateLifetime = 2 * time.Second
	usagePagesPerRead = 8
	// nearbyAreaCount is the number of areas from the start of a search whose owners it reads first.
	nearbyAreaCount = 256
	// crowdedOwnerCount is the number of owned areas in one search from which the next searches start further apart.
	crowdedOwnerCount = nearbyAreaCount - candidateCount
	// crowdedConflictCount is the same for the consecutive claims that other nodes have won.
	crowdedConflictCount = 2
	// spreadDecay is the inverse of the share that the spread loses with a search that meets few owners.
	spreadDecay = 8
)

var errNoCandidate = errors.New("the claimable areas have too few free blocks")

type candidate struct{ area, freeBlocks uint64 }

// areaSearch is the state of claims, guarded by Allocator.claiming.
type areaSearch struct {
	candidates []candidate
	searchedAt time.Duration
	// A search starts at a random area up to spread. That is 0 unless many nodes claim, which keeps a sparse disk file small.
	spread uint64
	// reclaimedUntil is the boot time at which the last wait that ended without space began.
	reclaimedUntil time.Duration
	// shortageRevision is the revision at which that wait ended.
	shortageRevision int64
	// mayCompactUntil is the boot time until which a compaction of shared appends may compete for blocks.
	mayCompactUntil time.Duration
	// ownerWait outlasts a claim. On a full volume, each failed write frees a little space that the next one claims, so
	// a wait that started again after each claim would multiply by the number of writers.
	ownerWait stageProgress
}

// claimAhead claims areas before the active ones run out. On a full volume it searches only once
// in each candidateLifetime.
func (a *Allocator) claimAhead() {
	if err := a.claimAreas(a.incarnation.Lifetime, meta.CountBlocks(meta.ChunkSize)); err != nil {
		a.search.candidates = nil
		a.mutex.Lock()
		a.nextClaimAhead = a.incarnation.Now() + candidateLifetime
		a.mutex.Unlock()
	}
}

// claimAreas claims at least one area, and as many as cover the recent demand. The claims share a
// commit. It returns errNoCandidate if all claimable areas together have fewer than minBlocks free.
func (a *Allocator) claimAreas(ctx context.Context, minBlocks uint64) error {
	for conflictCount := 1; ; conflictCount++ {
		if len(a.search.candidates) == 0 || a.incarnation.Now()-a.search.searchedAt > candidateLifetime {
			candidates, err := a.findCandidates(ctx, minBlocks)
			if err != nil {
				return err
			}
			a.search.candidates, a.search.searchedAt = candidates, a.incarnation.Now()
		}
		_, demandBlocks := a.getSupply()
		var claims errgroup.Group
		var hasClaimed atomic.Bool
		for count, blockCount := 0, uint64(0); count < maxAreasPerClaim && len(a.search.candidates) > 0 && blockCount < max(minBlocks, demandBlocks); count++ {
			next := a.search.candidates[0]
			a.search.candidates, blockCount = a.search.candidates[1:], blockCount+next.freeBlocks
			claims.Go(func() error {
				err := a.takeOwnership(next.area)
				hasClaimed.CompareAndSwap(false, err == nil)
				return err
			})
		}
		if err := claims.Wait(); hasClaimed.Load() {
			return nil
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		} else if conflictCount >= crowdedConflictCount {
			a.search.widenSpread(candidateCount)
		}
		a.search.candidates = nil
	}
}

// widenSpread follows a search or claim that has competed for areaCount areas.
func (s *areaSearch) widenSpread(areaCount uint64) { s.spread = max(2*s.spread, 4*areaCount) }

// takeOwnership returns kv.ErrConflict if the area has an owner or no free block.
func (a *Allocator) takeOwnership(index uint64) error {
	var operation kv.Operation
	operation.RequireRevision(meta.ClassAreaOwner.Key(index), 0)
	operation.Put(meta.ClassAreaOwner.Key(index), meta.AreaOwner{Incarnation: a.incarnation.ID}.Encode())
	if _, err := a.incarnation.Committer.Commit(&operation); err != nil {
		return err
	}
	area := &ownedArea{index: index}
	err := a.loadFreeRuns(area)
	if err == nil && area.freeBlocks == 0 {
		err = kv.ErrConflict
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if area.isRetired = err != nil; area.isRetired {
		a.releaseIfFinished(area)
		return err
	}
	a.areas[index] = area
	a.active, a.freeBlocks, area.claimedAt = append(a.active, area), a.freeBlocks+area.freeBlocks, a.incarnation.Now()
	return nil
}

func (a *Allocator) loadFreeRuns(area *ownedArea) error {
	snapshot, err := a.incarnation.Client.Read(a.incarnation.Lifetime,
		kv.Get(meta.ClassAreaBitmap.Key(area.index)), kv.List(meta.ClassSnapshotHold.Key(area.index)))
	if err != nil {
		return err
	}
	bitmap, err := a.volume.DecodeBitmap(snapshot.Results[0].GetFirst())
	if err != nil {
		return err
	}
	bitmap = a.volume.AddHolds(bitmap, snapshot.Results[1].Pairs)
	for index := range a.volume.AreaBlocks {
		if bitmap.IsUsed(index) {
			continue
		}
		area.freeBlocks++
		block := a.volume.GetFirstBlock(area.index) + index
		if last := len(area.free) - 1; last >= 0 && area.free[last].GetEnd() == block {
			area.free[last].Count++
		} else {
			area.free = append(area.free, meta.Run{Block: block, Count: 1})
		}
	}
	return nil
}

// areaScan is the state of one search.
type areaScan struct {
	volume    meta.Volume
	minBlocks uint64
	// candidates have totalBlocks free, and goodCount of them are mostly empty.
	candidates                            []candidate
	goodCount                             int
	totalBlocks, scannedCount, ownedCount uint64
	// pages starts at the usage page firstPage.
	pages     []meta.UsagePage
	firstPage uint64
}

func (s *areaScan) isSatisfied() bool {
	return s.goodCount >= candidateCount && s.totalBlocks >= s.minBlocks
}

func queryOwners(firstArea, endArea uint64) kv.Query {
	return kv.Query{Span: kv.Span{Start: meta.ClassAreaOwner.Key(firstArea), End: meta.ClassAreaOwner.Key(endArea)}, KeysOnly: true}
}

// scanAreas adds the candidates from firstArea until endArea, or until scan is satisfied. owners is the result of queryOwners.
func (a *Allocator) scanAreas(ctx context.Context, scan *areaScan, firstArea, endArea uint64, owners []kv.Pair) (err error) {
	areaBlocks := scan.volume.AreaBlocks
	for area := firstArea; area < endArea && !scan.isSatisfied(); area++ {
		if scan.scannedCount++; len(owners) > 0 && meta.GetKeyNumber(owners[0].Key, 0) == area {
			owners, scan.ownedCount = owners[1:], scan.ownedCount+1
			continue
		}
		pageIndex := area / meta.AreasPerUsagePage
		if pageIndex < scan.firstPage || pageIndex >= scan.firstPage+uint64(len(scan.pages)) {
			if scan.pages, err = a.readUsagePages(ctx, pageIndex); err != nil {
				return err
			}
			scan.firstPage = pageIndex
		}
		if freeBlocks := areaBlocks - min(scan.pages[pageIndex-scan.firstPage].GetUsed(area), areaBlocks); freeBlocks > 0 {
			scan.candidates, scan.totalBlocks = append(scan.candidates, candidate{area, freeBlocks}), scan.totalBlocks+freeBlocks
			if freeBlocks >= areaBlocks*3/4 {
				scan.goodCount++
			}
		}
	}
	return nil
}

// scanVolume visits each area at most once, from a start within the spread.
func (a *Allocator) scanVolume(ctx context.Context, minBlocks uint64) (*areaScan, error) {
	a.search.spread = min(a.search.spread, max(a.volume.AreaCount, nearbyAreaCount)-nearbyAreaCount)
	start := rand.Uint64N(a.search.spread + 1)
	snapshot, err := a.incarnation.Client.Read(ctx, kv.Get(meta.ClassVolume.Key()), queryOwners(start, start+nearbyAreaCount))
	if err != nil {
		return nil, err
	}
	scan := &areaScan{minBlocks: minBlocks}
	if scan.volume, err = meta.DecodeVolume(snapshot.Results[0].GetFirst()); err != nil { // The volume may have grown.
		return nil, err
	}
	nearbyEnd := min(start+nearbyAreaCount, scan.volume.AreaCount)
	if err := a.scanAreas(ctx, scan, start, nearbyEnd, snapshot.Results[1].Pairs); err != nil || scan.isSatisfied() || scan.scannedCount == scan.volume.AreaCount {
		return scan, err
	}
	if snapshot, err = a.incarnation.Client.Read(ctx, queryOwners(nearbyEnd, scan.volume.AreaCount+1), queryOwners(0, max(start, 1))); err != nil {
		return nil, err
	} else if err := a.scanAreas(ctx, scan, nearbyEnd, scan.volume.AreaCount, snapshot.Results[0].Pairs); err != nil {
		return nil, err
	}
	return scan, a.scanAreas(ctx, scan, 0, start, snapshot.Results[1].Pairs)
}

// findCandidates returns unowned areas in random order: the first mostly empty ones from the start of the search, or else the
// emptiest. It returns errNoCandidate if all unowned areas have fewer than minBlocks free.
func (a *Allocator) findCandidates(ctx context.Context, minBlocks uint64) ([]candidate, error) {
	scan, err := a.scanVolume(ctx, minBlocks)
	if err != nil {
		return nil, err
	}
	a.demandLimit.Store((scan.totalBlocks + (scan.volume.AreaCount-scan.scannedCount)*scan.volume.AreaBlocks) / demandShare)
	if scan.totalBlocks < minBlocks {
		return nil, errNoCandidate
	} else if scan.ownedCount >= crowdedOwnerCount {
		a.search.widenSpread(scan.ownedCount)
	} else if scan.ownedCount < candidateCount/2 {
		a.search.spread = a.search.spread * (spreadDecay - 1) / spreadDecay
	}
	candidates := scan.candidates
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Compare(y.freeBlocks, x.freeBlocks) })
	// A claim of an area costs the same whatever it yields, so those far below the best are left.
	count := min(len(candidates), candidateCount)
	maxCount := min(len(candidates), int(a.search.spread)) // All nodes find the same emptiest areas, wherever they start.
	if scan.goodCount == 0 {
		maxCount = max(maxCount, min(len(candidates), fragmentedCandidateCount))
	}
	for count < maxCount && candidates[count].freeBlocks >= candidates[0].freeBlocks/2 {
		count++
	}
	candidates = candidates[:count]
	rand.Shuffle(len(candidates), func(x, y int) { candidates[x], candidates[y] = candidates[y], candidates[x] })
	return candidates, nil
}

func (a *Allocator) readUsagePages(ctx context.Context, firstIndex uint64) ([]meta.UsagePage, error) {
	queries := make([]kv.Query, usagePagesPerRead)
	for offset := range queries {
		queries[offset] = kv.Get(meta.ClassAreaUsage.Key(firstIndex + uint64(offset)))
	}
	snapshot, err := a.incarnation.Client.Read(ctx, queries...)
	pages := make([]meta.UsagePage, usagePagesPerRead)
	for offset := 0; offset < len(pages) && err == nil; offset++ {
		pages[offset], err = meta.DecodeUsagePage(snapshot.Results[offset].GetFirst())
	}
	return pages, err
}
