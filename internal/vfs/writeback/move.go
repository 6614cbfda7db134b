package writeback

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
)

// FinishRequests waits for the disk writes that run in the background.
func (b *Buffer) FinishRequests() {
	for len(b.requests) > 0 {
		b.finishOldestRequest()
	}
}

func (c *dirtyChunk) isOnlyStaged() bool { return c.isStaged && c.data == nil }

// HasStagedChunks reports whether a part of the buffer is only on the disk.
func (b *Buffer) HasStagedChunks() bool {
	return slices.ContainsFunc(b.chunks, (*dirtyChunk).isOnlyStaged)
}

// MoveTo follows FinishRequests. It makes the buffer one of the next incarnation's storage, to whose blocks it copies the staged chunks.
// The published version must be unchanged. After a failure the buffer can only be closed.
func (b *Buffer) MoveTo(ctx context.Context, next *Storage, getExtentBlock func(context.Context, uint64) (meta.ExtentBlock, error)) error {
	b.Reservation.Release()
	b.storage.Allocator.FinishAllocation(b.staged)
	b.storage, b.getExtentBlock, b.CachedFile, b.Reservation = next, getExtentBlock, nil, next.Allocator.NewReservation()
	b.staged, b.nextRequest, b.writeErr, b.compactCount, b.MinKernelSize = nil, nil, nil, 0, 0
	var staged []*dirtyChunk
	for _, chunk := range b.chunks {
		if b.releaseWrittenData(chunk); chunk.isOnlyStaged() {
			staged = append(staged, chunk)
		}
		chunk.reservedBlocks, chunk.isCompact = 0, false
	}
	for batch := range slices.Chunk(staged, chunksPerRequest) {
		copies := make([]dirtyChunk, len(batch))
		for position, chunk := range batch {
			copies[position] = *chunk
		}
		contents, err := next.readPatched(ctx, b.number, copies)
		if err != nil {
			return err
		}
		for position, chunk := range batch {
			b.setData(chunk, contents[position])
			b.setPatch(chunk, 0, nil)
			chunk.stored, chunk.isStaged = meta.Chunk{}, false
		}
		if b.startRequest(batch); b.writeErr != nil {
			return b.writeErr
		}
	}
	b.FinishRequests()
	return b.writeErr
}
