package meta

import (
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
)

const (
	// MaxPreallocatedRanges bounds the size of an inode's record.
	MaxPreallocatedRanges = 1024
	// BlocksPerChunk is the number of blocks in a full chunk.
	BlocksPerChunk = ChunkSize / disk.BlockSize
)

// BlockRange is the blocks of a file from Start up to but excluding End.
type BlockRange struct{ Start, End uint64 }

// BlockRanges is a set of blocks of a file, as ascending ranges with gaps between them. It is immutable.
type BlockRanges []BlockRange

// Preallocation is the space that fallocate has reserved for a file. Data is never written in place, so it has
// no location: UnwrittenBlocks count as used, which keeps other writes from taking them.
type Preallocation struct {
	Ranges BlockRanges
	// UnwrittenBlocks is the number of blocks in Ranges that no chunk stores.
	UnwrittenBlocks uint64
}

// Subtract returns the blocks that are not in removed.
func (r BlockRanges) Subtract(removed BlockRange) (remaining BlockRanges) {
	if removed.Start >= removed.End {
		return r
	}
	return append(r.Intersect(BlockRange{0, removed.Start}), r.Intersect(BlockRange{removed.End, maxBlock})...)
}

// Intersect returns the blocks that are also in other.
func (r BlockRanges) Intersect(other BlockRange) (common BlockRanges) {
	for _, current := range r {
		if overlap := (BlockRange{max(current.Start, other.Start), min(current.End, other.End)}); overlap.Start < overlap.End {
			common = append(common, overlap)
		}
	}
	return common
}

// Add returns the union with added, which is not empty.
func (r BlockRanges) Add(added BlockRange) BlockRanges {
	first := 0
	for first < len(r) && r[first].End < added.Start {
		first++
	}
	end := first
	for ; end < len(r) && r[end].Start <= added.End; end++ {
		added = BlockRange{min(added.Start, r[end].Start), max(added.End, r[end].End)}
	}
	return slices.Concat(r[:first], BlockRanges{added}, r[end:])
}

// ListGaps returns the blocks of bounds that are not in the set.
func (r BlockRanges) ListGaps(bounds BlockRange) (gaps BlockRanges) {
	for _, current := range append(r.Intersect(bounds), BlockRange{bounds.End, bounds.End}) {
		if bounds.Start < current.Start {
			gaps = append(gaps, BlockRange{bounds.Start, current.Start})
		}
		bounds.Start = current.End
	}
	return gaps
}

// CountOverlap returns the number of blocks that are also in other.
func (r BlockRanges) CountOverlap(other BlockRange) (blockCount uint64) {
	for _, current := range r {
		end := min(current.End, other.End)
		blockCount += end - min(max(current.Start, other.Start), end)
	}
	return blockCount
}

// CountStored returns the number of blocks in the set that the chunks from firstIndex on store.
func (r BlockRanges) CountStored(firstIndex uint64, chunks ...Chunk) (blockCount uint64) {
	for position := 0; position < len(chunks) && len(r) > 0; position++ {
		start := (firstIndex + uint64(position)) * BlocksPerChunk
		blockCount += r.CountOverlap(BlockRange{start, start + chunks[position].CountBlocks()})
	}
	return blockCount
}

// CountChargedBlocks returns the stored and the preallocated blocks.
func (i *Inode) CountChargedBlocks() uint64 { return i.Blocks + i.Preallocation.UnwrittenBlocks }

func (e *encoder) writePreallocation(preallocation Preallocation) {
	e.writeUint(preallocation.UnwrittenBlocks)
	e.writeCount(len(preallocation.Ranges))
	var previousEnd uint64
	for _, current := range preallocation.Ranges {
		e.writeUint(current.Start - previousEnd)
		e.writeUint(current.End - current.Start)
		previousEnd = current.End
	}
}

func (d *decoder) readPreallocation() Preallocation {
	preallocation := Preallocation{UnwrittenBlocks: d.readBounded(maxBlock)}
	var end uint64
	for remaining := d.readBounded(MaxPreallocatedRanges); remaining > 0 && !d.failed; remaining-- {
		start := end + d.readBounded(maxBlock-end)
		end = start + d.readBounded(maxBlock-start)
		preallocation.Ranges = append(preallocation.Ranges, BlockRange{start, end})
	}
	d.require(preallocation.UnwrittenBlocks > 0 && len(preallocation.Ranges) > 0)
	return preallocation
}
