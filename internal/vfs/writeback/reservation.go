package writeback

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// CountUnreservedBlocks returns the blocks that Reservation needs in addition for a write of length bytes at offset.
// A chunk is stored whole, so that includes its bytes outside the write.
func (b *Buffer) CountUnreservedBlocks(ctx context.Context, offset uint64, length int) (blockCount uint64, _ error) {
	first, end := meta.GetChunkRange(offset, length)
	for index := first; index < end; index++ {
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		if chunk := b.findChunk(index); chunk != nil {
			blockCount += chunk.countUnreservedBlocks(to)
			continue
		}
		extentBlock, err := b.getExtentBlock(ctx, index/meta.ChunksPerExtentBlock)
		if err != nil {
			return 0, err
		}
		blockCount += (&dirtyChunk{stored: extentBlock.GetChunk(index)}).countUnreservedBlocks(to)
	}
	return blockCount, nil
}

// NoteReservedWrite follows PrepareWrite, if Reservation was extended by the result of CountUnreservedBlocks.
func (b *Buffer) NoteReservedWrite(offset uint64, length int) {
	first, end := meta.GetChunkRange(offset, length)
	for index := first; index < end; index++ {
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		chunk := b.findChunk(index)
		chunk.reservedBlocks += chunk.countUnreservedBlocks(to)
	}
}

// TryReserveRemainder reports whether Reservation covers the publication, after a claim of free areas that waits for no reclamation.
func (b *Buffer) TryReserveRemainder(ctx context.Context) bool {
	b.finishEndedRequests()
	var blockCount uint64
	for _, chunk := range b.chunks {
		if chunk.needsAllocation() {
			blockCount += chunk.countUnreservedBlocks(0) + chunk.reservedBlocks
		}
	}
	isExtended, err := b.Reservation.ExtendFromFreeAreas(ctx, b.Reservation.CountMissingBlocks(blockCount))
	return isExtended || err != nil // The publication reports that error.
}

// countUnreservedBlocks applies to a write that ends at byte writeEnd of the chunk.
func (c *dirtyChunk) countUnreservedBlocks(writeEnd int) uint64 {
	blockCount := meta.CountBlocks(max(writeEnd, len(c.data), int(c.stored.ValidLength), c.patch.offset+len(c.patch.data)))
	return blockCount - min(blockCount, c.reservedBlocks)
}
