package vfs

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
)

const maxReadahead = 8 << 20

// isReadaheadLate reports whether the planned range was read ahead, but has not arrived yet.
func (r *cachedRead) isReadaheadLate() bool {
	return len(r.loads) == 0 && slices.ContainsFunc(r.sources, func(source chunkcache.Chunk) bool { return !source.Segment.IsReady() })
}

// advanceReadahead returns how many bytes to read ahead. That grows with the sequential run, but beyond one
// segment only when the reader waits for the disk (isLate), so slow readers put no bursts into the disk's queue.
// The streams of a node share half of the cache, so that they do not evict each other's unread segments.
func (h *Handle) advanceReadahead(offset uint64, length int, size uint64, isLate bool) uint64 {
	end := offset + uint64(length)
	isStreaming := h.nextOffset.Swap(end) == offset && end < size
	if h.setStreaming(isStreaming); !isStreaming {
		h.sequentialBytes.Store(0)
		h.readaheadLimit.Store(0)
		return 0
	}
	limit := max(h.readaheadLimit.Load(), segmentBytes)
	if isLate {
		limit = min(limit+segmentBytes, maxReadahead)
		h.readaheadLimit.Store(limit)
	}
	share := h.fs.cache.LimitBytes/2/max(h.fs.streamCount.Load(), 1) - segmentBytes
	return min(2*h.sequentialBytes.Add(uint64(length)), limit, uint64(max(share, 0)))
}

func (h *Handle) setStreaming(isStreaming bool) {
	if wasStreaming := h.isStreaming.Swap(isStreaming); isStreaming && !wasStreaming {
		h.fs.streamCount.Add(1)
	} else if wasStreaming && !isStreaming {
		h.fs.streamCount.Add(-1)
	}
}

// planReadahead loads whole aligned segments, so that a stream of small reads makes large requests.
func (r *cachedRead) planReadahead(ctx context.Context, offset, length uint64) {
	s, n := r.session, r.inode
	first, end := meta.GetChunkRange(offset, int(length))
	if length >= meta.ChunkSize {
		end += (chunksPerSegment - end%chunksPerSegment) % chunksPerSegment
	}
	end = min(end, (n.record.Load().Size+meta.ChunkSize-1)/meta.ChunkSize)
	if end <= first || s.fs.cache.Contains(&n.cachedFile, end-1) {
		return
	}
	if count := len(r.loads); count > 0 {
		first = max(first, r.loads[count-1].Indexes[len(r.loads[count-1].Indexes)-1]+1)
	}
	for index := first; index < end; index++ {
		if (n.buffer != nil && n.buffer.HasChunk(index)) || s.fs.cache.Contains(&n.cachedFile, index) {
			continue
		}
		extentBlock, err := s.getCachedExtentBlock(ctx, n, index/meta.ChunksPerExtentBlock)
		if err != nil {
			return
		}
		if chunk := extentBlock.GetChunk(index); !chunk.IsHole() {
			r.addToLoad(index, chunk)
		}
	}
}
