// Package chunkcache keeps the published chunks of locked files in memory.
//
// Lock order: the cache's mutex is a leaf, and follows the mutex of the caller's inode.
package chunkcache

import (
	"container/list"
	"sync"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

// File is the cached part of one file. The zero value has no chunks.
type File struct {
	// chunks is guarded by Cache.mutex.
	chunks map[uint64]Chunk
}

// Segment is chunks of one file that are read from the disk together.
type Segment struct {
	file    *File
	Indexes []uint64
	Chunks  []meta.Chunk
	// contents and err are set before ready is closed.
	ready    chan struct{}
	contents chunkio.Contents
	err      error

	// Guarded by Cache.mutex. references counts readers, the loader, and cached chunks.
	references int
	byteCount  int64
	element    *list.Element
}

// NewSegment returns an empty segment. The caller adds chunks, and then calls Insert and FinishLoad.
func NewSegment(file *File) *Segment {
	return &Segment{file: file, ready: make(chan struct{}), references: 1}
}

// AddChunk adds the chunk at index of the file.
func (s *Segment) AddChunk(index uint64, chunk meta.Chunk) {
	s.Indexes, s.Chunks = append(s.Indexes, index), append(s.Chunks, chunk)
}

// AcquireLast returns a reference to the chunk that was added last. It must precede Insert.
func (s *Segment) AcquireLast() Chunk {
	s.references++
	return Chunk{s, len(s.Chunks) - 1}
}

// IsReady reports whether the load has ended.
func (s *Segment) IsReady() bool { return wait.IsClosed(s.ready) }

// WaitForLoad returns the error of the load.
func (s *Segment) WaitForLoad() error {
	<-s.ready
	return s.err
}

// Chunk is a chunk at a position in a segment.
type Chunk struct {
	Segment  *Segment
	position int
}

// GetIndex returns the index of the chunk in its file.
func (c Chunk) GetIndex() uint64 { return c.Segment.Indexes[c.position] }

// GetStored returns the location of the chunk on the disk.
func (c Chunk) GetStored() meta.Chunk { return c.Segment.Chunks[c.position] }

// GetData requires that the segment has been loaded.
func (c Chunk) GetData() []byte { return c.Segment.contents.Data[c.position] }

// Cache holds published chunks of locked files, and evicts the least recently used segment.
//
// Chunks enter and are dropped under their inode's mutex, and enter before they are loaded, so a
// load that finishes late cannot bring back a chunk that was overwritten or unlocked meanwhile.
type Cache struct {
	LimitBytes int64

	mutex     sync.Mutex
	recency   list.List
	usedBytes int64
}

// Acquire returns a referenced chunk, if it is cached or being loaded.
func (c *Cache) Acquire(file *File, index uint64) (Chunk, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk, isCached := file.chunks[index]
	if isCached {
		chunk.Segment.references++
		c.recency.MoveToFront(chunk.Segment.element)
	}
	return chunk, isCached
}

// Contains reports whether the chunk at index is cached or being loaded.
func (c *Cache) Contains(file *File, index uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCached := file.chunks[index]
	return isCached
}

// Insert caches the chunks of a segment, which need not be loaded yet.
func (c *Cache) Insert(s *Segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.file.chunks == nil {
		s.file.chunks = map[uint64]Chunk{}
	}
	for position, index := range s.Indexes {
		s.file.chunks[index] = Chunk{s, position}
		s.byteCount += int64(s.Chunks[position].Length)
	}
	s.byteCount = int64(chunkio.GetBufferCapacity(int(s.byteCount)))
	s.references += len(s.Indexes)
	s.element = c.recency.PushFront(s)
	for c.usedBytes += s.byteCount; c.usedBytes > c.LimitBytes; {
		c.evict(c.recency.Back().Value.(*Segment)) //nolint:forcetypeassert // The list holds only segments.
	}
	metrics.CachedBytes.Set(float64(c.usedBytes))
}

// FinishLoad takes ownership of contents. After an error, the segment leaves the cache.
func (c *Cache) FinishLoad(s *Segment, contents chunkio.Contents, err error) {
	s.contents, s.err = contents, err
	c.Release(s, err != nil)
	close(s.ready)
}

// InsertLoaded caches one chunk, and takes ownership of its contents.
func (c *Cache) InsertLoaded(file *File, index uint64, chunk meta.Chunk, contents chunkio.Contents) {
	loaded := &Segment{file: file, Indexes: []uint64{index}, Chunks: []meta.Chunk{chunk}, ready: make(chan struct{}), contents: contents}
	close(loaded.ready)
	c.Insert(loaded)
}

// evict requires mutex.
func (c *Cache) evict(s *Segment) {
	if s.element == nil {
		return
	}
	c.recency.Remove(s.element)
	c.usedBytes, s.element = c.usedBytes-s.byteCount, nil
	for _, index := range s.Indexes {
		if s.file.chunks[index].Segment == s {
			delete(s.file.chunks, index)
			s.unreference()
		}
	}
}

func (s *Segment) unreference() {
	if s.references--; s.references == 0 {
		s.contents.Release()
	}
}

// Release drops a reference, and removes the segment from the cache if evicts is set.
func (c *Cache) Release(s *Segment, evicts bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if evicts {
		c.evict(s)
	}
	s.unreference()
}

// DropChunk removes the chunk at index. References to it stay valid.
func (c *Cache) DropChunk(file *File, index uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if chunk, isCached := file.chunks[index]; isCached {
		if delete(file.chunks, index); len(chunk.Segment.Indexes) == 1 {
			c.evict(chunk.Segment)
		}
		chunk.Segment.unreference()
	}
}

// DropFile removes all chunks of file.
func (c *Cache) DropFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, chunk := range file.chunks {
		c.evict(chunk.Segment)
	}
	file.chunks = nil
}

// UseLoadedChunk calls use if the chunk is in memory. It requires the inode's mutex.
func (c *Cache) UseLoadedChunk(file *File, index uint64, use func(data []byte)) {
	if chunk, isCached := c.Acquire(file, index); isCached {
		if chunk.Segment.IsReady() && chunk.Segment.err == nil {
			use(chunk.GetData())
		}
		c.Release(chunk.Segment, false)
	}
}
