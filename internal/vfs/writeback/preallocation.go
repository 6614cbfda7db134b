package writeback

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const blocksPerExtentBlock = meta.BlocksPerChunk * meta.ChunksPerExtentBlock

// rangeRelease is an unpublished removal of blocks, and the spilled ranges that they overlap.
type rangeRelease struct {
	blocks      meta.BlockRange
	overlapping meta.BlockRanges
}

// ReadPreallocatedRanges returns the preallocated blocks of record within bounds.
func (s *Storage) ReadPreallocatedRanges(ctx context.Context, record *meta.Inode, bounds meta.BlockRange) (meta.BlockRanges, error) {
	spilled, err := meta.ReadSpilledRanges(ctx, s.Client, record, bounds)
	return record.Preallocation.Ranges.Intersect(bounds).Merge(spilled.Intersect(bounds)), err
}

// PlanPreallocation returns the preallocation of Record with the blocks of added. Record must have room for another range.
func (b *Buffer) PlanPreallocation(ctx context.Context, added meta.BlockRange) (meta.Preallocation, error) {
	next := b.Record.Preallocation
	reserved, err := b.storage.ReadPreallocatedRanges(ctx, b.Record, added)
	if err != nil {
		return next, err
	}
	blockCount, err := b.countUnwritten(ctx, reserved.ListGaps(added))
	next.Ranges, next.UnwrittenBlocks = next.Ranges.Add(added), next.UnwrittenBlocks+blockCount
	return next, err
}

// ReleasePreallocation removes blocks from the preallocation of Record, at most once for a buffer. Unless released
// extends to the largest size, Record must have room for another range.
func (b *Buffer) ReleasePreallocation(ctx context.Context, released meta.BlockRange) error {
	current := &b.Record.Preallocation
	overlapping, err := meta.ReadSpilledRanges(ctx, b.storage.Client, b.Record, released)
	if err != nil {
		return err
	}
	remaining, blockCount := current.Ranges.Subtract(released), current.UnwrittenBlocks
	hasSpilledRanges := current.HasSpilledRanges && released != meta.BlockRange{End: meta.CountBlocks(meta.MaxFileSize)}
	if len(remaining) > 0 || hasSpilledRanges {
		if blockCount, err = b.countUnwritten(ctx, current.Ranges.Merge(overlapping).Intersect(released)); err != nil {
			return err
		}
	}
	*current = meta.Preallocation{Ranges: remaining, UnwrittenBlocks: current.UnwrittenBlocks - blockCount, HasSpilledRanges: hasSpilledRanges}
	b.release = rangeRelease{released, overlapping}
	return nil
}

// readReservedBlocks returns the blocks of the extent block at index that are preallocated after the buffer's release.
func (b *Buffer) readReservedBlocks(ctx context.Context, index uint64) (meta.BlockRanges, error) {
	ranges, err := b.storage.ReadPreallocatedRanges(ctx, b.Record, meta.BlockRange{Start: index * blocksPerExtentBlock, End: (index + 1) * blocksPerExtentBlock})
	return ranges.Subtract(b.release.blocks), err
}

// planPreallocationChange adds the buffer's release to operation. It ends a preallocation whose blocks are all stored,
// unless a write has left a block partly filled.
func (b *Buffer) planPreallocationChange(operation *kv.Operation) {
	preallocation := &b.Record.Preallocation
	hasPartialBlock := func(chunk *dirtyChunk) bool { return chunk.isStaged && chunk.stored.Length%disk.BlockSize != 0 }
	if !preallocation.IsEmpty() && preallocation.UnwrittenBlocks == 0 && len(b.chunks) > 0 && !slices.ContainsFunc(b.chunks, hasPartialBlock) {
		if preallocation.HasSpilledRanges {
			operation.DeleteSpan(meta.ClassSpilledRange.GetSpan(b.number))
		}
		*preallocation = meta.Preallocation{}
		return
	}
	meta.PlanSpilledRangeRemoval(operation, b.number, b.release.overlapping, b.release.blocks)
}

// countUnwritten returns the number of blocks in ranges that the published version does not store.
func (b *Buffer) countUnwritten(ctx context.Context, ranges meta.BlockRanges) (uint64, error) {
	storedCount, err := b.CountStored(ctx, ranges)
	return ranges.CountOverlap(meta.BlockRange{End: meta.MaxFileSize}) - storedCount, err
}

// CountStored returns the number of blocks in ranges that the published version stores.
func (b *Buffer) CountStored(ctx context.Context, ranges meta.BlockRanges) (blockCount uint64, _ error) {
	if len(ranges) == 0 {
		return 0, nil
	}
	first, end := ranges[0].Start/blocksPerExtentBlock, (ranges[len(ranges)-1].End+blocksPerExtentBlock-1)/blocksPerExtentBlock
	err := b.storage.VisitExtentBlocks(ctx, b.Record, first, end, func(index uint64, extentBlock meta.ExtentBlock) error {
		blockCount += ranges.CountStored(index*meta.ChunksPerExtentBlock, extentBlock...)
		return nil
	})
	return blockCount, err
}
