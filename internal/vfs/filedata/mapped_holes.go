package filedata

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/admission"
	"github.com/leasefs/leasefs/internal/vfs/holes"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// ReserveHoles requires the inode's mutex and a lock. It precedes the fill of length bytes at offset, and fails it if a store to
// a hole in that range would not fit. The pages belong to the file, so that applies to a fill through any handle.
func (w *Writer) ReserveHoles(ctx context.Context, n *File, offset uint64, length int, isReadahead bool) error {
	record := n.GetWorkingRecord()
	if n.inode.GetMode() != metacache.Exclusive || offset >= record.Size {
		return nil
	}
	fill := holes.Fill{Owner: record.GetOwner(), Inode: n.inode.GetNumber(), MayWait: !isReadahead}
	if err := w.planHoles(ctx, n, &fill, offset, int(min(uint64(length), record.Size-offset))); err != nil || fill.IsEmpty() {
		return err
	} else if !n.handles.AllowsWritableMapping() {
		n.holes.NoteUnreservedPages()
		return nil
	}
	switch err := n.holes.Reserve(ctx, holes.Resources{Lifetime: w.incarnation.Lifetime, Allocator: w.config.Allocator, Quotas: w.config.Quotas, Now: w.incarnation.Now()}, &fill); {
	case err == nil:
		w.OpenBuffer(n) // Its publication adds the blocks to the usage.
		return nil
	case !admission.IsLimitError(err):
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

func (w *Writer) planHoles(ctx context.Context, n *File, fill *holes.Fill, offset uint64, length int) error {
	first, end := meta.GetChunkRange(offset, length)
	preallocated, err := w.config.Storage.ReadPreallocatedRanges(ctx, n.inode.GetRecord(), meta.BlockRange{Start: first * meta.BlocksPerChunk, End: end * meta.BlocksPerChunk})
	if err != nil {
		return err
	}
	for index := first; index < end; index++ {
		var storedBytes int
		if n.buffer != nil && n.buffer.HasChunk(index) {
			storedBytes = n.buffer.GetChunkLength(index)
		} else if extentBlock, err := w.config.Reader.GetExtentBlock(ctx, n.contents, index/meta.ChunksPerExtentBlock); err != nil {
			return err
		} else {
			storedBytes = int(extentBlock.GetChunk(index).Length)
		}
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		n.holes.PlanChunk(fill, index, storedBytes, to, preallocated, w.config.Quotas.MayBeOvercommitted())
	}
	return nil
}

// countMappedHoles requires mutex. It returns the meta.Inode.MappedHoleBlocks of the next version of the file.
func (n *File) countMappedHoles(next *meta.Inode) uint64 {
	if !n.kernel.HasPages() {
		n.holes.Release()
	} else if next.Size < n.inode.GetRecord().Size {
		n.holes.Truncate(next.Size)
	}
	return n.holes.CountBlocks()
}

// BufferPages is BufferWrite for a writeback, which the kernel does not repeat. The second copy of a stored chunk has no
// reservation yet. Without free blocks for it, the data waits in a small buffer, whose publication frees the blocks for the next.
func (w *Writer) BufferPages(n *File, offset uint64, data []byte) error {
	reservation := new(w.config.Allocator.NewReservation())
	defer reservation.Release()
	n.holes.MoveBlocks(reservation, offset, len(data))
	blockCount, err := w.OpenBuffer(n).CountUnreservedBlocks(w.incarnation.Lifetime, offset, len(data))
	if err != nil {
		return err
	}
	// The publication repeats a claim that fails.
	isReserved, _ := reservation.ExtendFromFreeAreas(w.incarnation.Lifetime, reservation.CountMissingBlocks(blockCount))
	if !isReserved && n.buffer.HasWrites && n.retention.GetCause() == retention.None {
		err = IgnoreRetention(w.Publish(n, KeepLock, &kv.Operation{}))
	}
	if err == nil {
		err = w.BufferWrite(w.incarnation.Lifetime, n, offset, data, WriteOptions{ReservesSpace: isReserved, CallReservation: reservation, KeepsModifyTime: true})
	}
	if n.buffer != nil {
		n.buffer.Reservation.Merge(reservation)
	}
	return retention.Postpone(err)
}
