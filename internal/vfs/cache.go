package vfs

import (
	"container/list"
	"sync"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
)

// segment is chunks of one file that are read from the disk together.
type segment struct {
	inode   *inode
	indexes []uint64
	chunks  []meta.Chunk
	// contents and err are set before ready is closed.
	ready    chan struct{}
	contents chunkio.Contents
	err      error

	// Guarded by dataCache.mutex. references counts readers, the loader, and cached chunks.
	references int
	byteCount  int64
	element    *list.Element
}

// cachedChunk is a chunk at a position in a segment.
type cachedChunk struct {
	segment  *segment
	position int
}

func (c cachedChunk) getIndex() uint64 { return c.segment.indexes[c.position] }

// getData requires that the segment has been loaded.
func (c cachedChunk) getData() []byte { return c.segment.contents.Data[c.position] }

// dataCache holds published chunks of locked files, and evicts the least recently used segment.
//
// Chunks enter and are dropped under their inode's mutex, and enter before they are loaded, so a
// load that finishes late cannot bring back a chunk that was overwritten or unlocked meanwhile.
type dataCache struct {
	limitBytes int64

	mutex     sync.Mutex
	recency   list.List
	usedBytes int64
}

// acquire returns a referenced chunk, if it is cached or being loaded.
func (c *dataCache) acquire(n *inode, index uint64) (cachedChunk, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk, isCached := n.cachedChunks[index]
	if isCached {
		chunk.segment.references++
		c.recency.MoveToFront(chunk.segment.element)
	}
	return chunk, isCached
}

func (c *dataCache) contains(n *inode, index uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCached := n.cachedChunks[index]
	return isCached
}

// insert caches the chunks of a segment, which need not be loaded yet.
func (c *dataCache) insert(s *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.inode.cachedChunks == nil {
		s.inode.cachedChunks = map[uint64]cachedChunk{}
	}
	for position, index := range s.indexes {
		s.inode.cachedChunks[index] = cachedChunk{s, position}
		s.byteCount += int64(s.chunks[position].Length)
	}
	s.byteCount = int64(chunkio.GetBufferCapacity(int(s.byteCount)))
	s.references += len(s.indexes)
	s.element = c.recency.PushFront(s)
	for c.usedBytes += s.byteCount; c.usedBytes > c.limitBytes; {
		c.evict(c.recency.Back().Value.(*segment)) //nolint:forcetypeassert // The list holds only segments.
	}
	metrics.CachedBytes.Set(float64(c.usedBytes))
}

// insertLoaded caches one chunk, and takes ownership of its contents.
func (c *dataCache) insertLoaded(n *inode, index uint64, chunk meta.Chunk, contents chunkio.Contents) {
	loaded := &segment{inode: n, indexes: []uint64{index}, chunks: []meta.Chunk{chunk}, ready: make(chan struct{}), contents: contents}
	close(loaded.ready)
	c.insert(loaded)
}

// evict requires mutex.
func (c *dataCache) evict(s *segment) {
	if s.element == nil {
		return
	}
	c.recency.Remove(s.element)
	c.usedBytes, s.element = c.usedBytes-s.byteCount, nil
	for _, index := range s.indexes {
		if s.inode.cachedChunks[index].segment == s {
			delete(s.inode.cachedChunks, index)
			s.unreference()
		}
	}
}

func (s *segment) unreference() {
	if s.references--; s.references == 0 {
		s.contents.Release()
	}
}

// release drops a reference, and removes the segment from the cache if evicts is set.
func (c *dataCache) release(s *segment, evicts bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if evicts {
		c.evict(s)
	}
	s.unreference()
}

func (c *dataCache) dropChunk(n *inode, index uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if chunk, isCached := n.cachedChunks[index]; isCached {
		if delete(n.cachedChunks, index); len(chunk.segment.indexes) == 1 {
			c.evict(chunk.segment)
		}
		chunk.segment.unreference()
	}
}

func (c *dataCache) dropInode(n *inode) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, chunk := range n.cachedChunks {
		c.evict(chunk.segment)
	}
	n.cachedChunks = nil
}

// useLoadedChunk calls use if the chunk is in memory. It requires the inode's mutex.
func (c *dataCache) useLoadedChunk(n *inode, index uint64, use func(data []byte)) {
	if chunk, isCached := c.acquire(n, index); isCached {
		if isClosed(chunk.segment.ready) && chunk.segment.err == nil {
			use(chunk.getData())
		}
		c.release(chunk.segment, false)
	}
}
