// Package inodelock takes the locks of files that need a wait for another node, and releases all locks: on a recall, after it has had the
// kernel's pages dropped and the buffer published. Package metacache has each lock's mode.
//
// # Lock order
//
//  1. File.fillMutex.
//  2. The publication of shared appends; see package appendbuffer.
//  3. A ticket.
//  4. The release of the inode's lock, and then the drop of its pages; see package kernelcopy.
//  5. The metacache.Inode.Mutex.
package inodelock

import (
	"context"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs/appendbuffer"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// Handles is the open handles of one file. Its methods do not block.
type Handles interface {
	CountWriters() int
	AllowsWritableMapping() bool
	// NeedsWriterHasPages is AllowsWritableMapping without the handles that are closing.
	NeedsWriterHasPages() bool
	// IsAwaitingRelease reports whether NeedsWriterHasPages is about to become false. It stays true for a bounded time.
	IsAwaitingRelease() bool
}

// Files has the buffers and running calls of each file.
type Files interface {
	// FreeExcessExtentBlocks completes a truncation. It and the next two require the inode's Mutex and the exclusive lock.
	FreeExcessExtentBlocks(ctx context.Context, n *metacache.Inode) error
	// CommitWriterHasPages makes other nodes recall the lock for a read, if a handle allows a writable mapping.
	CommitWriterHasPages(n *metacache.Inode) error
	// PublishAndRelease commits the buffer and the end of the lock together with operation.
	PublishAndRelease(n *metacache.Inode, operation *kv.Operation) error
	// WaitForCriticalSection may delay a recall briefly.
	WaitForCriticalSection(n *metacache.Inode)
	// LockInodeForRelease acquires the inode's Mutex between two write calls, when the kernel has no pages.
	LockInodeForRelease(n *metacache.Inode) error
	// StartFillWait precedes the wait of a page fill for its lock.
	StartFillWait() (finish func())
}

// Config is the dependencies of a Manager.
type Config struct {
	Table         *metacache.Table
	Cache         *metacache.Cache
	Transactions  *txn.Manager
	Locks         *lock.Manager
	Subscriptions *subscription.Manager
	Kernel        *kernelcopy.Manager
	AppendLog     *appendlog.Log
	Appender      *appendbuffer.Appender
}

// Manager locks files for one incarnation. It is safe for concurrent use.
type Manager struct {
	incarnation *membership.Incarnation
	files       Files
	config      Config
}

// NewManager starts no goroutine.
func NewManager(incarnation *membership.Incarnation, files Files, config Config) *Manager {
	return &Manager{incarnation, files, config}
}

// File is the state of one inode's lock beyond its mode.
type File struct {
	inode        *metacache.Inode
	subscription *subscription.File
	kernel       *kernelcopy.File
	appends      *appendbuffer.Buffer
	handles      Handles

	// releaseCount and pageLock are written under the inode's Mutex. pageLock is set only while the mode is Unlocked.
	releaseCount atomic.Uint64
	pageLock     atomic.Pointer[pageLock]
	// isContested means that the latest exclusive lock was taken after a wait for another node.
	isContested atomic.Bool
	// mayHaveOtherAppenders is guarded by the inode's Mutex, and valid under the exclusive lock; see append_order.go.
	mayHaveOtherAppenders bool
	// latestRecall is the last one that was reported.
	latestRecall atomic.Pointer[kv.Pair]
	// handover is that of the latest exclusive lock, or nil if no node was queued behind it. It is written under the inode's Mutex.
	handover atomic.Pointer[handover]
	// fillMutex is held while a page fill takes the lock, and isLockingForFill is set if that is the exclusive one.
	fillMutex        wait.Mutex
	isLockingForFill atomic.Bool
}

// Initialize precedes all other uses.
func (n *File) Initialize(inode *metacache.Inode, subscription *subscription.File, kernel *kernelcopy.File, appends *appendbuffer.Buffer, handles Handles) {
	n.inode, n.subscription, n.kernel, n.appends, n.handles = inode, subscription, kernel, appends, handles
}

// NoteModeChange is part of metacache.Config.OnModeChange. Each call ends a page lock.
func (n *File) NoteModeChange(previous, mode metacache.LockMode) {
	if n.pageLock.Store(nil); previous != metacache.Unlocked && mode == metacache.Unlocked {
		n.releaseCount.Add(1)
	}
}

// CountReleases returns how often the lock has ended since the inode entered the table.
func (n *File) CountReleases() uint64 { return n.releaseCount.Load() }

// IsContested reports whether the latest exclusive lock was taken after a wait for another node.
func (n *File) IsContested() bool { return n.isContested.Load() }

// SetContested replaces the result of IsContested, after a change that has had a ticket but takes no lock.
func (n *File) SetContested(isContested bool) { n.isContested.Store(isContested) }
