package meta

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasefs/leasefs/internal/disk"
)

const (
	// MaxPreallocatedRanges bounds the size of an inode's record. Further ranges have ClassSpilledRange keys.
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
	// UnwrittenBlocks is the number of blocks in Ranges or in spilled ranges that no chunk stores.
	UnwrittenBlocks  uint64
	HasSpilledRanges bool
}

// IsEmpty reports whether the inode has no preallocated range.
func (p Preallocation) IsEmpty() bool { return len(p.Ranges) == 0 && !p.HasSpilledRanges }

// Merge returns the union with other.
func (r BlockRanges) Merge(other BlockRanges) (union BlockRanges) {
	if len(other) == 0 {
		return r
	}
	for _, next := range slices.SortedFunc(slices.Values(slices.Concat(r, other)), func(x, y BlockRange) int { return cmp.Compare(x.Start, y.Start) }) {
		if last := len(union) - 1; last >= 0 && next.Start <= union[last].End {
			union[last].End = max(union[last].End, next.End)
		} else {
			union = append(union, next)
		}
	}
	return union
}

// skipBefore returns the ranges that end after block.
func (r BlockRanges) skipBefore(block uint64) BlockRanges {
	return r[sort.Search(len(r), func(index int) bool { return r[index].End > block }):]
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
	for _, current := range r.skipBefore(other.Start) {
		if current.Start >= other.End {
			break
		}
		if overlap := (BlockRange{max(current.Start, other.Start), min(current.End, other.End)}); overlap.Start < overlap.End {
			common = append(common, overlap)
		}
	}
	return common
}

// Add returns the union with added, which is not empty.
func (r BlockRanges) Add(added BlockRange) BlockRanges { return r.Merge(BlockRanges{added}) }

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
	for _, current := range r.skipBefore(other.Start) {
		if current.Start >= other.End {
			break
		}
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

// IsPartialChunk reports whether chunk, which has index in its file, ends before a byte of its own range that is in the set.
// The first write of that byte replaces the chunk's blocks.
func (r BlockRanges) IsPartialChunk(index uint64, chunk Chunk) bool {
	nextBlock := index*BlocksPerChunk + uint64(chunk.ValidLength)/disk.BlockSize
	return !chunk.IsHole() && r.CountOverlap(BlockRange{nextBlock, (index + 1) * BlocksPerChunk}) > 0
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

func (d *decoder) readPreallocation(hasSpilledRanges bool) Preallocation {
	preallocation := Preallocation{UnwrittenBlocks: d.readBounded(maxBlock), HasSpilledRanges: hasSpilledRanges}
	var end uint64
	for remaining := d.readBounded(MaxPreallocatedRanges); remaining > 0 && !d.failed; remaining-- {
		start := end + d.readBounded(maxBlock-end)
		end = start + d.readBounded(maxBlock-start)
		preallocation.Ranges = append(preallocation.Ranges, BlockRange{start, end})
	}
	d.require(!preallocation.IsEmpty())
	return preallocation
}
