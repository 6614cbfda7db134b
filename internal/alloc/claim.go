package alloc

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// candidateCount spreads concurrent claims over several areas.
	candidateCount     = 32
	candidateLifetime  = 2 * time.Second
	usagePagesPerRead  = 8
	shortagePoll       = 100 * time.Millisecond
	shortageProbeLimit = 256
	// freeTimeout covers a dead member's horizon, which holds back frees until it is fenced.
	freeTimeout    = 15 * time.Second
	releaseTimeout = 2 * idleTimeout
)

var errNoCandidate = errors.New("no claimable area has enough free blocks")

type candidate struct{ area, freeBlocks uint64 }

// areaSearch is the state of claims, guarded by Allocator.claiming.
type areaSearch struct {
	candidates []candidate
	searchedAt time.Duration
	// shortageRevision is the revision at which a wait for space last timed out.
	shortageRevision int64
}

// claimAhead claims an area before the active one runs out. On a full volume it searches only once
// in each candidateLifetime.
func (a *Allocator) claimAhead() {
	if err := a.claimArea(a.incarnation.Lifetime, meta.CountBlocks(meta.ChunkSize)); err != nil {
		a.search.candidates = nil
		a.mutex.Lock()
		a.nextClaimAhead = a.incarnation.Now() + candidateLifetime
		a.mutex.Unlock()
	}
}

// claimOrWait claims an area, and waits for one while deleted or unused space is on its way back.
// The timeout counts from start, so queued callers do not each add one and exceed a recall's deadline.
func (a *Allocator) claimOrWait(ctx context.Context, blockCount uint64, start, writeStart time.Duration) error {
	for {
		if err := a.claimArea(ctx, blockCount); !errors.Is(err, errNoCandidate) {
			return err
		}
		timeout, err := a.getShortageTimeout(ctx)
		if err != nil {
			return err
		}
		if now := a.incarnation.Now(); now-start >= timeout || now-writeStart >= freeTimeout {
			// The last merge may have finished after the search above.
			if err := a.claimArea(ctx, blockCount); !errors.Is(err, errNoCandidate) {
				return err
			}
			a.search.shortageRevision = a.incarnation.Client.GetRevision()
			return syscall.ENOSPC
		}
		if err := wait.Sleep(ctx, shortagePoll); err != nil {
			return err
		}
	}
}

// getShortageTimeout returns how long it is worth waiting for space. Orphans and owners that
// outlasted an earlier wait do not count again.
func (a *Allocator) getShortageTimeout(ctx context.Context) (time.Duration, error) {
	probe := func(class meta.Class) kv.Query {
		return kv.Query{Span: kv.Prefix(class.Key()), Limit: shortageProbeLimit, KeysOnly: true}
	}
	snapshot, err := a.incarnation.Client.Read(ctx, probe(meta.ClassFreeLog), probe(meta.ClassOrphan), probe(meta.ClassAreaOwner))
	if err != nil {
		return 0, err
	}
	isNew := func(pair kv.Pair) bool { return pair.ModRevision > a.search.shortageRevision }
	switch {
	case len(snapshot.Results[0].Pairs) > 0 || slices.ContainsFunc(snapshot.Results[1].Pairs, isNew):
		return freeTimeout, nil
	case slices.ContainsFunc(snapshot.Results[2].Pairs, isNew):
		return releaseTimeout, nil
	}
	return 0, nil
}

func (a *Allocator) claimArea(ctx context.Context, blockCount uint64) error {
	for {
		if len(a.search.candidates) == 0 || a.incarnation.Now()-a.search.searchedAt > candidateLifetime {
			candidates, err := a.findCandidates(ctx, blockCount)
			if err != nil {
				return err
			} else if len(candidates) == 0 {
				return errNoCandidate
			}
			a.search.candidates, a.search.searchedAt = candidates, a.incarnation.Now()
		}
		index := a.search.candidates[0].area
		a.search.candidates = a.search.candidates[1:]
		err := a.takeOwnership(index, blockCount)
		if !errors.Is(err, kv.ErrConflict) {
			return err
		}
		a.search.candidates = nil
	}
}

// takeOwnership returns kv.ErrConflict if the area has an owner or fewer than blockCount free blocks.
func (a *Allocator) takeOwnership(index, blockCount uint64) error {
	var operation kv.Operation
	operation.RequireRevision(meta.ClassAreaOwner.Key(index), 0)
	operation.Put(meta.ClassAreaOwner.Key(index), meta.AreaOwner{Incarnation: a.incarnation.ID}.Encode())
	if _, err := a.incarnation.Committer.Commit(&operation); err != nil {
		return err
	}
	area := &ownedArea{index: index}
	err := a.loadFreeRuns(area)
	if err == nil && area.freeBlocks < blockCount {
		err = kv.ErrConflict
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if area.isRetired = err != nil; area.isRetired {
		a.releaseIfFinished(area)
		return err
	}
	a.areas[index] = area
	a.active = append(a.active, area)
	a.lastUsed = a.incarnation.Now()
	return nil
}

func (a *Allocator) loadFreeRuns(area *ownedArea) error {
	pair, err := a.incarnation.Client.ReadKey(a.incarnation.Lifetime, meta.ClassAreaBitmap.Key(area.index))
	if err != nil {
		return err
	}
	bitmap, err := a.volume.DecodeBitmap(pair)
	if err != nil {
		return err
	}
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
// sparse disk file small, or else the emptiest.
func (a *Allocator) findCandidates(ctx context.Context, blockCount uint64) ([]candidate, error) {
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
	for area, goodCount := uint64(0), 0; area < volume.AreaCount && goodCount < candidateCount; area++ {
		pageIndex := area / meta.AreasPerUsagePage
		if area%(meta.AreasPerUsagePage*usagePagesPerRead) == 0 {
			if pages, err = a.readUsagePages(ctx, pageIndex); err != nil {
				return nil, err
			}
		}
		freeBlocks := volume.AreaBlocks - min(pages[pageIndex%usagePagesPerRead].GetUsed(area), volume.AreaBlocks)
		if !isOwned[area] && freeBlocks >= blockCount {
			candidates = append(candidates, candidate{area, freeBlocks})
			if freeBlocks >= mostlyEmpty {
				goodCount++
			}
		}
	}
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Compare(y.freeBlocks, x.freeBlocks) })
	candidates = candidates[:min(len(candidates), candidateCount)]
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
