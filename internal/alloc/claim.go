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
)

var errNoCandidate = errors.New("the claimable areas have too few free blocks")

type candidate struct{ area, freeBlocks uint64 }

// areaSearch is the state of claims, guarded by Allocator.claiming.
type areaSearch struct {
	candidates []candidate
	searchedAt time.Duration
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
	for {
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
		}
		a.search.candidates = nil
	}
}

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

// findCandidates returns unowned areas in random order: the first mostly empty ones, which keeps a
// sparse disk file small, or else the emptiest. It returns errNoCandidate if all unowned areas have fewer than minBlocks free.
func (a *Allocator) findCandidates(ctx context.Context, minBlocks uint64) ([]candidate, error) {
	snapshot, err := a.incarnation.Client.Read(ctx,
		kv.Get(meta.ClassVolume.Key()), kv.Query{Span: kv.Prefix(meta.ClassAreaOwner.Key()), KeysOnly: true})
	if err != nil {
		return nil, err
	}
	volume, err := meta.DecodeVolume(snapshot.Results[0].GetFirst()) // The volume may have grown.
	if err != nil {
		return nil, err
	}
	isOwned := map[uint64]bool{}
	for _, pair := range snapshot.Results[1].Pairs {
		isOwned[meta.GetKeyNumber(pair.Key, 0)] = true
	}
	mostlyEmpty := volume.AreaBlocks * 3 / 4
	var candidates []candidate
	var pages []meta.UsagePage
	var goodCount int
	var area, totalBlocks uint64
	for ; area < volume.AreaCount && (goodCount < candidateCount || totalBlocks < minBlocks); area++ {
		pageIndex := area / meta.AreasPerUsagePage
		if area%(meta.AreasPerUsagePage*usagePagesPerRead) == 0 {
			if pages, err = a.readUsagePages(ctx, pageIndex); err != nil {
				return nil, err
			}
		}
		freeBlocks := volume.AreaBlocks - min(pages[pageIndex%usagePagesPerRead].GetUsed(area), volume.AreaBlocks)
		if !isOwned[area] && freeBlocks > 0 {
			candidates, totalBlocks = append(candidates, candidate{area, freeBlocks}), totalBlocks+freeBlocks
			if freeBlocks >= mostlyEmpty {
				goodCount++
			}
		}
	}
	a.demandLimit.Store((totalBlocks + (volume.AreaCount-area)*volume.AreaBlocks) / demandShare)
	if totalBlocks < minBlocks {
		return nil, errNoCandidate
	}
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Compare(y.freeBlocks, x.freeBlocks) })
	// A claim of an area costs the same whatever it yields, so those far below the best are left.
	count := min(len(candidates), candidateCount)
	for goodCount == 0 && count < min(len(candidates), fragmentedCandidateCount) && candidates[count].freeBlocks >= candidates[0].freeBlocks/2 {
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
