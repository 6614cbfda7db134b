// Package chunkcache keeps the published chunks of files in memory.
//
// A segment is transient or reused. The first sequential read of a file adds transient segments, which have a small limit of their own
// and end with the file's lock. So data that is read once needs no new memory, and evicts no reference. Reused segments can fill the
// cache, and outlast the lock under the Version of their file.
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
	// content is guarded by Cache.mutex, and may be nil.
	content *content
}

// content is the chunks of a File, or of a retained Version. Cache.mutex guards it.
type content struct {
	chunks map[uint64]Chunk
	// transientCount counts the transient segments in the cache.
	transientCount int
	// version is zero unless Cache.retained has this content.
	version Version
}

func (f *File) find(index uint64) (chunk Chunk, isCached bool) {
	if f.content != nil {
		chunk, isCached = f.content.chunks[index]
	}
	return chunk, isCached
}

// Segment is chunks of one file that are read from the disk together.
type Segment struct {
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
	content    *content
	isReused   bool
	// lastUse is a value of Cache.useCount.
	lastUse uint64
}

// NewSegment returns an empty segment. The caller adds chunks, and then calls Insert and FinishLoad.
func NewSegment(isReused bool) *Segment {
	return &Segment{ready: make(chan struct{}), references: 1, isReused: isReused}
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

// Cache holds published chunks, and evicts the least recently used segment.
//
// Chunks enter and are dropped under their inode's mutex, and enter before they are loaded, so a
// load that finishes late cannot bring back a chunk that was overwritten or unlocked meanwhile.
type Cache struct {
	// LimitBytes bounds the transient segments, and together with ExtraBytes all segments.
	LimitBytes, ExtraBytes int64
	// OnExtraUse, unless it is nil, is called with the mutex held when the use of ExtraBytes has changed by a step. It gets an upper bound.
	OnExtraUse func(byteCount int64)

	mutex              sync.Mutex
	transient, reused  segmentList
	useCount           uint64
	reportedExtraBytes int64
	// retained has the contents without a lock, by inode number. Each has a segment in reused.
	retained map[uint64]*content
}

// segmentList has the most recently used segment at its front.
type segmentList struct {
	list.List
	byteCount int64
}

// findOldest returns nil if l is empty.
func (l *segmentList) findOldest() *Segment {
	if l.Len() == 0 {
		return nil
	}
	return l.Back().Value.(*Segment) //nolint:forcetypeassert // The list holds only segments.
}

const extraStepBytes = 16 << 20

func (c *Cache) getList(s *Segment) *segmentList {
	if s.isReused {
		return &c.reused
	}
	return &c.transient
}

// link requires mutex.
func (c *Cache) link(s *Segment) {
	segments := c.getList(s)
	c.useCount++
	segments.byteCount, s.element, s.lastUse = segments.byteCount+s.byteCount, segments.PushFront(s), c.useCount
	if !s.isReused {
		s.content.transientCount++
	}
}

// unlink requires mutex.
func (c *Cache) unlink(s *Segment) {
	segments := c.getList(s)
	segments.Remove(s.element)
	segments.byteCount, s.element = segments.byteCount-s.byteCount, nil
	if !s.isReused {
		s.content.transientCount--
	}
}

// reference requires mutex.
func (c *Cache) reference(s *Segment, isReused bool) {
	if s.references++; isReused && !s.isReused {
		c.unlink(s)
		s.isReused = true
		c.link(s)
		return
	}
	c.useCount++
	s.lastUse = c.useCount
	c.getList(s).MoveToFront(s.element)
}

// enforceLimits requires mutex.
func (c *Cache) enforceLimits() {
	for c.transient.byteCount > c.LimitBytes {
		c.evict(c.transient.findOldest())
	}
	for c.transient.byteCount+c.reused.byteCount > c.LimitBytes+c.ExtraBytes {
		oldest, other := c.reused.findOldest(), c.transient.findOldest()
		if other != nil && other.lastUse < oldest.lastUse {
			oldest = other
		}
		c.evict(oldest)
	}
	usedBytes := c.transient.byteCount + c.reused.byteCount
	metrics.CachedBytes.Set(float64(usedBytes))
	extraBytes := max(usedBytes-c.LimitBytes, 0)
	if c.OnExtraUse != nil && (extraBytes > c.reportedExtraBytes || extraBytes < c.reportedExtraBytes-2*extraStepBytes) {
		c.reportedExtraBytes = min(extraBytes+extraStepBytes, c.ExtraBytes)
		c.OnExtraUse(c.reportedExtraBytes)
	}
}

// Acquire returns a referenced chunk, if it is cached or being loaded. With isReused, its segment is no longer transient.
func (c *Cache) Acquire(file *File, index uint64, isReused bool) (Chunk, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk, isCached := file.find(index)
	if isCached {
		c.reference(chunk.Segment, isReused)
	}
	return chunk, isCached
}

// Contains reports whether the chunk at index is cached or being loaded.
func (c *Cache) Contains(file *File, index uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isCached := file.find(index)
	return isCached
}

// Insert caches the chunks of a segment, which need not be loaded yet.
func (c *Cache) Insert(file *File, s *Segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if file.content == nil {
		file.content = &content{chunks: map[uint64]Chunk{}}
	}
	s.content = file.content
	for position, index := range s.Indexes {
		s.content.chunks[index] = Chunk{s, position}
		s.byteCount += int64(s.Chunks[position].Length)
	}
	s.byteCount = int64(chunkio.GetBufferCapacity(int(s.byteCount)))
	s.references += len(s.Indexes)
	c.link(s)
	c.enforceLimits()
}

// FinishLoad takes ownership of contents. After an error, the segment leaves the cache.
func (c *Cache) FinishLoad(s *Segment, contents chunkio.Contents, err error) {
	s.contents, s.err = contents, err
	c.Release(s, err != nil)
	close(s.ready)
}

// InsertLoaded caches one chunk, and takes ownership of its contents.
func (c *Cache) InsertLoaded(file *File, index uint64, chunk meta.Chunk, contents chunkio.Contents) {
	loaded := &Segment{Indexes: []uint64{index}, Chunks: []meta.Chunk{chunk}, ready: make(chan struct{}), contents: contents}
	close(loaded.ready)
	c.Insert(file, loaded)
}

// evict requires mutex.
func (c *Cache) evict(s *Segment) {
	if s.element == nil {
		return
	}
	c.unlink(s)
	for _, index := range s.Indexes {
		if s.content.chunks[index].Segment == s {
			delete(s.content.chunks, index)
			s.unreference()
		}
	}
	if len(s.content.chunks) == 0 {
		c.endRetention(s.content)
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
	if chunk, isCached := file.find(index); isCached {
		if delete(file.content.chunks, index); len(chunk.Segment.Indexes) == 1 {
			c.evict(chunk.Segment)
		}
		chunk.Segment.unreference()
	}
}

// DropFile removes all chunks of file.
func (c *Cache) DropFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dropContent(file.content)
	file.content = nil
}

// dropContent requires mutex, and accepts nil.
func (c *Cache) dropContent(dropped *content) {
	if dropped != nil {
		for _, chunk := range dropped.chunks {
			c.evict(chunk.Segment)
		}
	}
}

// UseLoadedChunk calls use if the chunk is in memory. It requires the inode's mutex.
func (c *Cache) UseLoadedChunk(file *File, index uint64, use func(data []byte)) {
	if chunk, isCached := c.Acquire(file, index, false); isCached {
		c.useAndRelease(chunk, use)
	}
}

func (c *Cache) useAndRelease(chunk Chunk, use func(data []byte)) (isLoaded bool) {
	defer c.Release(chunk.Segment, false)
	if isLoaded = chunk.Segment.IsReady() && chunk.Segment.err == nil; isLoaded {
		use(chunk.GetData())
	}
	return isLoaded
}
