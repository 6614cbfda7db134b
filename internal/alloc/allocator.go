// Package alloc manages the space of a volume.
//
// A node claims areas and allocates in them without the store. The transaction that publishes data
// also logs the runs that became referenced and unreferenced. MergeLogs merges both logs into the
// areas' bitmaps, frees only once every read Horizon has passed them, and makes an area claimable
// again only after its owner's allocations are merged. Space that was allocated but never published
// is in no log, so it is free again when its area is next claimed, also after a crash.
//
// Lock order: Allocator.claiming, which is held across commits, then Allocator.mutex or Horizon.mutex. Those are leaves.
package alloc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/disk/straggler"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	idleTimeout = 2 * time.Second
	// contiguousSearchLimit is how many free runs are tried before a chunk is split.
	contiguousSearchLimit = 8
	// demandWindow outlasts a claim many times. An allocator keeps as many free blocks as it hands out in that time.
	demandWindow = 50 * time.Millisecond
	// shortagePercent is the use of the volume from which no area is kept for longer than idleTimeout.
	shortagePercent = 85
)

type ownedArea struct {
	index      uint64
	free       []meta.Run
	freeBlocks uint64
	// unfinishedBlocks were allocated, but may still be written or logged, or are being filled with zeros.
	unfinishedBlocks uint64
	isRetired        bool
	// isKept prevents the release; see KeepAreas.
	isKept    bool
	claimedAt time.Duration
	// firstHole is the block from which the free blocks may be holes of a sparse disk file, or 0 before a search.
	firstHole uint64
}

// demandMeter counts the blocks that were allocated in the current and the previous demandWindow.
type demandMeter struct {
	window            int64
	current, previous uint64
}

// add returns the larger of the two counts.
func (m *demandMeter) add(now time.Duration, blockCount uint64) uint64 {
	switch window := int64(now / demandWindow); window {
	case m.window:
	case m.window + 1:
		*m = demandMeter{window: window, previous: m.current}
	default:
		*m = demandMeter{window: window}
	}
	m.current += blockCount
	return max(m.current, m.previous)
}

// Allocator hands out the blocks of one incarnation's areas, each at most once.
//
// An area is released only when it is retired and all its allocations are finished, so no write or
// log record for it follows the release. claiming is taken before mutex.
type Allocator struct {
	incarnation *membership.Incarnation
	volume      meta.Volume
	// stripes is nil for a local disk.
	stripes *straggler.Monitor
	// demandLimit keeps a burst from claiming the space that other nodes need. Each search sets it.
	demandLimit                     atomic.Uint64
	isShort, isStalled, isContended atomic.Bool
	startPublishing                 atomic.Pointer[func()]
	isOpen                          func(inode uint64) bool

	claiming wait.Mutex
	search   areaSearch

	mutex sync.Mutex
	areas map[uint64]*ownedArea
	// active is in order of claim, and has freeBlocks in all.
	active     []*ownedArea
	freeBlocks uint64
	// reservedBlocks is the sum of all reservations, and at most freeBlocks.
	reservedBlocks uint64
	// retirementCutoff is the boot time before which the areas were claimed that are kept only for reservations.
	retirementCutoff time.Duration
	demand           demandMeter
	filler           holeFiller
	skipCredit       uint64
	lastUsed         time.Duration
	// nextClaimAhead delays background claims after one has failed.
	nextClaimAhead time.Duration
	// published has the latest arguments of NotePublication, oldest first.
	published []publishedChunk
}

// NewAllocator returns an allocator that owns no area yet.
func NewAllocator(incarnation *membership.Incarnation, volume meta.Volume) *Allocator {
	a := &Allocator{incarnation: incarnation, volume: volume, areas: map[uint64]*ownedArea{}, isOpen: func(uint64) bool { return true }}
	a.stripes, a.skipCredit = incarnation.Writer.GetStripeMonitor(), maxSkipCredit
	incarnation.EnableResumption(a.IsBlockInUse)
	incarnation.Repeat("release unused areas", idleTimeout/4, a.retireUnusedAreas)
	return a
}

// retireUnusedAreas gives up the areas of an idle node. On a nearly full volume a slow writer gives
// up its areas too, because they may hold the last free blocks.
func (a *Allocator) retireUnusedAreas(ctx context.Context) error {
	retireOldAreas := func(isShort bool) (hasOldArea bool) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		now := a.incarnation.Now()
		if isShort || now-a.lastUsed > idleTimeout {
			a.retirementCutoff = now - idleTimeout
			a.retireDueAreas()
		}
		return len(a.active) > 0 && now-a.active[0].claimedAt > idleTimeout
	}
	if !retireOldAreas(false) {
		return nil
	}
	usage, err := ReadUsage(ctx, a.incarnation.Client)
	if err == nil && usage.UsedBlocks*100 >= usage.TotalBlocks*shortagePercent && retireOldAreas(true) {
		a.requestPublication()
	}
	return err
}

// retireDueAreas requires mutex. It retires the areas before retirementCutoff that no reservation needs.
func (a *Allocator) retireDueAreas() {
	for len(a.active) > 0 && a.active[0].claimedAt < a.retirementCutoff && a.freeBlocks-a.active[0].freeBlocks >= a.reservedBlocks {
		a.retireFirstArea()
	}
}

// Allocate returns blockCount blocks, or syscall.ENOSPC. The caller must pass them to FinishAllocation.
// It waits as WaitForSpace does.
func (a *Allocator) Allocate(ctx context.Context, blockCount uint64, writeStart time.Duration) ([]meta.Run, error) {
	return a.AllocateReserved(ctx, nil, blockCount, writeStart)
}

// AllocateReserved is Allocate that first uses the blocks of reservation, which may be nil.
func (a *Allocator) AllocateReserved(ctx context.Context, reservation *Reservation, blockCount uint64, writeStart time.Duration) ([]meta.Run, error) {
	for {
		runs, filled, isLow := a.takeBlocks(reservation, blockCount)
		if runs != nil {
			if isLow && a.claiming.TryLock() {
				go func() {
					defer a.claiming.Unlock()
					a.claimAhead()
				}()
			}
			if filled != nil {
				<-filled
			}
			return runs, nil
		}
		if err := a.WaitForSpace(ctx, reservation.CountMissingBlocks(blockCount), writeStart); err != nil {
			return nil, err
		}
	}
}

// WaitForSpace returns once the active areas have blockCount unreserved blocks, which it does not reserve. It
// returns syscall.ENOSPC if the blocks that were deleted before boot time writeStart are not enough.
func (a *Allocator) WaitForSpace(ctx context.Context, blockCount uint64, writeStart time.Duration) error {
	for {
		if freeBlocks, _ := a.getSupply(); freeBlocks >= blockCount {
			return nil
		} else if err := a.claiming.Lock(ctx); err != nil {
			return err
		}
		err := a.claimOrWait(ctx, blockCount, writeStart)
		if a.claiming.Unlock(); err != nil {
			return err
		}
	}
}

// FinishAllocation reports that the chunks' writes have returned, and that they were either logged or never will be.
func (a *Allocator) FinishAllocation(chunks []meta.Chunk) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, chunk := range chunks {
		for _, run := range chunk.Runs {
			a.finishRunAllocation(run)
		}
	}
}

// finishRunAllocation requires mutex.
func (a *Allocator) finishRunAllocation(run meta.Run) {
	area := a.areas[a.volume.GetArea(run.Block)]
	area.unfinishedBlocks -= run.Count
	a.releaseIfFinished(area)
}

// getSupply returns the unreserved free blocks of the active areas, and how many were allocated lately.
func (a *Allocator) getSupply() (freeBlocks, demandBlocks uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.freeBlocks - a.reservedBlocks, min(a.demand.add(a.incarnation.Now(), 0), a.demandLimit.Load())
}

// takeBlocks returns nil if the active areas have fewer than blockCount blocks that are unreserved or in reservation. isLow asks for more areas.
// filled is the result of advanceFill.
func (a *Allocator) takeBlocks(reservation *Reservation, blockCount uint64) (runs []meta.Run, filled <-chan struct{}, isLow bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if reservation == nil {
		reservation = &Reservation{}
	}
	coveredCount := min(reservation.blockCount, blockCount)
	if a.freeBlocks-a.reservedBlocks < blockCount-coveredCount {
		return nil, nil, true
	}
	a.reservedBlocks -= coveredCount
	reservation.blockCount -= coveredCount
	a.lastUsed = a.incarnation.Now()
	demandBlocks := min(a.demand.add(a.lastUsed, blockCount), a.demandLimit.Load())
	a.skipSlowBlocks(blockCount)
	for a.freeBlocks -= blockCount; blockCount > 0; {
		area := a.active[0]
		count := min(blockCount, area.freeBlocks)
		if runs, blockCount = area.take(runs, count), blockCount-count; area.freeBlocks == 0 {
			a.retireFirstArea()
		}
	}
	unreservedCount := a.freeBlocks - a.reservedBlocks
	isLow = unreservedCount < demandBlocks || (len(a.active) <= 1 && unreservedCount < a.volume.AreaBlocks/2)
	return runs, a.advanceFill(runs), isLow && a.lastUsed >= a.nextClaimAhead
}

// take appends blockCount of the area's free blocks to runs.
func (area *ownedArea) take(runs []meta.Run, blockCount uint64) []meta.Run {
	area.freeBlocks -= blockCount
	area.unfinishedBlocks += blockCount
	for blockCount > 0 {
		index := area.findSource(blockCount)
		taken := meta.Run{Block: area.free[index].Block, Count: min(area.free[index].Count, blockCount)}
		area.removeFreeBlocks(index, taken.Count)
		runs, blockCount = append(runs, taken), blockCount-taken.Count
	}
	return runs
}

// findSource returns the index of the free run from which an allocation of blockCount blocks starts.
func (area *ownedArea) findSource(blockCount uint64) int {
	nearby := area.free[:min(len(area.free), contiguousSearchLimit)]
	return max(slices.IndexFunc(nearby, func(run meta.Run) bool { return run.Count >= blockCount }), 0)
}

// removeFreeBlocks removes the first blockCount blocks of the free run at index.
func (area *ownedArea) removeFreeBlocks(index int, blockCount uint64) {
	source := &area.free[index]
	if *source = (meta.Run{Block: source.Block + blockCount, Count: source.Count - blockCount}); source.Count == 0 {
		copy(area.free[1:], area.free[:index])
		area.free = area.free[1:]
	}
}

func (a *Allocator) retireFirstArea() {
	area := a.active[0]
	a.active, a.freeBlocks = a.active[1:], a.freeBlocks-area.freeBlocks
	area.isRetired = true
	a.releaseIfFinished(area)
}

func (a *Allocator) releaseIfFinished(area *ownedArea) {
	if !area.isRetired || area.unfinishedBlocks > 0 || area.isKept {
		return
	}
	delete(a.areas, area.index)
	go a.releaseArea(area.index)
}

// releaseArea writes the release after the spill of the allocations in the area.
func (a *Allocator) releaseArea(index uint64) {
	for revision := a.incarnation.Client.GetRevision(); a.incarnation.Committer.SpillInlineLogs(revision) != nil; {
		if wait.Sleep(a.incarnation.Lifetime, kv.StoreFullRetryDelay) != nil {
			return
		}
	}
	var operation kv.Operation
	operation.Put(meta.ClassAreaOwner.Key(index), meta.AreaOwner{Incarnation: a.incarnation.ID, Released: true}.Encode())
	a.incarnation.Committer.DeferRelease(&operation)
}
