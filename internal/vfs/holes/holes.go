// Package holes reserves disk blocks and quota for the holes of a file that the kernel has as writable pages.
//
// FUSE sends no request for a store to a present page, and a writeback cannot be refused. So the fill of such a page is the
// last moment at which a program can learn that its store would not fit.
//
// The caller serializes all calls but HasUnreservedPages. Set.admission.mutex is a leaf.
package holes

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
)

// blockMask has one bit for each block of a chunk.
type blockMask uint16

// getPrefixMask returns the first blockCount blocks of a chunk.
func getPrefixMask(blockCount uint64) blockMask { return 1<<blockCount - 1 }

func (m blockMask) count() uint64 { return uint64(bits.OnesCount16(uint16(m))) }

// Set has the reserved holes of one file under one exclusive lock. The zero value is empty.
type Set struct {
	// masks is keyed by the index of an extent block.
	masks       map[uint64]*[meta.ChunksPerExtentBlock]blockMask
	blockCount  uint64
	reservation *alloc.Reservation
	admission   *admission

	hasUnreservedPages atomic.Bool
}

// admission is the state of the calls of quota.Tracker.Admit for one Set.
type admission struct {
	mutex     sync.Mutex
	isRunning bool
	// credit is the number of admitted blocks that no fill has used.
	credit uint64
	// refusal fails the next fill that needs at least refusedCount blocks.
	refusal      error
	refusedCount uint64
}

// Fill is the effect of a store to each page of one fill.
type Fill struct {
	Owner meta.Owner
	Inode uint64
	// MayWait lets the fill renew the quota's credit, and wait for the reclamation of freed blocks. A readahead may not: a credit
	// is at most half of what remains, so pages that nobody has asked for do not take the last blocks from those before them.
	MayWait bool

	masks map[uint64]blockMask
	// addedCount excludes preallocatedCount.
	addedCount, preallocatedCount uint64
}

// IsEmpty reports whether the fill needs no further block.
func (f *Fill) IsEmpty() bool { return len(f.masks) == 0 }

// CountBlocks returns the number of reserved blocks.
func (s *Set) CountBlocks() uint64 { return s.blockCount }

func (s *Set) getMask(index uint64) blockMask {
	if masks := s.masks[index/meta.ChunksPerExtentBlock]; masks != nil {
		return masks[index%meta.ChunksPerExtentBlock]
	}
	return 0
}

func (s *Set) setMask(index uint64, mask blockMask) {
	s.blockCount += mask.count() - s.getMask(index).count()
	if s.masks == nil {
		s.masks = map[uint64]*[meta.ChunksPerExtentBlock]blockMask{}
	}
	if s.masks[index/meta.ChunksPerExtentBlock] == nil {
		s.masks[index/meta.ChunksPerExtentBlock] = new([meta.ChunksPerExtentBlock]blockMask)
	}
	s.masks[index/meta.ChunksPerExtentBlock][index%meta.ChunksPerExtentBlock] = mask
}

// PlanChunk adds to fill what the chunk at index, which stores storedBytes, needs for a store that ends at its byte end. A chunk
// is stored from its start. Blocks in preallocated need no reservation unless isOvercommitted.
func (s *Set) PlanChunk(fill *Fill, index uint64, storedBytes, end int, preallocated meta.BlockRanges, isOvercommitted bool) {
	mask := getPrefixMask(meta.CountBlocks(end)) &^ getPrefixMask(meta.CountBlocks(storedBytes)) &^ s.getMask(index)
	for position := range uint64(meta.BlocksPerChunk) {
		switch block := index*meta.BlocksPerChunk + position; {
		case mask&(1<<position) == 0:
		case preallocated.CountOverlap(meta.BlockRange{Start: block, End: block + 1}) == 0:
			fill.addedCount++
		case isOvercommitted:
			fill.preallocatedCount++
		default:
			mask &^= 1 << position
		}
	}
	if mask == 0 {
		return
	} else if fill.masks == nil {
		fill.masks = map[uint64]blockMask{}
	}
	fill.masks[index] = mask
}

// Resources are those of the incarnation that has the lock.
type Resources struct {
	Lifetime  context.Context
	Allocator *alloc.Allocator
	Quotas    *quota.Tracker
	// Now is the boot time of the call.
	Now time.Duration
}

// Reserve adds the blocks of fill, or fails with syscall.EDQUOT, syscall.ENOSPC or quota.ErrFillsPaused. The caller must publish
// CountBlocks as a part of the file's usage, like a buffered write.
func (s *Set) Reserve(ctx context.Context, resources Resources, fill *Fill) error {
	if s.reservation == nil {
		s.reservation, s.admission = new(resources.Allocator.NewReservation()), new(admission)
	}
	if err := s.admission.admit(resources, fill); err != nil {
		return err
	}
	blockCount := fill.addedCount + fill.preallocatedCount
	if fill.MayWait {
		if err := s.reservation.Extend(ctx, blockCount, resources.Now); err != nil {
			return err
		}
	} else if isExtended, err := s.reservation.ExtendFromFreeAreas(ctx, blockCount); err != nil {
		return err
	} else if !isExtended {
		return syscall.ENOSPC
	}
	for index, mask := range fill.masks {
		s.setMask(index, s.getMask(index)|mask)
	}
	return nil
}

func (a *admission) admit(resources Resources, fill *Fill) error {
	added := quota.Request{Owner: fill.Owner, Resource: quota.Blocks, Amount: int64(fill.addedCount), Inode: fill.Inode}
	preallocated := quota.Request{Owner: fill.Owner, Resource: quota.Blocks, Amount: int64(fill.preallocatedCount), Inode: fill.Inode, IsPreallocated: true}
	blockCount := fill.addedCount + fill.preallocatedCount
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch refusal := a.refusal; {
	case a.credit >= blockCount:
		a.credit -= blockCount
		return nil
	case resources.Quotas.TryAdmit(added) && resources.Quotas.TryAdmit(preallocated):
		a.refusal = nil
		return nil
	case !fill.MayWait:
		return syscall.EDQUOT
	case refusal != nil && blockCount >= a.refusedCount:
		a.refusal = nil
		return refusal
	case a.isRunning:
		return quota.ErrFillsPaused
	}
	a.isRunning = true
	go func() {
		err := resources.Quotas.Admit(resources.Lifetime, added)
		if err == nil {
			err = resources.Quotas.Admit(resources.Lifetime, preallocated)
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.isRunning, a.refusal, a.refusedCount = false, err, blockCount; err == nil {
			a.credit += blockCount
		}
	}()
	return quota.ErrFillsPaused
}

// MoveBlocks ends the reservation of the holes that a write of length bytes at offset fills, and adds their blocks to target.
func (s *Set) MoveBlocks(target *alloc.Reservation, offset uint64, length int) {
	previousCount := s.blockCount
	first, end := meta.GetChunkRange(offset, length)
	for index := first; index < end && s.blockCount > 0; index++ {
		if mask := s.getMask(index); mask != 0 {
			_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
			s.setMask(index, mask&^getPrefixMask(meta.CountBlocks(to)))
		}
	}
	target.TakeBlocks(s.reservation, previousCount-s.blockCount)
}

// Truncate ends the reservation of the chunks that lie wholly past size.
func (s *Set) Truncate(size uint64) {
	previousCount, firstIndex := s.blockCount, (size+meta.ChunkSize-1)/meta.ChunkSize
	for extentBlockIndex := range s.masks {
		for index := max(firstIndex, extentBlockIndex*meta.ChunksPerExtentBlock); index < (extentBlockIndex+1)*meta.ChunksPerExtentBlock; index++ {
			s.setMask(index, 0)
		}
	}
	if s.blockCount < previousCount {
		s.reservation.Reduce(previousCount - s.blockCount)
	}
}

// NoteUnreservedPages records that the kernel has got a hole without a reservation, because no store to it was possible.
func (s *Set) NoteUnreservedPages() { s.hasUnreservedPages.Store(true) }

// HasUnreservedPages reports whether the pages must be dropped before a new descriptor can store to them.
func (s *Set) HasUnreservedPages() bool { return s.hasUnreservedPages.Load() }

// Release empties the set, once the kernel has no writable page.
func (s *Set) Release() {
	if s.reservation != nil {
		s.reservation.Release()
	}
	s.masks, s.blockCount, s.reservation, s.admission = nil, 0, nil, nil
	s.hasUnreservedPages.Store(false)
}
