package vfs

import (
	"cmp"
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	chunksPerFlight = 16
	maxFlights      = 8
	// dirtyMemoryShare is the inverse of the share of the memory limit that buffered writes can take.
	dirtyMemoryShare = 8
	// A buffer is published when it reaches these limits, so that it always fits one transaction. A
	// chunk that fills a hole with one run frees nothing and has a short record, so only its page counts.
	maxDirtyChunks = 1024
	maxDirtyPages  = 64
	// The whole chunks of a write of at least minRetainedBytes stay in the buffer of its request.
	minRetainedBytes = 512 << 10
	// A publication of up to maxKeptChunks leaves them in the cache, because a database or log rewrites them soon.
	maxKeptChunks = 8
)

// dirtyChunk is the new content of a chunk: data if it is in memory, and otherwise stored with
// patch applied.
type dirtyChunk struct {
	index  uint64
	data   []byte
	stored meta.Chunk
	patch  patch
	// isStaged means that stored was written for this buffer, and is in no extent map yet.
	isStaged bool
	// isCompact means that stored has one run and replaces a hole. It is cleared by the next change.
	isCompact bool
	// flight is the disk write that is using data or patch.
	flight *flight
}

// flight is a background disk write. contents, chunks and err are final when done is closed.
type flight struct {
	// members has first the chunks that were in memory, then those of which patched has copies.
	members []*dirtyChunk
	patched []dirtyChunk
	// contents is in the order of members. The flight owns the buffers of the patched ones.
	contents [][]byte
	done     chan struct{}
	chunks   []meta.Chunk
	err      error
}

// writeBuffer is the next version of a file. Chunks that a sequential writer has filled go to the
// disk in the background, so that publication has little left to write. It is not safe for
// concurrent use, and must be discarded after any error from a disk write.
type writeBuffer struct {
	session *session
	// number is that of record, for background writes, which must not use record.
	number uint64
	record *meta.Inode
	// getPage returns a page of the published version.
	getPage func(ctx context.Context, index uint64) (meta.Page, error)
	// lockedInode is set under the exclusive lock, which keeps the published chunks readable and cached.
	lockedInode *inode
	// minKernelSize is a lower bound of the size that the kernel has, which it raises after each write.
	minKernelSize uint64
	// keepsWrittenData leaves chunks in memory after their disk write. It is set only for the publication.
	keepsWrittenData bool
	// hasWrites is false if the buffer holds only attributes, or the change of a call that waits for its publication.
	hasWrites bool

	// chunks is ordered by index.
	chunks         []*dirtyChunk
	dirtyPageCount int
	// nextFlight has the chunks that are unlikely to change again: filled ones, and the first patch of a published one.
	nextFlight []*dirtyChunk
	flights    []*flight
	// staged has every chunk that was written, for the allocator.
	staged []meta.Chunk
	// compactCount is the number of chunks with isCompact.
	compactCount int
	// writeErr is the first failure of a disk write, or of the read for a patch.
	writeErr error
}

func (s *session) newWriteBuffer(published *meta.Inode, getPage func(context.Context, uint64) (meta.Page, error)) *writeBuffer {
	return &writeBuffer{session: s, number: published.Number, record: published.Clone(), getPage: getPage}
}

// findPosition returns the position in chunks of the first one from index on.
func (b *writeBuffer) findPosition(index uint64) int {
	position, _ := slices.BinarySearchFunc(b.chunks, index, func(chunk *dirtyChunk, index uint64) int { return cmp.Compare(chunk.index, index) })
	return position
}

// findChunk returns the dirty chunk at index, or nil.
func (b *writeBuffer) findChunk(index uint64) *dirtyChunk {
	if position := b.findPosition(index); position < len(b.chunks) && b.chunks[position].index == index {
		return b.chunks[position]
	}
	return nil
}

func (b *writeBuffer) isFull() bool {
	return max(len(b.chunks), len(b.staged))-b.compactCount >= maxDirtyChunks || b.dirtyPageCount >= maxDirtyPages
}

// estimateBlocks never reports 0 for a file with data, which archivers would take for one hole.
func (b *writeBuffer) estimateBlocks() uint64 {
	blocksPerChunk := meta.CountBlocks(meta.ChunkSize)
	return min(b.record.Blocks+uint64(len(b.chunks))*blocksPerChunk, meta.CountBlocks(int(b.record.Size)))
}

func (b *writeBuffer) setData(chunk *dirtyChunk, data []byte) {
	b.session.fs.dirtyBytes.Add(int64(cap(data) - cap(chunk.data)))
	chunkio.PutBuffer(chunk.data)
	chunk.data = data
}

// getChunk returns the dirty chunk at index, with no write in flight. It starts as the published one.
func (b *writeBuffer) getChunk(ctx context.Context, index uint64) (*dirtyChunk, error) {
	if chunk := b.findChunk(index); chunk != nil {
		for chunk.flight != nil {
			b.finishOldestFlight()
		}
		if chunk.isCompact {
			chunk.isCompact, b.compactCount = false, b.compactCount-1
		}
		return chunk, b.writeErr
	}
	page, err := b.getPage(ctx, index/meta.ChunksPerPage)
	if err != nil {
		return nil, err
	}
	if first := index - index%meta.ChunksPerPage; b.findPosition(first) == b.findPosition(first+meta.ChunksPerPage) {
		b.dirtyPageCount++
	}
	chunk := &dirtyChunk{index: index, stored: page.GetChunk(index)}
	b.chunks = slices.Insert(b.chunks, b.findPosition(index), chunk)
	return chunk, nil
}

// readChunk passes the content of a dirty chunk to use.
func (b *writeBuffer) readChunk(ctx context.Context, index uint64, use func(data []byte)) error {
	chunk := b.findChunk(index)
	if chunk.patch.data != nil {
		if err := b.loadChunk(ctx, chunk); err != nil {
			return err
		}
	}
	if chunk.data != nil || chunk.stored.IsHole() {
		use(chunk.data)
		return nil
	}
	contents, err := b.session.readChunks(ctx, b.number, []meta.Chunk{chunk.stored})
	if err == nil {
		use(contents.Data[0])
		contents.Release()
	}
	return err
}

// write has no effect on the file's content if it fails to read a chunk that it partly covers.
func (b *writeBuffer) write(ctx context.Context, offset uint64, data []byte) error {
	if err := b.prepareWrite(ctx, offset, len(data)); err != nil {
		return err
	}
	b.applyWrite(offset, data)
	return b.writeErr
}

// getChunkBounds returns the part of the chunk at index that lies between two offsets of the file.
func getChunkBounds(index, offset, endOffset uint64) (from, to int) {
	start := index * meta.ChunkSize
	return int(max(offset, start) - start), int(min(endOffset-start, meta.ChunkSize))
}

// prepareWrite does every read that a write needs, and leaves the file's content unchanged.
func (b *writeBuffer) prepareWrite(ctx context.Context, offset uint64, length int) error {
	first, end := getChunkRange(offset, length)
	for index := first; index < end; index++ {
		_, err := b.getChunk(ctx, index)
		if from, to := getChunkBounds(index, offset, offset+uint64(length)); err == nil {
			err = b.prepareOverwrite(ctx, index, from, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applyWrite follows prepareWrite. A failed disk write is recorded in writeErr.
func (b *writeBuffer) applyWrite(offset uint64, data []byte) {
	first, end := getChunkRange(offset, len(data))
	endOffset, mayRetain := offset+uint64(len(data)), len(data) >= minRetainedBytes
	for index := first; index < end; index++ {
		chunk := b.findChunk(index)
		from, to := getChunkBounds(index, offset, endOffset)
		if chunk.needsStoredContent(from, to) {
			b.setPatch(chunk, from, data[:to-from])
		} else if mayRetain && to-from == meta.ChunkSize && chunkio.TryRetain(data) {
			b.setData(chunk, data[:to:to])
		} else {
			b.copyToChunk(chunk, from, data[:to-from])
		}
		if data = data[to-from:]; to == meta.ChunkSize || (chunk.patch.data != nil && !chunk.isStaged) {
			b.nextFlight = append(b.nextFlight, chunk)
		}
	}
	if b.record.Size = max(b.record.Size, endOffset); len(b.nextFlight) >= chunksPerFlight {
		count := len(b.nextFlight)
		if b.nextFlight[count-1].hasWaitingPatch() {
			count-- // The next write may continue this one.
		}
		b.startFlight(b.nextFlight[:count])
		b.nextFlight = slices.Delete(b.nextFlight, 0, count)
	}
}

// copyToChunk writes into the chunk's memory, which it extends with zeros up to from.
func (b *writeBuffer) copyToChunk(chunk *dirtyChunk, from int, data []byte) {
	to := from + len(data)
	if to > cap(chunk.data) {
		b.setData(chunk, append(chunkio.GetBuffer(to)[:0], chunk.data...))
	}
	if oldLength := len(chunk.data); to > oldLength {
		chunk.data = chunk.data[:to]
		clear(chunk.data[oldLength:max(from, oldLength)])
	}
	copy(chunk.data[from:], data)
}

// cutChunk makes the chunk at index read as zeros from validLength on. It does no disk I/O unless the
// chunk has a patch.
func (b *writeBuffer) cutChunk(ctx context.Context, index uint64, validLength uint32) error {
	chunk, err := b.getChunk(ctx, index)
	if err == nil && chunk.patch.data != nil {
		err = b.loadChunk(ctx, chunk)
	}
	switch {
	case err != nil:
		return err
	case validLength == 0:
		b.setData(chunk, nil)
		chunk.stored, chunk.isStaged = meta.Chunk{}, false
	case chunk.data != nil:
		chunk.data = chunk.data[:min(len(chunk.data), int(validLength))]
	default:
		chunk.stored.ValidLength = min(chunk.stored.ValidLength, validLength)
	}
	return nil
}

// newFlight claims those candidates that have changes in memory and are not yet being written.
func newFlight(candidates []*dirtyChunk) *flight {
	f := &flight{done: make(chan struct{})}
	for _, chunk := range candidates {
		if chunk.data != nil && chunk.flight == nil {
			chunk.flight, f.members, f.contents = f, append(f.members, chunk), append(f.contents, chunk.data)
		}
	}
	for _, chunk := range candidates {
		if chunk.hasWaitingPatch() {
			chunk.flight, f.members, f.patched = f, append(f.members, chunk), append(f.patched, *chunk)
		}
	}
	return f
}

func (b *writeBuffer) runFlight(f *flight) {
	s := b.session
	if len(f.patched) > 0 {
		var contents [][]byte
		contents, f.err = s.readPatched(s.Lifetime, b.number, f.patched)
		f.contents = append(f.contents, contents...)
	}
	if len(f.contents) > 0 && f.err == nil {
		f.chunks, f.err = s.writer.Write(s.Lifetime, f.contents)
	}
	close(f.done)
}

func (b *writeBuffer) startFlight(candidates []*dirtyChunk) {
	for len(b.flights) >= maxFlights || (len(b.flights) > 0 && isClosed(b.flights[0].done)) {
		b.finishOldestFlight()
	}
	f := newFlight(candidates)
	b.flights = append(b.flights, f)
	go b.runFlight(f)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (b *writeBuffer) finishOldestFlight() {
	f := b.flights[0]
	b.flights = b.flights[1:]
	if <-f.done; b.writeErr == nil {
		b.writeErr = f.err
	}
	b.staged = append(b.staged, f.chunks...)
	for position, chunk := range f.members {
		if chunk.flight = nil; position >= len(f.members)-len(f.patched) && position < len(f.contents) {
			b.setData(chunk, f.contents[position])
			b.setPatch(chunk, 0, nil)
		}
		if f.err == nil {
			if !b.keepsWrittenData {
				b.setData(chunk, nil)
			}
			if chunk.isCompact = chunk.stored.IsHole() && len(f.chunks[position].Runs) == 1; chunk.isCompact {
				b.compactCount++
			}
			chunk.stored, chunk.isStaged = f.chunks[position], true
		}
	}
}

// writeOut returns once every chunk is on the disk.
func (b *writeBuffer) writeOut() error {
	// Patches grow to whole chunks, so flights of a limited size bound their memory.
	var patched []*dirtyChunk
	for _, chunk := range b.chunks {
		if chunk.hasWaitingPatch() {
			patched = append(patched, chunk)
		}
	}
	for ; len(patched) > chunksPerFlight; patched = patched[chunksPerFlight:] {
		b.startFlight(patched[:chunksPerFlight])
	}
	f := newFlight(b.chunks)
	b.flights, b.nextFlight = append(b.flights, f), nil
	for b.runFlight(f); len(b.flights) > 0; {
		b.finishOldestFlight()
	}
	return b.writeErr
}

// prepare makes the data durable, then adds the new extent map and its space accounting to operation,
// and updates record. It returns the changed pages other than the first. The caller writes the record.
func (b *writeBuffer) prepare(ctx context.Context, operation *kv.Operation, alsoFreed []meta.Chunk) (pages map[uint64]meta.Page, err error) {
	if err := b.writeOut(); err != nil {
		return nil, err
	}
	allocated, freed := make([]meta.Chunk, 0, len(b.chunks)), alsoFreed
	for first, end := 0, 0; first < len(b.chunks); first = end {
		pageIndex := b.chunks[first].index / meta.ChunksPerPage
		published, err := b.getPage(ctx, pageIndex)
		if err != nil {
			return nil, err
		}
		end = b.findPosition((pageIndex + 1) * meta.ChunksPerPage)
		page := make(meta.Page, max(len(published), int(b.chunks[end-1].index%meta.ChunksPerPage)+1))
		copy(page, published)
		for _, chunk := range b.chunks[first:end] {
			replaced := &page[chunk.index%meta.ChunksPerPage]
			if chunk.isStaged || chunk.stored.IsHole() {
				if allocated = append(allocated, chunk.stored); !replaced.IsHole() {
					freed = append(freed, *replaced)
				}
				b.record.Blocks += chunk.stored.CountBlocks() - replaced.CountBlocks()
			}
			*replaced = chunk.stored
		}
		if page = b.storePage(operation, pageIndex, page); pageIndex > 0 {
			if pages == nil {
				pages = map[uint64]meta.Page{}
			}
			pages[pageIndex] = page
		}
	}
	b.session.allocator.LogAllocated(operation, allocated)
	b.session.allocator.LogFreed(operation, freed)
	return pages, nil
}

func (b *writeBuffer) storePage(operation *kv.Operation, index uint64, page meta.Page) meta.Page {
	for len(page) > 0 && page[len(page)-1].IsHole() {
		page = page[:len(page)-1]
	}
	switch key := meta.ClassPage.Key(b.record.Number, index); {
	case index == 0:
		b.record.FirstPage = page
	case len(page) == 0:
		operation.Delete(key)
	default:
		operation.Put(key, page.Encode())
		b.record.PageLimit = max(b.record.PageLimit, index+1)
	}
	return page
}

// replaceCachedChunks follows the publication of a buffer with a lockedInode.
func (b *writeBuffer) replaceCachedChunks() {
	fs := b.session.fs
	for _, chunk := range b.chunks {
		if fs.cache.dropChunk(b.lockedInode, chunk.index); chunk.data != nil {
			fs.cache.insertLoaded(b.lockedInode, chunk.index, chunk.stored, chunkio.CopyToContents(chunk.data))
		}
	}
}

// close frees the buffer's memory and settles its space, whether or not it was published.
func (b *writeBuffer) close() {
	for len(b.flights) > 0 {
		b.finishOldestFlight()
	}
	for _, chunk := range b.chunks {
		b.setData(chunk, nil)
		b.setPatch(chunk, 0, nil)
	}
	b.session.allocator.Settle(b.staged)
}
