package writeback

import (
	"bytes"
	"context"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
)

// patch is a write to part of a stored chunk that has not been read yet. Deferring the read lets
// scattered small writes return at once, and lets their reads run in parallel in the background.
type patch struct {
	offset int
	data   []byte
}

// needsStoredContent reports whether a write of the bytes [from, to) keeps some that are not in memory.
func (c *dirtyChunk) needsStoredContent(from, to int) bool {
	return c.data == nil && !c.stored.IsHole() && (from > 0 || to < int(c.stored.ValidLength))
}

func (c *dirtyChunk) hasWaitingPatch() bool { return c.patch.data != nil && c.request == nil }

// setPatch copies data, which is nil to remove the patch.
func (b *Buffer) setPatch(chunk *dirtyChunk, offset int, data []byte) {
	b.storage.DirtyBytes.Add(int64(len(data) - len(chunk.patch.data)))
	chunk.patch = patch{offset, bytes.Clone(data)}
}

// prepareOverwrite loads the chunk at index for a write of the bytes [from, to), unless the write
// replaces all of it or can become its patch.
func (b *Buffer) prepareOverwrite(ctx context.Context, index uint64, from, to int) error {
	chunk := b.findChunk(index)
	switch {
	case chunk.patch.data != nil:
	case !chunk.needsStoredContent(from, to):
		return nil
	case b.CachedFile != nil:
		if !chunk.isStaged {
			b.storage.Cache.UseLoadedChunk(b.CachedFile, index, func(data []byte) { b.setData(chunk, chunkio.CopyToBuffer(data[:chunk.stored.ValidLength])) })
		}
		return nil
	}
	return b.loadChunk(ctx, chunk)
}

// loadChunk reads the stored content of chunk into memory, and applies its patch.
func (b *Buffer) loadChunk(ctx context.Context, chunk *dirtyChunk) error {
	contents, err := b.storage.readPatched(ctx, b.number, []dirtyChunk{*chunk})
	if err == nil {
		b.setData(chunk, contents[0])
		b.setPatch(chunk, 0, nil)
	}
	return err
}

// DropDamagedPatches follows a WriteOut that has failed with chunkio.IsDamage, and reports whether it has dropped a patch. The
// chunk of such a patch keeps its blocks, so a read of the lost bytes fails instead of returning older ones.
func (b *Buffer) DropDamagedPatches(ctx context.Context) (hasDropped bool) {
	for _, chunk := range b.chunks {
		if chunk.hasWaitingPatch() && chunkio.IsDamage(b.loadChunk(ctx, chunk)) {
			b.setPatch(chunk, 0, nil)
			hasDropped = true
		}
	}
	return hasDropped
}

// readPatched returns the stored content of each chunk with its patch applied, in a buffer from chunkio.GetBuffer.
func (s *Storage) readPatched(ctx context.Context, number uint64, chunks []dirtyChunk) ([][]byte, error) {
	stored := make([]meta.Chunk, len(chunks))
	for position, chunk := range chunks {
		stored[position] = chunk.stored
	}
	contents, err := s.ReadChunks(ctx, number, stored)
	defer contents.Release()
	patched := make([][]byte, len(contents.Data))
	for position, data := range contents.Data {
		patched[position] = chunks[position].patch.applyToCopy(data)
	}
	return patched, err
}

// applyToCopy returns a buffer from chunkio.GetBuffer. The zero patch changes nothing.
func (p patch) applyToCopy(stored []byte) []byte {
	data := chunkio.GetBuffer(max(len(stored), p.offset+len(p.data)))
	clear(data[copy(data, stored):])
	copy(data[p.offset:], p.data)
	return data
}
