package kernelcopy

import (
	"context"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/wait"
)

// Kernel updates or drops what the kernel has of a file. Its methods may wait for requests in flight.
type Kernel interface {
	// RefreshAttributes makes one attempt to give the kernel the size and permissions of file, or newer ones.
	// The thread opener has opened it.
	RefreshAttributes(ctx context.Context, opener uint32, file *metacache.Attributes) (isApplied bool)
	// OpenKernelSize returns nil if it cannot reach the file. The thread opener has opened it. The caller must not hold the inode's mutex.
	OpenKernelSize(ctx context.Context, opener uint32, inode uint64) KernelSize
	// ProbeInodeLock returns after a call of NoteInodeLockHolder for a file, or if it cannot reach the file. thread may have it open.
	ProbeInodeLock(ctx context.Context, thread uint32, inode uint64)
	// InvalidatePages writes back and drops the mapped pages in a range of a file. A length of 0 means up to its end.
	InvalidatePages(inode, offset, length uint64)
	// WaitForWriteback returns once WritePages has returned for all writeback of a file that the kernel has begun.
	WaitForWriteback(ctx context.Context, inode uint64) error
	// WaitForSuspendedWriteback also covers the pages that another call keeps in the kernel's queue. The caller must not be such a call.
	// It covers the pageset.RegionBytes at each of regions, and reports false if it cannot see the queue, or after a timeout.
	WaitForSuspendedWriteback(ctx context.Context, inode uint64, regions []uint64) (isComplete bool)
	// HasConnectionEnded reports whether the kernel can send no more requests. It then discards dirty pages instead of writing them back.
	HasConnectionEnded() bool
}

// Content is the buffered writes and the handles of one file. Its methods do not block.
type Content interface {
	// GetWorkingRecord requires the inode's Mutex and a lock, and includes the buffered changes.
	GetWorkingRecord() *meta.Inode
	HasUnpublishedWrites() bool
	HasPendingAppends() bool
	// GetLatestSize is appendbuffer.Buffer.GetLatestSize for the working record. It requires the inode's Mutex.
	GetLatestSize() (_ *meta.Inode, size uint64)
	IsOpen() bool
	HasReadableHandle() bool
	AllowsWritableMapping() bool
	// MayHaveWritableMapping is AllowsWritableMapping without the handles whose release is announced.
	MayHaveWritableMapping() bool
	// EndSplitWrite follows the proof that no further piece of a write will come.
	EndSplitWrite()
}

// Files locks and reads inodes for one incarnation.
type Files interface {
	// GetAttributesForRefresh waits for no other node's lock.
	GetAttributesForRefresh(ctx context.Context, n *metacache.Inode) (metacache.Attributes, error)
	// GetAttributesAfterChange cannot be interrupted.
	GetAttributesAfterChange(n *metacache.Inode) (metacache.Attributes, error)
	// LockExclusive returns with the inode's Mutex and the exclusive lock held. With mayShare, it fails if appends should take no lock.
	LockExclusive(ctx context.Context, n *metacache.Inode, mayShare bool) error
	// LockAfterEarlierAppends is LockExclusive for a change of the bytes below end, which must not overtake other nodes' buffered appends.
	LockAfterEarlierAppends(ctx context.Context, n *metacache.Inode, end uint64) error
	// LockForPageFill returns with the inode's Mutex held, and a lock whose release drops the pages.
	LockForPageFill(ctx context.Context, n *metacache.Inode) error
	// ReportDiscardedPages follows each drop of pages, under the inode's Mutex.
	ReportDiscardedPages(n *metacache.Inode)
}

// Config is the dependencies of a Manager.
type Config struct {
	Kernel        Kernel
	Table         *metacache.Table
	Cache         *metacache.Cache
	Subscriptions *subscription.Manager
	AppendLog     *appendlog.Log
	Tasks         *wait.Pool
	// DirtyPageDrops must also start tasks while the validity has lapsed.
	DirtyPageDrops *wait.Queue
}

// Manager serves one incarnation. A File outlives it, like the kernel's copy. It is safe for concurrent use.
type Manager struct {
	incarnation *membership.Incarnation
	files       Files
	config      Config
	// hasDroppedPages is set by each invalidation of a release, and cleared by TakeDropProgress.
	hasDroppedPages atomic.Bool
}

// NewManager starts no goroutine.
func NewManager(incarnation *membership.Incarnation, files Files, config Config) *Manager {
	return &Manager{incarnation: incarnation, files: files, config: config}
}
