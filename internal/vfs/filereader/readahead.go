package filereader

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
)

// Stream detects the sequential reads through one handle. It is safe for concurrent use.
type Stream struct {
	nextOffset, sequentialBytes, readaheadLimit atomic.Uint64
	// failedSegment is 0, or 1 plus the index of the last segment whose load has failed. Nothing is read ahead from there.
	failedSegment atomic.Uint64
	// isStreaming means that the stream counts in Streams.
	isStreaming atomic.Bool
	// isRepeated means that the file was in Streams.finished when this stream read offset 0.
	isRepeated atomic.Bool
}

// Streams counts the handles of a node that are in the middle of a sequential read.
type Streams struct {
	count atomic.Int64
	// finished has, by a hash, the numbers of the files whose end a sequential read has reached.
	finished [1 << finishedSlotBits]atomic.Uint64
}

// End follows the last read of stream.
func (streams *Streams) End(stream *Stream) { streams.setStreaming(stream, false) }

const maxReadahead = 8 << 20

// isReadaheadLate reports whether the planned range was read ahead, but has not arrived yet.
func (c *cachedRead) isReadaheadLate() bool {
	return len(c.loads) == 0 && slices.ContainsFunc(c.sources, func(source chunkcache.Chunk) bool { return !source.Segment.IsReady() })
}

// advanceReadahead returns how many bytes to read ahead. That grows with the sequential run, but beyond one
// segment only when the reader waits for the disk (isLate), so slow readers put no bursts into the disk's queue.
// The streams of a node share half of the cache, so that they do not evict each other's unread segments.
func (r *Reader) advanceReadahead(stream *Stream, offset uint64, length int, size uint64, isLate bool) uint64 {
	end := offset + uint64(length)
	isStreaming := stream.nextOffset.Swap(end) == offset && end < size
	if r.config.Streams.setStreaming(stream, isStreaming); !isStreaming {
		stream.sequentialBytes.Store(0)
		stream.readaheadLimit.Store(0)
		return 0
	}
	limit := max(stream.readaheadLimit.Load(), segmentBytes)
	if isLate {
		limit = min(limit+segmentBytes, maxReadahead)
		stream.readaheadLimit.Store(limit)
	}
	share := r.config.Chunks.LimitBytes/2/max(r.config.Streams.count.Load(), 1) - segmentBytes
	return min(2*stream.sequentialBytes.Add(uint64(length)), limit, uint64(max(share, 0)))
}

func (streams *Streams) setStreaming(stream *Stream, isStreaming bool) {
	if wasStreaming := stream.isStreaming.Swap(isStreaming); isStreaming && !wasStreaming {
		streams.count.Add(1)
	} else if wasStreaming && !isStreaming {
		streams.count.Add(-1)
	}
}

// planReadahead loads whole aligned segments, so that a stream of small reads makes large requests.
func (c *cachedRead) planReadahead(ctx context.Context, offset, length uint64) {
	r, n := c.reader, c.File
	first, end := meta.GetChunkRange(offset, int(length))
	if length >= meta.ChunkSize {
		end += (chunksPerSegment - end%chunksPerSegment) % chunksPerSegment
	}
	end = min(end, (n.inode.GetRecord().Size+meta.ChunkSize-1)/meta.ChunkSize)
	if end <= first || c.Stream.failedSegment.Load() == first/chunksPerSegment+1 || r.config.Chunks.Contains(&n.chunks, end-1) {
		return
	}
	if count := len(c.loads); count > 0 {
		first = max(first, c.loads[count-1].Indexes[len(c.loads[count-1].Indexes)-1]+1)
	}
	for index := first; index < end; index++ {
		if (c.Buffer != nil && c.Buffer.HasChunk(index)) || r.config.Chunks.Contains(&n.chunks, index) {
			continue
		}
		extentBlock, err := r.GetExtentBlock(ctx, n, index/meta.ChunksPerExtentBlock)
		if err != nil {
			return
		}
		if chunk := extentBlock.GetChunk(index); !chunk.IsHole() {
			c.addToLoad(index, chunk)
		}
	}
}
