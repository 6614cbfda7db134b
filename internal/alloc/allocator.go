// Package alloc manages the space of a volume.
//
// A node claims areas and allocates in them without the store. The transaction that publishes data
// also logs the runs that became referenced and unreferenced. MergeLogs folds both logs into the
// areas' bitmaps, frees only once every read Horizon has passed them, and makes an area claimable
// again only after its owner's allocations are merged. Space that was allocated but never published
// is in no log, so it is free again when its area is next claimed, also after a crash.
package alloc

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	idleTimeout = 2 * time.Second
	// contiguousSearchLimit is how many free runs are tried before a chunk is split.
	contiguousSearchLimit = 8
)

type ownedArea struct {
	index      uint64
	free       []meta.Run
	freeBlocks uint64
	// unsettledBlocks were allocated, but may still be written or logged.
	unsettledBlocks uint64
	isRetired       bool
}

// Allocator hands out the blocks of one incarnation's areas, each at most once.
//
// An area is released only when it is retired and all its allocations are settled, so no write or
// log record for it follows the release. claiming is taken before mutex.
type Allocator struct {
	incarnation *membership.Incarnation
	volume      meta.Volume
	logSequence atomic.Uint64

	claiming wait.Mutex
	search   areaSearch

	mutex    sync.Mutex
	areas    map[uint64]*ownedArea
	active   []*ownedArea
	lastUsed time.Duration
	// nextClaimAhead delays background claims after one has failed.
	nextClaimAhead time.Duration
}

// NewAllocator returns an allocator that owns no area yet.
func NewAllocator(incarnation *membership.Incarnation, volume meta.Volume) *Allocator {
	a := &Allocator{incarnation: incarnation, volume: volume, claiming: wait.NewMutex(), areas: map[uint64]*ownedArea{}}
	incarnation.Repeat("release idle areas", idleTimeout/4, func(context.Context) error {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for len(a.active) > 0 && incarnation.Now()-a.lastUsed > idleTimeout {
			a.retireFirstArea()
		}
		return nil
	})
	return a
}

// Allocate returns blockCount blocks of one area, or syscall.ENOSPC. The caller must Settle them.
// The allocations of a write, which began at boot time writeStart, share one limit on their waits.
func (a *Allocator) Allocate(ctx context.Context, blockCount uint64, writeStart time.Duration) ([]meta.Run, error) {
	for start := time.Duration(0); ; {
		runs, isLow := a.takeBlocks(blockCount)
		if runs != nil {
			if isLow && a.claiming.TryLock() {
				go func() {
					defer a.claiming.Unlock()
					a.claimAhead()
				}()
			}
			return runs, nil
		}
		if start == 0 {
			start = a.incarnation.Now()
		}
		if err := a.claiming.Lock(ctx); err != nil {
			return nil, err
		}
		var err error
		if !a.hasActiveArea() {
			err = a.claimOrWait(ctx, blockCount, start, writeStart)
		}
		a.claiming.Unlock()
		if err != nil {
			return nil, err
		}
	}
}

// Settle reports that the chunks' writes have returned, and that they were either logged or never will be.
func (a *Allocator) Settle(chunks []meta.Chunk) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, chunk := range chunks {
		for _, run := range chunk.Runs {
			area := a.areas[a.volume.GetArea(run.Block)]
			area.unsettledBlocks -= run.Count
			a.releaseIfFinished(area)
		}
	}
}

// LogAllocated adds a log record for chunks that the operation makes referenced.
func (a *Allocator) LogAllocated(operation *kv.Operation, chunks []meta.Chunk) {
	a.putLogRecord(operation, meta.ClassAllocationLog, chunks)
}

// LogFreed adds a log record for chunks that the operation makes unreferenced.
func (a *Allocator) LogFreed(operation *kv.Operation, chunks []meta.Chunk) {
	a.putLogRecord(operation, meta.ClassFreeLog, chunks)
}

func (a *Allocator) putLogRecord(operation *kv.Operation, class meta.Class, chunks []meta.Chunk) {
	var runs []meta.Run
	for _, chunk := range chunks {
		for _, run := range chunk.Runs {
			if last := len(runs) - 1; last >= 0 && runs[last].GetEnd() == run.Block && a.volume.GetArea(runs[last].Block) == a.volume.GetArea(run.Block) {
				runs[last].Count += run.Count
			} else {
				runs = append(runs, run)
			}
		}
	}
	if len(runs) > 0 {
		operation.Put(class.Key(a.incarnation.ID, a.logSequence.Add(1)), meta.EncodeRuns(runs))
	}
}

func (a *Allocator) hasActiveArea() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.active) > 0
}

// takeBlocks returns nil if no active area has blockCount free blocks. isLow asks for another area.
func (a *Allocator) takeBlocks(blockCount uint64) (runs []meta.Run, isLow bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(a.active) > 0 && a.active[0].freeBlocks < blockCount {
		a.retireFirstArea()
	}
	if len(a.active) == 0 {
		return nil, true
	}
	a.lastUsed = a.incarnation.Now()
	area := a.active[0]
	return area.take(blockCount), len(a.active) == 1 && area.freeBlocks < a.volume.AreaBlocks/2 && a.lastUsed >= a.nextClaimAhead
}

func (area *ownedArea) take(blockCount uint64) (runs []meta.Run) {
	area.freeBlocks -= blockCount
	area.unsettledBlocks += blockCount
	for blockCount > 0 {
		nearby := area.free[:min(len(area.free), contiguousSearchLimit)]
		index := max(slices.IndexFunc(nearby, func(run meta.Run) bool { return run.Count >= blockCount }), 0)
		source := &area.free[index]
		taken := meta.Run{Block: source.Block, Count: min(source.Count, blockCount)}
		runs = append(runs, taken)
		blockCount -= taken.Count
		if *source = (meta.Run{Block: taken.GetEnd(), Count: source.Count - taken.Count}); source.Count == 0 {
			copy(area.free[1:], area.free[:index])
			area.free = area.free[1:]
		}
	}
	return runs
}

func (a *Allocator) retireFirstArea() {
	area := a.active[0]
	a.active = a.active[1:]
	area.isRetired = true
	a.releaseIfFinished(area)
}

func (a *Allocator) releaseIfFinished(area *ownedArea) {
	if !area.isRetired || area.unsettledBlocks > 0 {
		return
	}
	delete(a.areas, area.index)
	var operation kv.Operation
	operation.Put(meta.ClassAreaOwner.Key(area.index), meta.AreaOwner{Incarnation: a.incarnation.ID, Released: true}.Encode())
	a.incarnation.Committer.DeferRelease(&operation)
}
