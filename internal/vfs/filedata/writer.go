// Package filedata has each file's unpublished writes under the exclusive lock. It reserves their space, publishes them, keeps them after a
// failure that may pass, and makes the changes of extents: truncation, preallocation and holes.
//
// It has no mutex of its own. The metacache.Inode.Mutex guards a File, and follows the locks of packages inodelock, appendbuffer and
// kernelcopy. It is held across commits and disk I/O. The mutexes of the allocator, the buffer, a completeness.File and Handles are taken under it.
package filedata

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/appendbuffer"
	"github.com/leasefs/leasefs/internal/vfs/filereader"
	"github.com/leasefs/leasefs/internal/vfs/holes"
	"github.com/leasefs/leasefs/internal/vfs/inodelock"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/vfs/reclaim"
	"github.com/leasefs/leasefs/internal/vfs/retention"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
	"github.com/leasefs/leasefs/internal/wait"
)

// Handles is the open handles of one file. Its methods do not block.
type Handles interface {
	IsOpen() bool
	CountWriters() int
	AllowsWritableMapping() bool
	// IsAwaitingPiece reports whether the exclusive lock must be kept for the rest of a write.
	IsAwaitingPiece() bool
}

// Files gets the failures for which no call waits.
type Files interface {
	// ReportFailedPublication fails the file's writers, and ReportLostWrites also marks it.
	ReportFailedPublication(n *metacache.Inode, cause error)
	ReportLostWrites(n *metacache.Inode, cause error)
}

// Config is the dependencies and limits of a Writer.
type Config struct {
	Table        *metacache.Table
	Cache        *metacache.Cache
	Clock        *monotonic.Clock
	Transactions *txn.Manager
	InodeLocks   *inodelock.Manager
	Kernel       *kernelcopy.Manager
	Appender     *appendbuffer.Appender
	Reader       *filereader.Reader
	Storage      *writeback.Storage
	Allocator    *alloc.Allocator
	Quotas       *quota.Tracker
	Reclaimer    *reclaim.Reclaimer
	Tasks        *wait.Pool
	Volume       *meta.Volume
	MemoryLimit  int64
}

// Writer changes the content of files for one incarnation. It is safe for concurrent use.
type Writer struct {
	incarnation *membership.Incarnation
	files       Files
	config      Config
	// idleSyncTasks holds values of *syncTask.
	idleSyncTasks sync.Pool
}

// NewWriter starts no goroutine.
func NewWriter(incarnation *membership.Incarnation, files Files, config Config) *Writer {
	return &Writer{incarnation: incarnation, files: files, config: config}
}

// WriteOptions modify BufferWrite.
type WriteOptions struct {
	// IsSynchronous means that the caller publishes before its call returns.
	IsSynchronous    bool
	ClearsPrivileges bool
	// Acknowledge, if set, is called before the data is copied, unless IsSynchronous.
	Acknowledge func()
	// ReservesSpace is false for data that the node has already accepted, such as mapped pages.
	ReservesSpace bool
	// CallReservation, if not nil, supplies the blocks of the write, and must then still have LaterBlockCount.
	CallReservation *alloc.Reservation
	LaterBlockCount uint64
	// KeepsModifyTime is for mapped pages that the modification time already covers.
	KeepsModifyTime bool
}

// Parts is the state that other packages keep for a File's inode.
type Parts struct {
	Inode        *metacache.Inode
	Lock         *inodelock.File
	Kernel       *kernelcopy.File
	Appends      *appendbuffer.Buffer
	Contents     *filereader.File
	Completeness *completeness.File
}

// File is the unpublished state of one inode.
type File struct {
	inode        *metacache.Inode
	lock         *inodelock.File
	kernel       *kernelcopy.File
	appends      *appendbuffer.Buffer
	contents     *filereader.File
	completeness *completeness.File
	handles      Handles

	// bufferedSince and retention can be read without the inode's Mutex.
	bufferedSince atomic.Int64
	retention     retention.State
	// buffer is set only under the exclusive lock.
	buffer *writeback.Buffer
	// isReplacingBuffer means that a truncation to size 0 has set the retained buffer aside, and publishes another.
	isReplacingBuffer bool
	// isModifying means that buffer holds only the change of the call that has the Mutex, which returns any failure itself.
	isModifying bool
	holes       holes.Set
	publication publicationTime
}

// Initialize precedes all other uses.
func (n *File) Initialize(parts Parts, handles Handles) {
	n.inode, n.lock, n.kernel, n.appends = parts.Inode, parts.Lock, parts.Kernel, parts.Appends
	n.contents, n.completeness, n.handles = parts.Contents, parts.Completeness, handles
}

// GetBuffer requires the inode's Mutex, and returns the unpublished writes or nil.
func (n *File) GetBuffer() *writeback.Buffer { return n.buffer }

// TryStartFirstWriteOut is the buffer's StartFirstWriteOut, unless that would have to wait for the inode's Mutex.
func (n *File) TryStartFirstWriteOut() (ended <-chan struct{}) {
	if !n.inode.Mutex.TryLock() {
		return nil
	}
	defer n.inode.Mutex.Unlock()
	if n.buffer == nil || n.retention.GetCause() != retention.None {
		return nil
	}
	return n.buffer.StartFirstWriteOut()
}

// GetBufferedSince returns the boot time at which the buffer was opened, which identifies it, or 0.
func (n *File) GetBufferedSince() time.Duration { return time.Duration(n.bufferedSince.Load()) }

// ReleaseHoles requires the inode's Mutex, and follows the end of the exclusive lock.
func (n *File) ReleaseHoles() { n.holes.Release() }

// HasUnreservedPages reports whether the kernel may have a page of a hole for which no blocks are reserved.
func (n *File) HasUnreservedPages() bool { return n.holes.HasUnreservedPages() }

// Drop requires the inode's Mutex, and follows the end of the incarnation.
func (w *Writer) Drop(n *File) {
	if n.buffer != nil {
		w.discardBuffer(n, kv.ErrFenced)
	}
}

// PublishBeforeEdit is that of txn.Files.
func (w *Writer) PublishBeforeEdit(ctx context.Context, n *File, isVictim bool) error {
	if n.buffer == nil || (isVictim && n.retention.GetCause() != retention.None) {
		return nil
	} else if err := w.WaitForPublicationSpace(ctx, n.buffer.CountUnallocatedBlocks()); err != nil {
		return err
	}
	// A loss is reported to the file's writers.
	if err := w.Publish(n, KeepLock, &kv.Operation{}); !isVictim && retention.GetCause(err) != retention.None {
		return err
	}
	return nil
}
