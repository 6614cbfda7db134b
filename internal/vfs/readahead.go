package vfs

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
)

const maxReadahead = 8 << 20

// isReadaheadLate reports whether the planned range was read ahead, but has not arrived yet.
func (r *cachedRead) isReadaheadLate() bool {
	return len(r.loads) == 0 && slices.ContainsFunc(r.sources, func(source cachedChunk) bool { return !isClosed(source.segment.ready) })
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
	share := h.fs.cache.limitBytes/2/max(h.fs.streamCount.Load(), 1) - segmentBytes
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
	first, end := getChunkRange(offset, int(length))
	if length >= meta.ChunkSize {
		end += (chunksPerSegment - end%chunksPerSegment) % chunksPerSegment
	}
	end = min(end, (n.record.Load().Size+meta.ChunkSize-1)/meta.ChunkSize)
	if end <= first || s.fs.cache.contains(n, end-1) {
		return
	}
	if count := len(r.loads); count > 0 {
		first = max(first, r.loads[count-1].indexes[len(r.loads[count-1].indexes)-1]+1)
	}
	for index := first; index < end; index++ {
		if (n.buffer != nil && n.buffer.findChunk(index) != nil) || s.fs.cache.contains(n, index) {
			continue
		}
		page, err := s.getCachedPage(ctx, n, index/meta.ChunksPerPage)
		if err != nil {
			return
		}
		if chunk := page.GetChunk(index); !chunk.IsHole() {
			r.addToLoad(index, chunk)
		}
	}
}
