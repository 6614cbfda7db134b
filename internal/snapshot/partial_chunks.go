package snapshot

import (
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// partialChunkCounter computes meta.Snapshot.PartialChunkBlocks from the records of linked files, in the order of visitLinkedFiles.
type partialChunkCounter struct {
	files      map[uint64]*preallocatedFile
	blockCount uint64
}

type preallocatedFile struct {
	ranges, spilled  meta.BlockRanges
	firstExtentBlock meta.ExtentBlock
}

// getRanges follows the visit of all spilled ranges.
func (f *preallocatedFile) getRanges() meta.BlockRanges {
	f.ranges, f.spilled = f.ranges.Merge(f.spilled), nil
	return f.ranges
}

func (c *partialChunkCounter) addInode(number uint64, preallocation meta.Preallocation, firstExtentBlock meta.ExtentBlock) {
	if !preallocation.IsEmpty() {
		c.files[number] = &preallocatedFile{ranges: preallocation.Ranges, firstExtentBlock: firstExtentBlock}
	}
}

func (c *partialChunkCounter) addSpilledRange(number uint64, pair kv.Pair) error {
	spilled, err := meta.DecodeSpilledRange(pair)
	if file := c.files[number]; file != nil && err == nil {
		file.spilled = append(file.spilled, spilled)
	}
	return err
}

func (c *partialChunkCounter) addExtentBlock(number, index uint64, extentBlock meta.ExtentBlock) {
	file := c.files[number]
	if file == nil {
		return
	}
	for position, chunk := range extentBlock {
		if file.getRanges().IsPartialChunk(index*meta.ChunksPerExtentBlock+uint64(position), chunk) {
			c.blockCount += chunk.CountBlocks()
		}
	}
}

// finishCount is called once, after the last record.
func (c *partialChunkCounter) finishCount() uint64 {
	for number, file := range c.files {
		c.addExtentBlock(number, 0, file.firstExtentBlock)
	}
	return c.blockCount
}
