package vfs

import (
	"bytes"
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
)

// patchesPerRead is the number of stored chunks that are read together to apply their patches.
const patchesPerRead = 64

// patch is a write to part of a stored chunk that has not been read yet. Deferring the read lets
// scattered small writes return at once, and lets their reads run in parallel at publication.
type patch struct {
	offset int
	data   []byte
}

// needsStoredContent reports whether a write of the bytes [from, to) keeps some that are not in memory.
func (c *dirtyChunk) needsStoredContent(from, to int) bool {
	return c.data == nil && !c.stored.IsHole() && (from > 0 || to < int(c.stored.ValidLength))
}

// setPatch copies data, which is nil to remove the patch.
func (b *writeBuffer) setPatch(chunk *dirtyChunk, offset int, data []byte) {
	b.session.fs.dirtyBytes.Add(int64(len(data) - len(chunk.patch.data)))
	chunk.patch = patch{offset, bytes.Clone(data)}
}

// prepareOverwrite loads the chunk at index for a write of the bytes [from, to), unless the write
// replaces all of it or can become its patch.
func (b *writeBuffer) prepareOverwrite(ctx context.Context, index uint64, from, to int) error {
	chunk := b.chunks[index]
	switch {
	case chunk.patch.data != nil:
	case !chunk.needsStoredContent(from, to):
		return nil
	case b.lockedInode != nil:
		if !chunk.isStaged {
			b.session.fs.cache.useLoadedChunk(b.lockedInode, index, func(data []byte) { b.setContent(chunk, data[:chunk.stored.ValidLength]) })
		}
		return nil
	}
	return b.loadChunks(ctx, chunk)
}

// loadChunks reads the stored content of chunks into memory, and applies their patches.
func (b *writeBuffer) loadChunks(ctx context.Context, chunks ...*dirtyChunk) error {
	stored := make([]meta.Chunk, len(chunks))
	for position, chunk := range chunks {
		stored[position] = chunk.stored
	}
	contents, err := b.session.readChunks(ctx, stored)
	defer contents.Release()
	for position, data := range contents.Data {
		b.setContent(chunks[position], data)
	}
	return err
}

func (b *writeBuffer) setContent(chunk *dirtyChunk, stored []byte) {
	b.setData(chunk, append(chunkio.GetBuffer(len(stored))[:0], stored...))
	if chunk.patch.data != nil {
		b.copyToChunk(chunk, chunk.patch.offset, chunk.patch.data)
		b.setPatch(chunk, 0, nil)
	}
}

// applyPatches loads those chunks that have a patch. It starts to write all but the last group,
// which bounds the memory. A failed read is recorded in writeErr.
func (b *writeBuffer) applyPatches(chunks []*dirtyChunk) {
	patched := slices.DeleteFunc(slices.Clone(chunks), func(chunk *dirtyChunk) bool { return chunk.patch.data == nil })
	for len(patched) > 0 && b.writeErr == nil {
		group := patched[:min(len(patched), patchesPerRead)]
		patched = patched[len(group):]
		if b.writeErr = b.loadChunks(b.session.Lifetime, group...); len(patched) > 0 {
			b.startFlight(group)
		}
	}
}
