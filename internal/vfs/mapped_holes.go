package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/holes"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// reserveHoles requires the inode's mutex and a lock. It precedes the fill of length bytes at offset, and fails it if a store to
// a hole in that range would not fit. The pages belong to the file, so that applies to a fill through any handle.
func (n *inode) reserveHoles(ctx context.Context, s *session, offset uint64, length int, isReadahead bool) error {
	record := n.getWorkingRecord()
	if n.getMode() != exclusive || offset >= record.Size {
		return nil
	}
	fill := holes.Fill{Owner: record.GetOwner(), Inode: n.number, MayWait: !isReadahead}
	if err := n.planHoles(ctx, s, &fill, offset, int(min(uint64(length), record.Size-offset))); err != nil || fill.IsEmpty() {
		return err
	} else if !n.allowsWritableMapping() {
		n.holes.NoteUnreservedPages()
		return nil
	}
	switch err := n.holes.Reserve(ctx, holes.Resources{Lifetime: s.Lifetime, Allocator: s.allocator, Quotas: s.quotas, Now: s.Now()}, &fill); {
	case err == nil:
		s.getBuffer(n) // Its publication adds the blocks to the usage.
		return nil
	case !isLimitError(err):
		return err
	case kernelcopy.IsSpliceFill(ctx): // Those pages are dropped after their use.
		n.holes.NoteUnreservedPages()
		return nil
	case isReadahead:
		return kernelcopy.ErrRefusedReadahead
	default:
		return err
	}
}

func (n *inode) planHoles(ctx context.Context, s *session, fill *holes.Fill, offset uint64, length int) error {
	first, end := meta.GetChunkRange(offset, length)
	preallocated, err := s.storage.ReadPreallocatedRanges(ctx, n.record.Load(), meta.BlockRange{Start: first * meta.BlocksPerChunk, End: end * meta.BlocksPerChunk})
	if err != nil {
		return err
	}
	for index := first; index < end; index++ {
		var storedBytes int
		if n.buffer != nil && n.buffer.HasChunk(index) {
			storedBytes = n.buffer.GetChunkLength(index)
		} else if extentBlock, err := s.reader.GetExtentBlock(ctx, &n.contents, index/meta.ChunksPerExtentBlock); err != nil {
			return err
		} else {
			storedBytes = int(extentBlock.GetChunk(index).Length)
		}
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		n.holes.PlanChunk(fill, index, storedBytes, to, preallocated, s.quotas.MayBeOvercommitted())
	}
	return nil
}

// countMappedHoles requires mutex. It returns the meta.Inode.MappedHoleBlocks of the next version of the file.
func (n *inode) countMappedHoles(next *meta.Inode) uint64 {
	if !n.kernel.HasPages() {
		n.holes.Release()
	} else if next.Size < n.record.Load().Size {
		n.holes.Truncate(next.Size)
	}
	return n.holes.CountBlocks()
}

// bufferPages is bufferWrite for a writeback, which the kernel does not repeat. The second copy of a stored chunk has no
// reservation yet. Without free blocks for it, the data waits in a small buffer, whose publication frees the blocks for the next.
func (n *inode) bufferPages(s *session, offset uint64, data []byte) error {
	reservation := new(s.allocator.NewReservation())
	defer reservation.Release()
	n.holes.MoveBlocks(reservation, offset, len(data))
	blockCount, err := s.getBuffer(n).CountUnreservedBlocks(s.Lifetime, offset, len(data))
	if err != nil {
		return err
	}
	// The publication repeats a claim that fails.
	isReserved, _ := reservation.ExtendFromFreeAreas(s.Lifetime, reservation.CountMissingBlocks(blockCount))
	if !isReserved && n.buffer.HasWrites && n.retention.GetCause() == retention.None {
		err = ignoreRetention(s.publish(n, keepLock, &kv.Operation{}))
	}
	if err == nil {
		err = s.bufferWrite(s.Lifetime, n, offset, data, WriteOptions{reservesSpace: isReserved, callReservation: reservation, keepsModifyTime: true})
	}
	if n.buffer != nil {
		n.buffer.Reservation.Merge(reservation)
	}
	return retention.Postpone(err)
}
