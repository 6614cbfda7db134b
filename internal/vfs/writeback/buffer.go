// Package writeback buffers the next version of a file, writes its chunks to new blocks, and plans their publication.
//
// It commits nothing and has no mutex. The caller serializes the use of a Buffer, and keeps the published chunks readable.
package writeback

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
)

const (
	chunksPerRequest = 16
	maxRequests      = 8
	// A buffer is published when it reaches these limits, so that it always fits one transaction. A
	// chunk that fills a hole with one run frees nothing and has a short record, so only its extent block counts.
	maxDirtyChunks       = 1024
	maxDirtyExtentBlocks = 64
	// The whole chunks of a write of at least minRetainedBytes stay in the buffer of its FUSE request.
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
	// writtenData, if not nil, is the content of stored, for ReplaceCachedChunks.
	writtenData []byte
	// isStaged means that stored was written for this buffer, and is in no extent map yet.
	isStaged bool
	// isCompact means that stored has one run and replaces a hole. It is cleared by the next change.
	isCompact bool
	// reservedBlocks is the share of Buffer.Reservation for the next disk write of the chunk.
	reservedBlocks uint64
	// request is the disk write that is using data or patch.
	request *request
}

// Storage is what the buffers of one incarnation share.
type Storage struct {
	// Lifetime bounds background writes.
	Lifetime  context.Context
	Client    *kv.Client
	Writer    *chunkio.Writer
	Allocator *alloc.Allocator
	Cache     *chunkcache.Cache
	// DirtyBytes counts the memory of all buffers.
	DirtyBytes *atomic.Int64
	// ReadChunks reads chunks of the file with an inode number.
	ReadChunks func(ctx context.Context, number uint64, chunks []meta.Chunk) (chunkio.Contents, error)
	// VisitExtentBlocks calls visit for the stored extent blocks of record from index first up to but excluding end.
	VisitExtentBlocks func(ctx context.Context, record *meta.Inode, first, end uint64, visit func(uint64, meta.ExtentBlock) error) error
}

// Buffer is the next version of a file. Chunks that a sequential writer has filled go to the
// disk in the background, so that publication has little left to write. It is not safe for
// concurrent use. A chunk whose disk write fails stays in memory, so a failed publication can be repeated.
type Buffer struct {
	storage *Storage
	// number is that of Record, for background writes, which must not use Record.
	number uint64
	Record *meta.Inode
	// getExtentBlock returns an extent block of the published version.
	getExtentBlock func(ctx context.Context, index uint64) (meta.ExtentBlock, error)
	// CachedFile is set under the exclusive lock, which keeps the published chunks readable and cached.
	CachedFile *chunkcache.File
	// MinKernelSize is a lower bound of the size that the kernel has, which it raises after each write.
	MinKernelSize uint64
	// keepsWrittenData leaves chunks in memory after their disk write. It is set only for the publication.
	keepsWrittenData bool
	// HasWrites is false if the buffer holds only attributes, or the change of a call that waits for its publication.
	HasWrites bool
	// Reservation has blocks for the disk writes, until Close.
	Reservation alloc.Reservation

	// chunks is ordered by index.
	chunks                []*dirtyChunk
	dirtyExtentBlockCount int
	// nextRequest has the chunks that are unlikely to change again: filled ones, and the first patch of a published one.
	nextRequest []*dirtyChunk
	requests    []*request
	// staged has every chunk that was written, for the allocator.
	staged []meta.Chunk
	// compactCount is the number of chunks with isCompact.
	compactCount int
	// writeErr is the first failure of a request since the start of WriteOut.
	writeErr error
	release  rangeRelease

	// These save the allocations for a file of one chunk.
	firstChunk   dirtyChunk
	chunksArray  [1]*dirtyChunk
	finalRequest request
}

// NewBuffer starts from a copy of published. getExtentBlock returns the extent blocks of that version.
func (s *Storage) NewBuffer(published *meta.Inode, getExtentBlock func(context.Context, uint64) (meta.ExtentBlock, error)) *Buffer {
	b := &Buffer{storage: s, number: published.Number, Record: published.Clone(), getExtentBlock: getExtentBlock, Reservation: s.Allocator.NewReservation()}
	b.chunks = b.chunksArray[:0]
	return b
}

// findPosition returns the position in chunks of the first one from index on.
func (b *Buffer) findPosition(index uint64) int {
	position, _ := slices.BinarySearchFunc(b.chunks, index, func(chunk *dirtyChunk, index uint64) int { return cmp.Compare(chunk.index, index) })
	return position
}

// findChunk returns the dirty chunk at index, or nil.
func (b *Buffer) findChunk(index uint64) *dirtyChunk {
	if position := b.findPosition(index); position < len(b.chunks) && b.chunks[position].index == index {
		return b.chunks[position]
	}
	return nil
}

// HasChunk reports whether the chunk at index is dirty.
func (b *Buffer) HasChunk(index uint64) bool { return b.findChunk(index) != nil }

// GetChunkLength returns how many bytes a publication would store for a chunk for which HasChunk is true.
func (b *Buffer) GetChunkLength(index uint64) int {
	chunk := b.findChunk(index)
	return max(len(chunk.data), int(chunk.stored.Length), chunk.patch.offset+len(chunk.patch.data))
}

// CountRewrittenBlocks returns the blocks that a further write would store again, of a chunk for which HasChunk is true.
func (b *Buffer) CountRewrittenBlocks(index uint64) uint64 {
	if b.findChunk(index).needsAllocation() {
		return 0
	}
	return meta.CountBlocks(b.GetChunkLength(index))
}

func (c *dirtyChunk) needsAllocation() bool {
	return c.request == nil && (c.data != nil || c.patch.data != nil)
}

// CountUnallocatedBlocks returns the blocks that a publication would have to allocate beyond Reservation.
func (b *Buffer) CountUnallocatedBlocks() (blockCount uint64) {
	b.finishEndedRequests()
	for _, chunk := range b.chunks {
		if chunk.needsAllocation() {
			blockCount += chunk.countUnreservedBlocks(0)
		}
	}
	return blockCount
}

// KeepSmallWrites precedes Prepare. It leaves the chunks of a small publication in memory for ReplaceCachedChunks.
func (b *Buffer) KeepSmallWrites() { b.keepsWrittenData = len(b.chunks) <= maxKeptChunks }

// CountReplacingChunks returns an upper bound of the chunks that replace stored ones.
func (b *Buffer) CountReplacingChunks() int {
	return max(len(b.chunks), len(b.staged)) - b.compactCount
}

// IsFull reports whether the buffer must be published before the next write.
func (b *Buffer) IsFull() bool {
	return b.CountReplacingChunks() >= maxDirtyChunks || b.dirtyExtentBlockCount >= maxDirtyExtentBlocks
}

// EstimateBlocks never reports 0 for a file with data, which archivers would take for one hole.
func (b *Buffer) EstimateBlocks() uint64 {
	return max(min(b.Record.Blocks+uint64(len(b.chunks))*meta.BlocksPerChunk, meta.CountBlocks(int(b.Record.Size))), b.Record.CountChargedBlocks())
}

func (b *Buffer) setData(chunk *dirtyChunk, data []byte) {
	b.storage.DirtyBytes.Add(int64(cap(data) - cap(chunk.data)))
	chunkio.PutBuffer(chunk.data)
	chunk.data = data
}

func (b *Buffer) releaseWrittenData(chunk *dirtyChunk) {
	b.storage.DirtyBytes.Add(-int64(cap(chunk.writtenData)))
	chunkio.PutBuffer(chunk.writtenData)
	chunk.writtenData = nil
}

// getChunk returns the dirty chunk at index, with no write in flight. It starts as the published one.
func (b *Buffer) getChunk(ctx context.Context, index uint64) (*dirtyChunk, error) {
	if chunk := b.findChunk(index); chunk != nil {
		for chunk.request != nil {
			b.finishOldestRequest()
		}
		if b.releaseWrittenData(chunk); chunk.isCompact {
			chunk.isCompact, b.compactCount = false, b.compactCount-1
		}
		return chunk, nil
	}
	extentBlock, err := b.getExtentBlock(ctx, index/meta.ChunksPerExtentBlock)
	if err != nil {
		return nil, err
	}
	if first := index - index%meta.ChunksPerExtentBlock; b.findPosition(first) == b.findPosition(first+meta.ChunksPerExtentBlock) {
		b.dirtyExtentBlockCount++
	}
	chunk := &b.firstChunk
	if len(b.chunks) > 0 {
		chunk = new(dirtyChunk)
	}
	chunk.index, chunk.stored = index, extentBlock.GetChunk(index)
	b.chunks = slices.Insert(b.chunks, b.findPosition(index), chunk)
	return chunk, nil
}

// ReadChunk passes the content of a dirty chunk to use.
func (b *Buffer) ReadChunk(ctx context.Context, index uint64, use func(data []byte)) error {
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
	contents, err := b.storage.ReadChunks(ctx, b.number, []meta.Chunk{chunk.stored})
	if err == nil {
		use(contents.Data[0])
		contents.Release()
	}
	return err
}

// Write has no effect on the file's content if it fails to read a chunk that it partly covers.
func (b *Buffer) Write(ctx context.Context, offset uint64, data []byte) error {
	if err := b.PrepareWrite(ctx, offset, len(data)); err != nil {
		return err
	}
	b.ApplyWrite(offset, data)
	return nil
}

// PrepareWrite does every read that a write needs, and leaves the file's content unchanged.
func (b *Buffer) PrepareWrite(ctx context.Context, offset uint64, length int) error {
	first, end := meta.GetChunkRange(offset, length)
	for index := first; index < end; index++ {
		_, err := b.getChunk(ctx, index)
		if from, to := meta.GetChunkBounds(index, offset, offset+uint64(length)); err == nil {
			err = b.prepareOverwrite(ctx, index, from, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ApplyWrite follows PrepareWrite. A failed disk write is repeated by WriteOut.
func (b *Buffer) ApplyWrite(offset uint64, data []byte) {
	first, end := meta.GetChunkRange(offset, len(data))
	endOffset, mayRetain := offset+uint64(len(data)), len(data) >= minRetainedBytes
	for index := first; index < end; index++ {
		chunk := b.findChunk(index)
		from, to := meta.GetChunkBounds(index, offset, endOffset)
		if chunk.needsStoredContent(from, to) {
			b.setPatch(chunk, from, data[:to-from])
		} else if mayRetain && to-from == meta.ChunkSize && chunkio.TryRetain(data) {
			b.setData(chunk, data[:to:to])
		} else {
			b.copyToChunk(chunk, from, data[:to-from])
		}
		if data = data[to-from:]; to == meta.ChunkSize || (chunk.patch.data != nil && !chunk.isStaged) {
			b.nextRequest = append(b.nextRequest, chunk)
		}
	}
	if b.Record.Size = max(b.Record.Size, endOffset); len(b.nextRequest) >= chunksPerRequest {
		count := len(b.nextRequest)
		if b.nextRequest[count-1].hasWaitingPatch() {
			count-- // The next write may continue this one.
		}
		b.startRequest(b.nextRequest[:count])
		b.nextRequest = slices.Delete(b.nextRequest, 0, count)
	}
}

// copyToChunk writes into the chunk's memory, which it extends with zeros up to from.
func (b *Buffer) copyToChunk(chunk *dirtyChunk, from int, data []byte) {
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

// CutChunk makes the chunk at index read as zeros from validLength on. It does no disk I/O unless the
// chunk has a patch.
func (b *Buffer) CutChunk(ctx context.Context, index uint64, validLength uint32) error {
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

// Prepare makes the data durable, then adds the new extent map and its space accounting to operation,
// and updates Record. It returns the changed extent blocks other than the first. The caller writes the record, and
// restores Record before any further use of a buffer that it has not published.
func (b *Buffer) Prepare(ctx context.Context, operation *kv.Operation, alsoFreed []meta.Chunk) (extentBlocks map[uint64]meta.ExtentBlock, err error) {
	if err := b.WriteOut(); err != nil {
		return nil, err
	}
	allocated, freed := slices.Grow(make([]meta.Chunk, 0, 1), len(b.chunks)), alsoFreed
	preallocation := &b.Record.Preallocation
	var end int
	for first := 0; first < len(b.chunks); first = end {
		extentBlockIndex := b.chunks[first].index / meta.ChunksPerExtentBlock
		published, err := b.getExtentBlock(ctx, extentBlockIndex)
		if err != nil {
			return nil, err
		}
		reserved, err := b.readReservedBlocks(ctx, extentBlockIndex)
		if err != nil {
			return nil, err
		}
		end = b.findPosition((extentBlockIndex + 1) * meta.ChunksPerExtentBlock)
		extentBlock := make(meta.ExtentBlock, max(len(published), int(b.chunks[end-1].index%meta.ChunksPerExtentBlock)+1))
		copy(extentBlock, published)
		for _, chunk := range b.chunks[first:end] {
			replaced := &extentBlock[chunk.index%meta.ChunksPerExtentBlock]
			if chunk.isStaged || chunk.stored.IsHole() {
				b.storage.Allocator.NotePublication(b.Record.Number, chunk.index, chunk.stored)
				if allocated = append(allocated, chunk.stored); !replaced.IsHole() {
					freed = append(freed, *replaced)
				}
				b.Record.Blocks += chunk.stored.CountBlocks() - replaced.CountBlocks()
				preallocation.UnwrittenBlocks += reserved.CountStored(chunk.index, *replaced) - reserved.CountStored(chunk.index, chunk.stored)
			}
			*replaced = chunk.stored
		}
		if extentBlock = b.storeExtentBlock(operation, extentBlockIndex, extentBlock); extentBlockIndex > 0 {
			if extentBlocks == nil {
				extentBlocks = map[uint64]meta.ExtentBlock{}
			}
			extentBlocks[extentBlockIndex] = extentBlock
		}
	}
	b.planPreallocationChange(operation)
	b.storage.Allocator.LogAllocated(operation, allocated)
	b.storage.Allocator.LogFreed(operation, freed)
	return extentBlocks, nil
}

func (b *Buffer) storeExtentBlock(operation *kv.Operation, index uint64, extentBlock meta.ExtentBlock) meta.ExtentBlock {
	for len(extentBlock) > 0 && extentBlock[len(extentBlock)-1].IsHole() {
		extentBlock = extentBlock[:len(extentBlock)-1]
	}
	switch key := meta.ClassExtentBlock.Key(b.Record.Number, index); {
	case index == 0:
		b.Record.FirstExtentBlock = extentBlock
	case len(extentBlock) == 0:
		operation.Delete(key)
	default:
		operation.Put(key, extentBlock.Encode())
		b.Record.ExtentBlockLimit = max(b.Record.ExtentBlockLimit, index+1)
	}
	return extentBlock
}

// ReplaceCachedChunks follows the publication of a buffer with a CachedFile.
func (b *Buffer) ReplaceCachedChunks() {
	for _, chunk := range b.chunks {
		if b.storage.Cache.DropChunk(b.CachedFile, chunk.index); chunk.writtenData != nil {
			b.storage.Cache.InsertLoaded(b.CachedFile, chunk.index, chunk.stored, chunkio.CopyToContents(chunk.writtenData))
		}
	}
}

// Close frees the buffer's memory and finishes its allocations, whether or not it was published.
func (b *Buffer) Close() {
	for len(b.requests) > 0 {
		b.finishOldestRequest()
	}
	for _, chunk := range b.chunks {
		b.setData(chunk, nil)
		b.setPatch(chunk, 0, nil)
		b.releaseWrittenData(chunk)
	}
	b.Reservation.Release()
	b.storage.Allocator.FinishAllocation(b.staged)
}

// SetSize leaves whole extent blocks beyond size to the caller.
func (b *Buffer) SetSize(ctx context.Context, size uint64) error {
	oldSize := b.Record.Size
	if size <= oldSize {
		if err := b.ReleasePreallocation(ctx, meta.BlockRange{Start: meta.CountBlocks(int(size)), End: meta.CountBlocks(meta.MaxFileSize)}); err != nil {
			return err
		}
	}
	b.Record.Size = size
	first, end := meta.GetChunkRange(size, int(oldSize-min(size, oldSize)))
	for index := first; index < min(end, b.Record.GetFirstExcessExtentBlock()*meta.ChunksPerExtentBlock); index++ {
		if err := b.CutChunk(ctx, index, uint32(max(size, index*meta.ChunkSize)-index*meta.ChunkSize)); err != nil {
			return err
		}
	}
	return nil
}
