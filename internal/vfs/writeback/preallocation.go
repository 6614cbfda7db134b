package writeback

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
)

// maxJoinedGapBlocks bounds what one call reserves beyond its range.
const maxJoinedGapBlocks = 1024

// PlanPreallocation returns the preallocation of Record with the blocks of added. Beyond meta.MaxPreallocatedRanges,
// it also reserves the shortest gap between two ranges.
func (b *Buffer) PlanPreallocation(ctx context.Context, added meta.BlockRange) (meta.Preallocation, error) {
	current := b.Record.Preallocation
	ranges, reserved := current.Ranges.Add(added), current.Ranges.ListGaps(added)
	if len(ranges) > meta.MaxPreallocatedRanges {
		gaps := ranges.ListGaps(meta.BlockRange{Start: ranges[0].Start, End: ranges[len(ranges)-1].End})
		gap := slices.MinFunc(gaps, func(x, y meta.BlockRange) int { return cmp.Compare(x.End-x.Start, y.End-y.Start) })
		if gap.End-gap.Start > maxJoinedGapBlocks {
			return current, syscall.EOPNOTSUPP
		}
		ranges, reserved = ranges.Add(gap), append(reserved, gap)
	}
	blockCount, err := b.countUnwritten(ctx, reserved)
	return meta.Preallocation{Ranges: ranges, UnwrittenBlocks: current.UnwrittenBlocks + blockCount}, err
}

// ReleasePreallocation removes blocks from the preallocation of Record, unless that would leave too many ranges.
func (b *Buffer) ReleasePreallocation(ctx context.Context, released meta.BlockRange) (err error) {
	current := b.Record.Preallocation
	ranges, blockCount := current.Ranges.Subtract(released), current.UnwrittenBlocks
	if len(ranges) > 0 {
		blockCount, err = b.countUnwritten(ctx, current.Ranges.Intersect(released))
	}
	if err == nil && len(ranges) <= meta.MaxPreallocatedRanges {
		b.Record.Preallocation = meta.Preallocation{Ranges: ranges, UnwrittenBlocks: current.UnwrittenBlocks - blockCount}
	}
	return err
}

// countUnwritten returns the number of blocks in ranges that the published version does not store.
func (b *Buffer) countUnwritten(ctx context.Context, ranges meta.BlockRanges) (uint64, error) {
	storedCount, err := b.CountStored(ctx, ranges)
	return ranges.CountOverlap(meta.BlockRange{End: meta.MaxFileSize}) - storedCount, err
}

// CountStored returns the number of blocks in ranges that the published version stores.
func (b *Buffer) CountStored(ctx context.Context, ranges meta.BlockRanges) (blockCount uint64, _ error) {
	const blocksPerExtentBlock = meta.BlocksPerChunk * meta.ChunksPerExtentBlock
	for _, current := range ranges {
		first, end := current.Start/blocksPerExtentBlock, (current.End+blocksPerExtentBlock-1)/blocksPerExtentBlock
		err := b.storage.VisitExtentBlocks(ctx, b.Record, first, end, func(index uint64, extentBlock meta.ExtentBlock) error {
			blockCount += meta.BlockRanges{current}.CountStored(index*meta.ChunksPerExtentBlock, extentBlock...)
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return blockCount, nil
}
