package filereader

import (
	"context"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
)

const (
	chunksPerSegment = 16
	segmentBytes     = chunksPerSegment * meta.ChunkSize
)

// Request is the state of a locked file at the start of a read.
type Request struct {
	File   *File
	Stream *Stream
	// Buffer has the unpublished writes, or is nil. Size includes them.
	Buffer *writeback.Buffer
	Size   uint64
}

// SendFunc delivers the result of a read, and reports whether it did. It must not keep or modify parts.
type SendFunc func(parts [][]byte) (isSent bool)

// cachedRead is the chunks that one read takes from the cache, and the segments that it adds.
type cachedRead struct {
	reader *Reader
	Request
	// sources hold a reference each.
	sources []chunkcache.Chunk
	loads   []*chunkcache.Segment
	// Segments that end at or below consumedOffset leave the cache after the read.
	consumedOffset uint64
	isReused       bool
}

// ReadCachedAndUnlock requires the inode's mutex, a lock and a hold on the horizon. It waits for the
// disk after it has released the mutex.
func (r *Reader) ReadCachedAndUnlock(ctx context.Context, request Request, offset uint64, destination []byte, countHandles func() int, send SendFunc) (int, error) {
	n, size := request.File, request.Size
	destination = ClampToSize(destination, offset, size)
	c := &cachedRead{reader: r, Request: request, isReused: r.predictReuse(request, offset, len(destination))}
	defer c.releaseSources()
	err := c.planRange(ctx, offset, destination)
	if err == nil {
		c.planReadahead(ctx, offset+uint64(len(destination)), r.advanceReadahead(request.Stream, offset, len(destination), size, c.isReadaheadLate()))
	}
	// The only reader of a file that is larger than the cache would evict its own data before it reads it again.
	if !c.isReused && request.Stream.sequentialBytes.Load() >= maxReadahead && size > uint64(r.config.Chunks.LimitBytes) && countHandles() == 1 {
		c.consumedOffset = offset + uint64(len(destination))
	}
	c.startLoads()
	if err != nil {
		return 0, err
	}
	for _, source := range c.sources {
		if source.Segment.WaitForLoad() != nil {
			request.Stream.failedSegment.Store(source.GetIndex()/chunksPerSegment + 1)
			return c.readSourcesAgain(ctx, offset, destination)
		}
	}
	if send == nil || completeness.MayLimitReads(n.inode.GetRecord()) || !c.trySend(offset, len(destination), send) {
		for _, source := range c.sources {
			copyChunk(destination, offset, source.GetData(), source.GetIndex())
		}
	}
	return len(destination), nil
}

// readSourcesAgain bypasses the cache, because a segment also fails for a chunk that this read does not need.
func (c *cachedRead) readSourcesAgain(ctx context.Context, offset uint64, destination []byte) (int, error) {
	chunks := make([]meta.Chunk, len(c.sources))
	for position, source := range c.sources {
		chunks[position] = source.GetStored()
	}
	contents, err := c.reader.ReadChunks(ctx, c.File.inode.GetNumber(), chunks)
	if err != nil {
		return 0, err
	}
	defer contents.Release()
	for position, source := range c.sources {
		copyChunk(destination, offset, contents.Data[position], source.GetIndex())
	}
	return len(destination), nil
}

// trySend reports whether the loaded sources have all length bytes at offset, and send delivered them.
func (c *cachedRead) trySend(offset uint64, length int, send SendFunc) bool {
	parts, total := make([][]byte, len(c.sources)), 0
	for position, source := range c.sources {
		from, to := meta.GetChunkBounds(source.GetIndex(), offset, offset+uint64(length))
		if to > len(source.GetData()) {
			return false
		}
		parts[position], total = source.GetData()[from:to], total+to-from
	}
	return total == length && length > 0 && send(parts)
}

// planRange fills the buffered chunks and holes of destination, and finds sources for the rest.
func (c *cachedRead) planRange(ctx context.Context, offset uint64, destination []byte) error {
	r, n := c.reader, c.File
	first, end := meta.GetChunkRange(offset, len(destination))
	for index := first; index < end; index++ {
		if c.Buffer != nil && c.Buffer.HasChunk(index) {
			if err := c.Buffer.ReadChunk(ctx, index, func(data []byte) { copyChunk(destination, offset, data, index) }); err != nil {
				return err
			}
		} else if source, isCached := r.config.Chunks.Acquire(&n.chunks, index, c.isReused); isCached {
			c.sources = append(c.sources, source)
		} else if extentBlock, err := r.GetExtentBlock(ctx, n, index/meta.ChunksPerExtentBlock); err != nil {
			return err
		} else if chunk := extentBlock.GetChunk(index); chunk.IsHole() {
			copyChunk(destination, offset, nil, index)
		} else {
			c.sources = append(c.sources, c.addToLoad(index, chunk).AcquireLast())
		}
	}
	return nil
}

func (c *cachedRead) addToLoad(index uint64, chunk meta.Chunk) *chunkcache.Segment {
	if last := len(c.loads) - 1; last < 0 || c.loads[last].Indexes[0]/chunksPerSegment != index/chunksPerSegment {
		c.loads = append(c.loads, chunkcache.NewSegment(c.isReused))
	}
	load := c.loads[len(c.loads)-1]
	load.AddChunk(index, chunk)
	return load
}

// startLoads releases the inode's mutex. Each load takes its own hold while the lock is still held. It makes
// one attempt, because it may fail for a chunk that no read needs; readSourcesAgain repeats the rest.
func (c *cachedRead) startLoads() {
	r, number := c.reader, c.File.inode.GetNumber()
	for _, load := range c.loads {
		r.config.Chunks.Insert(&c.File.chunks, load)
		hold := r.config.Horizon.Acquire()
		go func() {
			defer r.config.Horizon.Release(hold)
			contents, err := r.runRead(r.incarnation.Lifetime, number, func() (chunkio.Contents, error) { return chunkio.Read(r.config.Disk, load.Chunks) })
			r.config.Chunks.FinishLoad(load, contents, err)
		}()
	}
	c.File.inode.Mutex.Unlock()
}

func (c *cachedRead) releaseSources() {
	for _, source := range c.sources {
		lastIndex := source.Segment.Indexes[len(source.Segment.Indexes)-1]
		c.reader.config.Chunks.Release(source.Segment, (lastIndex+1)*meta.ChunkSize <= c.consumedOffset)
	}
}
