// Package filereader reads the extents and chunks of files: from a metacache.View without a lock, or under a lock through the
// extent and chunk caches, with readahead. Reused chunks outlast a shared lock, and serve each later lock or view with the same
// content revision.
//
// It has no mutex of its own. The metacache.Inode.Mutex guards a File, and is taken before the mutex of the chunk cache.
package filereader

import (
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// Config is the dependencies and limits of a Reader.
type Config struct {
	Table   *metacache.Table
	Cache   *metacache.Cache
	Horizon *alloc.Horizon
	Disk    chunkio.Disk
	// Chunks and Streams outlive an incarnation.
	Chunks      *chunkcache.Cache
	Streams     *Streams
	MemoryLimit int64
}

// Reader reads for one incarnation. It is safe for concurrent use.
type Reader struct {
	incarnation            *membership.Incarnation
	config                 Config
	cachedExtentBlockCount atomic.Int64
}

// New starts no goroutine.
func New(incarnation *membership.Incarnation, config Config) *Reader {
	return &Reader{incarnation: incarnation, config: config}
}

// File is what is cached of one file's content. It is valid only while a lock is held.
type File struct {
	inode        *metacache.Inode
	extentBlocks map[uint64]meta.ExtentBlock
	// chunks is guarded by the mutex of the chunk cache.
	chunks chunkcache.File
	// version is zero unless the lock is shared, and the chunks may outlast it.
	version chunkcache.Version
}

// Initialize precedes all other uses.
func (n *File) Initialize(inode *metacache.Inode) { n.inode = inode }

// GetChunks returns the file's identity in the chunk cache, for the buffer that replaces its chunks.
func (n *File) GetChunks() *chunkcache.File { return &n.chunks }
