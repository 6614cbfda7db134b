package kernelcopy

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/sqlitewal"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/wait"
)

// File is what the node knows of the kernel's copy of one inode: its attributes, size and pages. The kernel ignores a
// reply if a write or another reply has completed since the request.
type File struct {
	inode        *metacache.Inode
	subscription *subscription.File
	content      Content

	// pages is set while the kernel may hold pages that were filled under the current lock. It is written under the inode's Mutex.
	pages atomic.Pointer[Pages]
	// stalePagePasses is positive while the kernel may hold pages from a lock that was lost.
	stalePagePasses atomic.Int32
	// refilledPages has the pages that were filled while stalePagePasses was positive. The inode's Mutex guards it.
	refilledPages map[uint64]bool

	// changedPermissions is a record with a new mode or owner that the kernel may not have applied.
	changedPermissions atomic.Pointer[meta.Inode]
	// changedSize is the same for another node's change of the size.
	changedSize atomic.Pointer[meta.Inode]
	// lastParent is set in a directory that this node has removed.
	lastParent atomic.Uint64
	// mayBeStale means that a change of the size or permissions was seen since the last refresh began.
	mayBeStale atomic.Bool
	// mayBeRaised is the same for NoteForeignRaise.
	mayBeRaised atomic.Bool
	// refreshes uses refreshRequestCount as its revision.
	refreshes           wait.SharedTask
	refreshRequestCount atomic.Int64
	// lastReply is nil if unknown, because the inode may have been evicted after a reply.
	lastReply atomic.Pointer[attributeReply]
	// zeroing is that of the last holder of the kernel's lock of the file, or nil.
	zeroing atomic.Pointer[zeroing]
	// appendEnd is the size that the kernel has assumed after the last append, or 0.
	appendEnd atomic.Uint64
	// refreshedSize is 1 plus the size from the last refresh, or 0 after an append at that size.
	refreshedSize atomic.Uint64
	// A truncation finishes before the attributes for its reply are read.
	startedTruncations, finishedTruncations atomic.Uint32
	// truncationAnswered is closed when the replies to all running truncating SETATTRs are ready. It is nil before the first.
	truncationAnswered atomic.Pointer[chan struct{}]
	// truncationRequestMutex is a leaf. It guards truncationRequestCount and the writes of truncationAnswered.
	truncationRequestMutex sync.Mutex
	truncationRequestCount int
	// shrinkCount advances before each reply that can lower the size.
	shrinkCount atomic.Uint32
	size        sizeTracking
	// dropping is held during a drop of pages. It is taken after releasing, and before the inode's mutex.
	dropping              wait.Mutex
	isDroppingUnconfirmed atomic.Bool
	isDropQueued          atomic.Bool
	// refusedPages has the pages whose readahead has failed with ErrRefusedReadahead.
	refusedPages pageset.Set
	// truncationWaiterCount is the number of waits that may last until the reply to a running truncation.
	truncationWaiterCount atomic.Int32
	// invalidator is 1 plus the last thread that called StartInvalidatingCall, whose id can be 0.
	invalidator atomic.Uint32
	// updating is held without any other lock.
	updating sync.RWMutex
	// indexCheck outlasts the locks of the file.
	indexCheck sqlitewal.IndexCheck
}

// NoteVersions compares two versions of an inode, in either order. known may be nil.
func (n *File) NoteVersions(known, record *meta.Inode) {
	if known == nil {
		return
	}
	older, newer := known, record
	if older.Revision > newer.Revision {
		older, newer = newer, older
	}
	if newer.Mode != older.Mode || newer.UID != older.UID || newer.GID != older.GID {
		n.changedPermissions.Store(newer)
	}
	if n.inode.GetMode() == metacache.Unlocked && (newer.Size != older.Size || newer.SharedAppend) {
		n.changedSize.Store(newer)
	}
	if newer.Links == 0 && older.Parent != 0 && newer.IsDirectory() {
		n.lastParent.CompareAndSwap(0, older.Parent)
	}
	// A compaction leaves the size that programs see unchanged. It hints at appends, which matters only for the fills of a reader.
	isCompaction := older.SharedAppend && newer.SharedAppend && newer.Size > older.Size && n.subscription.IsOpenOnlyForAppends()
	if n.inode.GetMode() == metacache.Unlocked && ((newer.Size != older.Size && !isCompaction) || !acl.HasSamePermissions(older, newer)) {
		n.mayBeStale.Store(true)
	}
}

// Refresh returns once the kernel's size and permissions of a file are from after the start of the call.
func (m *Manager) Refresh(ctx context.Context, n *File) error {
	n.subscription.NoteRefresh()
	return n.refreshes.RunUntil(ctx, n.refreshRequestCount.Add(1), func() (int64, error) {
		for attempt := 0; ; attempt++ {
			requestCount := n.refreshRequestCount.Load()
			n.mayBeStale.Store(false)
			n.mayBeRaised.Store(false)
			isApplied, err := m.tryRefreshKernelCopy(ctx, n, n.subscription.GetOpener(), attempt > 0)
			if metacache.IsGone(err) || (err == nil && isApplied) {
				return requestCount, nil
			} else if err == nil {
				err = wait.Backoff(ctx, attempt)
			}
			if err != nil {
				n.mayBeStale.Store(true)
				return 0, err
			}
		}
	})
}

// tryRefreshKernelCopy can delay this node's writes, because the kernel ignores the replies that overlap their ends.
func (m *Manager) tryRefreshKernelCopy(ctx context.Context, n *File, opener uint32, delaysWrites bool) (isApplied bool, err error) {
	finishedTruncations := n.finishedTruncations.Load()
	attributes, err := m.files.GetAttributesForRefresh(ctx, n.inode)
	if reply := n.lastReply.Load(); err == nil && (reply == nil || reply.kind != writeReply || reply.size.Load()-1 > attributes.Size) {
		err = m.waitForAttributeReply(ctx, n, opener)
	}
	if n.size.noteReport(attributes.Size); err == nil && (n.size.hasRequestedFill.Load() || n.getSizeLimit() < attributes.Size) {
		if n.NeedsSizeCheck(attributes.Size) {
			_, err = m.SetKernelSize(ctx, n, &attributes, true)
		} else {
			attributes.IsSizeRaised = n.size.isConfirmed(attributes.Size)
		}
	}
	if err != nil {
		return false, err
	}
	if delaysWrites && n.updating.TryLock() {
		defer n.updating.Unlock()
	}
	n.refreshedSize.Store(attributes.Size + 1)
	isApplied = m.config.Kernel.RefreshAttributes(ctx, opener, &attributes)
	// The kernel ignores replies during a truncation, which may be waiting for the node that waits for
	// this refresh. It applies that call's own reply, which will be at least as new as attributes.
	isTruncating := n.startedTruncations.Load() != finishedTruncations
	return (isApplied || isTruncating) && n.finishedTruncations.Load() == finishedTruncations, nil
}

// RaiseSizeAfterAppend follows a publication. An append can have landed beyond the offset that the kernel sent, or before
// it after another node's truncation.
func (m *Manager) RaiseSizeAfterAppend(ctx context.Context, n *File) error {
	// appendEnd can be that of a later append, which is still buffered.
	appendEnd, isBuffered, record := n.appendEnd.Load(), n.content.HasUnpublishedWrites(), n.inode.GetRecord()
	if appendEnd == 0 || (record.Size == appendEnd && !record.SharedAppend && !isBuffered) {
		return nil
	} else if !n.subscription.HasReader() || (record.SharedAppend && n.subscription.WasLastRoundDelegated()) {
		return nil
	}
	if record.Size < appendEnd && !record.SharedAppend {
		err := m.Refresh(ctx, n)
		if err == nil && !isBuffered {
			n.appendEnd.CompareAndSwap(appendEnd, 0)
		}
		return err
	}
	// One attempt raises the size. It avoids the opener, which can be the caller in its execve.
	isApplied, err := m.tryRefreshKernelCopy(ctx, n, 0, false)
	if !isApplied {
		n.mayBeStale.Store(true)
	}
	return err
}

// StartTruncation precedes a change of the size. finish precedes the read of the reply's attributes.
func (n *File) StartTruncation() (finish func()) {
	n.startedTruncations.Add(1)
	return func() {
		n.shrinkCount.Add(1)
		n.finishedTruncations.Add(1)
	}
}

// AttributeUse is the purpose of the kernel's request for a file's attributes.
type AttributeUse int

const (
	// UseUnknown can be a stat, or a call that holds the kernel's lock of the file.
	UseUnknown AttributeUse = iota
	// UseInStat holds no lock.
	UseInStat
	// UseWithoutSize is a permission check.
	UseWithoutSize
	// UseInUpdate is a request of this process.
	UseInUpdate
)

// KernelUpdate is one update of the kernel's copy of a file's attributes.
type KernelUpdate struct {
	// Invalidator is the thread that made the last invalidating call, or 0.
	Invalidator uint32
	// NeedsSize reports false if the update may leave the kernel's size. A size limit below presentSize can last until the request's
	// caller has released the kernel's lock of the file.
	NeedsSize func(presentSize uint64) bool
	// DelayInvalidatingCalls starts no such call until the update has ended.
	DelayInvalidatingCalls func()
}

// RefreshAfterOpen precedes the reply to a readable OPEN. Its subscription covers no change since the GETATTR of that call.
func (m *Manager) RefreshAfterOpen(ctx context.Context, n *File) error {
	if n.size.isReported.Load() && !n.isRefreshDue() {
		return nil
	}
	return m.Refresh(ctx, n)
}

// isRefreshDue reports whether the kernel's copy may be out of date for a handle that depends on it now.
func (n *File) isRefreshDue() bool {
	return (n.MayBeStale() || n.refreshes.IsRunning()) && !n.subscription.IsRefreshDelegated()
}

// StartInvalidatingCall precedes each call of a thread that makes the kernel ignore replies, such as a
// write. It waits for an UpdateKernelCopy in progress.
func (n *File) StartInvalidatingCall(thread uint32) {
	n.invalidator.Store(thread + 1)
	n.updating.RLock()
	defer n.updating.RUnlock()
}

// TryStartInvalidatingCall is StartInvalidatingCall for a request that cannot wait, because the kernel ignores
// replies for as long as it lasts. It reports false if the kernel's mode or owner needs an update.
func (n *File) TryStartInvalidatingCall(thread uint32) bool {
	n.invalidator.Store(thread + 1)
	return n.changedPermissions.Load() == nil
}

// UpdateKernelCopy calls update if the kernel may have ignored a change of a file's mode or owner, or may have an old size. A stat
// returns that size if a truncation starts before its thread has run. update reports whether the kernel is now current, and
// classify describes the request that the caller serves. After an error, the request must fail.
func (m *Manager) UpdateKernelCopy(ctx context.Context, n *File, file *metacache.Attributes, classify func() AttributeUse, update func(KernelUpdate) (bool, error)) error {
	permissions, size, invalidator := n.changedPermissions.Load(), n.changedSize.Load(), n.invalidator.Load()
	if size == nil && permissions == nil {
		return nil
	}
	// Any open file can have ignored replies: this node discards them too, to protect the size.
	isOpen := n.content.IsOpen()
	if size == nil && !isOpen {
		return nil
	}
	use, thread := classify(), max(invalidator, 1)-1
	includesSize := size != nil && use != UseWithoutSize
	if use == UseInUpdate || (!includesSize && (permissions == nil || !isOpen)) {
		return nil
	} else if includesSize && use == UseInStat {
		if err := m.waitForAttributeReply(ctx, n, thread); err != nil {
			return err
		}
	}
	unlock := func() {}
	defer func() { unlock() }()
	delayCalls := sync.OnceFunc(func() {
		n.updating.Lock()
		unlock = n.updating.Unlock
	})
	if invalidator != 0 {
		delayCalls()
	}
	isCurrent, err := update(KernelUpdate{thread, func(presentSize uint64) bool {
		includesSize = includesSize && n.getSizeLimit() >= presentSize
		return includesSize
	}, delayCalls})
	if err != nil {
		return err
	} else if !isCurrent && includesSize && use == UseInStat {
		return syscall.ESTALE
	} else if !isCurrent || !isOpen {
		n.invalidator.CompareAndSwap(invalidator, 0)
	}
	// file can predate the changes.
	if isCurrent && isOpen && permissions != nil && file.Mode == permissions.Mode && file.UID == permissions.UID && file.GID == permissions.GID {
		n.changedPermissions.CompareAndSwap(permissions, nil)
	}
	if isCurrent && includesSize && file.Size == size.Size {
		n.changedSize.CompareAndSwap(size, nil)
	}
	return nil
}

// Initialize precedes all other uses.
func (n *File) Initialize(inode *metacache.Inode, subscription *subscription.File, content Content) {
	n.inode, n.subscription, n.content = inode, subscription, content
}

// MayBeStale reports whether a change of the size or permissions, or a foreign raise, was seen since the last refresh began.
func (n *File) MayBeStale() bool { return n.mayBeStale.Load() || n.mayBeRaised.Load() }

// MayLackChange reports whether a change was seen that no completed refresh has applied. A foreign raise does not count.
func (n *File) MayLackChange() bool {
	return n.mayBeStale.Load() || n.refreshes.IsRunning() || n.mayBeStale.Load() // A failed refresh sets the flag again before it ends.
}

// MarkStale makes a refresh due.
func (n *File) MarkStale() { n.mayBeStale.Store(true) }

// IsRefreshing reports whether a refresh is running.
func (n *File) IsRefreshing() bool { return n.refreshes.IsRunning() }

// GetLastParent returns the parent of a directory that this node has removed, or 0.
func (n *File) GetLastParent() uint64 { return n.lastParent.Load() }
