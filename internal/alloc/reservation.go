package alloc

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
)

// Reservation is a number of free blocks of the active areas that only its own allocations can take. It exists only in memory,
// and the allocator keeps enough areas to cover it. It is safe for concurrent use.
type Reservation struct {
	allocator *Allocator
	// blockCount is guarded by allocator.mutex.
	blockCount uint64
}

// NewReservation returns an empty reservation. The caller must Release it.
func (a *Allocator) NewReservation() Reservation { return Reservation{allocator: a} }

// SetPublisher precedes the first reservation. startPublishing must start the publication of the data for which blocks
// are reserved, without waiting. It is called when the volume is short of space.
func (a *Allocator) SetPublisher(startPublishing func()) { a.startPublishing.Store(&startPublishing) }

// requestPublication calls the function of SetPublisher if any block is reserved.
func (a *Allocator) requestPublication() {
	a.mutex.Lock()
	hasReservations := a.reservedBlocks > 0
	a.mutex.Unlock()
	if startPublishing := a.startPublishing.Load(); hasReservations && startPublishing != nil {
		(*startPublishing)()
	}
}

// TryExtend adds blockCount blocks if the active areas have that many unreserved ones.
func (r *Reservation) TryExtend(blockCount uint64) bool {
	if blockCount == 0 {
		return true
	}
	a := r.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.freeBlocks-a.reservedBlocks < blockCount {
		return false
	}
	a.lastUsed = a.incarnation.Now()
	a.reservedBlocks += blockCount
	r.blockCount += blockCount
	return true
}

// ExtendFromFreeAreas is TryExtend that also claims areas, but starts no wait for reclamation.
func (r *Reservation) ExtendFromFreeAreas(ctx context.Context, blockCount uint64) (isExtended bool, _ error) {
	for a := r.allocator; !r.TryExtend(blockCount); {
		if a.isShort.Load() {
			return false, nil
		} else if err := a.claiming.Lock(ctx); err != nil {
			return false, err
		}
		err := a.claimMissing(ctx, blockCount)
		if a.claiming.Unlock(); errors.Is(err, errNoCandidate) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

// Extend adds blockCount blocks. It waits and fails as WaitForSpace does.
func (r *Reservation) Extend(ctx context.Context, blockCount uint64, writeStart time.Duration) error {
	for !r.TryExtend(blockCount) {
		if err := r.allocator.WaitForSpace(ctx, blockCount, writeStart); err != nil {
			return err
		}
	}
	return nil
}

// CountMissingBlocks returns the part of blockCount that r, which may be nil, does not cover.
func (r *Reservation) CountMissingBlocks(blockCount uint64) uint64 {
	if r == nil {
		return blockCount
	}
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	return blockCount - min(blockCount, r.blockCount)
}

// Merge is TakeBlocks for all blocks of source.
func (r *Reservation) Merge(source *Reservation) { r.TakeBlocks(source, math.MaxUint64) }

// TakeBlocks moves up to blockCount blocks of source to r. It moves none if source is nil or has another allocator.
func (r *Reservation) TakeBlocks(source *Reservation, blockCount uint64) {
	if source == nil || source.allocator != r.allocator {
		return
	}
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	blockCount = min(blockCount, source.blockCount)
	r.blockCount, source.blockCount = r.blockCount+blockCount, source.blockCount-blockCount
}

// Recycle is FinishAllocation for chunks that were written but never logged, and adds their blocks to the reservation.
func (r *Reservation) Recycle(chunks []meta.Chunk) {
	a := r.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, chunk := range chunks {
		for _, run := range chunk.Runs {
			area := a.areas[a.volume.GetArea(run.Block)]
			if area.isRetired {
				index, _ := slices.BinarySearchFunc(a.active, area.claimedAt, func(other *ownedArea, claimedAt time.Duration) int { return cmp.Compare(other.claimedAt, claimedAt) })
				area.isRetired, a.active, a.freeBlocks = false, slices.Insert(a.active, index, area), a.freeBlocks+area.freeBlocks
			}
			area.addFreeRun(run)
			a.freeBlocks, a.reservedBlocks, r.blockCount = a.freeBlocks+run.Count, a.reservedBlocks+run.Count, r.blockCount+run.Count
		}
	}
}

// addFreeRun returns an unfinished run to the free ones, which stay in order.
func (area *ownedArea) addFreeRun(run meta.Run) {
	area.freeBlocks, area.unfinishedBlocks = area.freeBlocks+run.Count, area.unfinishedBlocks-run.Count
	index, _ := slices.BinarySearchFunc(area.free, run.Block, func(free meta.Run, block uint64) int { return cmp.Compare(free.Block, block) })
	if index > 0 && area.free[index-1].GetEnd() == run.Block {
		area.free[index-1].Count += run.Count
	} else {
		area.free = slices.Insert(area.free, index, run)
	}
}

// Release empties the reservation.
func (r *Reservation) Release() { r.Reduce(math.MaxUint64) }

// Reduce releases up to blockCount blocks.
func (r *Reservation) Reduce(blockCount uint64) {
	a := r.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	blockCount = min(blockCount, r.blockCount)
	a.reservedBlocks, r.blockCount = a.reservedBlocks-blockCount, r.blockCount-blockCount
	a.retireDueAreas()
}
