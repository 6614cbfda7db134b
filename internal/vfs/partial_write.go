package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// loadOverwrittenChunk brings the published chunk that a small write changes into the data cache.
// It waits for the disk without the inode's mutex, so concurrent writers read in parallel. It is only
// an optimization: the write reads a chunk that is not cached, and reports any error.
func (s *session) loadOverwrittenChunk(ctx context.Context, n *inode, offset uint64, length int) {
	if length >= meta.ChunkSize || n.getMode() != exclusive || offset >= n.record.Load().Size {
		return
	}
	if s.lockInode(ctx, n) != nil {
		return
	}
	if n.getMode() != exclusive || (n.buffer != nil && n.buffer.chunks[offset/meta.ChunkSize] != nil) {
		n.mutex.Unlock()
		return
	}
	r := &cachedRead{session: s, inode: n}
	defer r.releaseSources()
	_ = r.planRange(ctx, offset, make([]byte, 1))
	r.startLoads()
	for _, source := range r.sources {
		<-source.segment.ready
	}
}

// useCachedChunk passes a published chunk to use if it is in memory. It requires the inode's mutex.
func (c *dataCache) useCachedChunk(n *inode, index uint64, use func(data []byte)) bool {
	chunk, isCached := c.acquire(n, index)
	if !isCached {
		return false
	}
	defer c.release(chunk.segment, false)
	isLoaded := isClosed(chunk.segment.ready) && chunk.segment.err == nil
	if isLoaded {
		use(chunk.segment.contents.Data[chunk.position])
	}
	return isLoaded
}
