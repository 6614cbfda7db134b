package metacache

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/wait"
)

// LockMode is the lock that the node holds on an inode.
type LockMode uint32

// The values of LockMode.
const (
	Unlocked LockMode = iota
	Shared
	Exclusive
)

// File is the state that the owner of a Table keeps for an inode. Its methods must not block or call this package's Table or Cache.
type File interface {
	// IsBusy keeps an unlocked and unreferenced inode in the table. It runs under the table's mutex.
	IsBusy() bool
	// NoteVersions precedes each update of the remembered record. known is that record or nil, and can be newer than record.
	NoteVersions(known, record *meta.Inode)
}

// Inode is what a node remembers about an inode. Without a lock or reference it is only a hint and can be evicted,
// because inode numbers are never reused.
//
// The fields that every request uses come first, so that they share cache lines.
type Inode struct {
	number uint64
	file   File
	// references is guarded by Table.mutex.
	references int
	// idleTicks counts maintenance passes since the last use.
	idleTicks    atomic.Int32
	requestCount atomic.Uint64
	// hasCreationLock is set from a create until the commit that releases its exclusive lock.
	hasCreationLock atomic.Bool
	// record is the newest version seen. It is current while a lock is held.
	record atomic.Pointer[meta.Inode]
	leased atomic.Pointer[LeasedEntry]
	// linkedRevision is a revision at which the inode is known to have had a name.
	linkedRevision atomic.Int64
	// freshReadCount and lockRetryAt decide when to take a shared lock.
	freshReadCount atomic.Int32
	lockRetryAt    atomic.Int64

	// Mutex is held by every commit that changes a locked inode or its lock, so a cached answer is never behind the store.
	// It is held across commits and disk I/O, but never while waiting for another node.
	Mutex wait.Mutex
	// These three are written under Mutex. lockGeneration also advances with each transaction that edits the record.
	mode           atomic.Uint32
	lockGeneration atomic.Uint64
	lockedAt       atomic.Int64

	releasing wait.Mutex
	// released is non-nil during a release, and closed after it.
	released                  atomic.Pointer[chan struct{}]
	isKernelCached, isLocking atomic.Bool
	// recallCount is the number of reported recalls that are not yet served.
	recallCount atomic.Int32

	// lastTouch is the time of this node's latest change to the directory's entries.
	lastTouch atomic.Int64
	times     directoryTimes
	// unmovedRevision is that of a version up to which the directory has only had the name of its creation, or 0.
	unmovedRevision atomic.Int64
	// scan is set once the directory has been listed or searched.
	scan atomic.Pointer[directoryScan]
	// lookups is set once a path has been resolved through the directory while it was changing.
	lookups        atomic.Pointer[lookupQueue]
	directoryLease directoryLease
	// name is guarded by Table.mutex.
	name NameKey
}

// GetNumber returns the inode number, or that of a children lock or time lease.
func (n *Inode) GetNumber() uint64 { return n.number }

// GetFile returns the File that was created with the inode.
func (n *Inode) GetFile() File { return n.file }

// GetRecord returns the newest version seen, or nil. It is current while a lock is held, and must not be changed.
func (n *Inode) GetRecord() *meta.Inode { return n.record.Load() }

// GetMode returns the lock that the node holds.
func (n *Inode) GetMode() LockMode { return LockMode(n.mode.Load()) }

// HasCreationLock reports whether the node has held the exclusive lock since it created the file.
func (n *Inode) HasCreationLock() bool { return n.hasCreationLock.Load() }

// HasNeverMoved reports whether the directory is known to have had no rename up to its version at revision.
func (n *Inode) HasNeverMoved(revision int64) bool { return revision == n.unmovedRevision.Load() }

// NoteDirectoryVersion follows this node's commit of record at revision, in place of previous, which is nil at the creation.
func (n *Inode) NoteDirectoryVersion(previous, record *meta.Inode, revision int64) {
	if previous == nil || (n.HasNeverMoved(previous.Revision) && NameKey{previous.Parent, previous.Name}.IsNameOf(record)) {
		n.unmovedRevision.Store(revision)
	}
}

// CountRequests returns the uses since the inode entered the table.
func (n *Inode) CountRequests() uint64 { return n.requestCount.Load() }

// IsIdleFor reports whether the maintenance passes have seen no use for longer than timeout.
func (n *Inode) IsIdleFor(timeout time.Duration) bool {
	return n.idleTicks.Load() > int32(timeout/MaintenanceInterval)
}

// NoteLinked records that the inode has a name, or is about to be created with one.
func (c *Cache) NoteLinked(n *Inode) {
	monotonic.RaiseTo(&n.linkedRevision, c.incarnation.Client.GetRevision())
}

// HoldAsLinked returns a hold on horizon from a revision at which the inode had a name, or 0 if horizon has passed all known ones.
func (n *Inode) HoldAsLinked(horizon *alloc.Horizon) alloc.Hold {
	return horizon.AcquireAt(n.linkedRevision.Load())
}

// UpdateCachedRecord notes that record was current at revision, and returns the newest version seen.
func (t *Table) UpdateCachedRecord(n *Inode, record *meta.Inode, revision int64) *meta.Inode {
	defer n.directoryLease.noteObservation(revision)
	t.clock.AdvanceTo(record.ChangeTime)
	if record.Links > 0 {
		monotonic.RaiseTo(&n.linkedRevision, revision)
	}
	for {
		known := n.record.Load()
		if n.file.NoteVersions(known, record); known != nil && known.Revision >= record.Revision {
			return known
		}
		if n.record.CompareAndSwap(known, record) {
			return record
		}
	}
}
