package vfs

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

// kernelAttributes tells in what the kernel's copy of a file's attributes may be out of date. The
// kernel ignores a reply if a write or another reply has completed since the request.
type kernelAttributes struct {
	// changedPermissions is a record with a new mode or owner that the kernel may not have applied.
	changedPermissions atomic.Pointer[meta.Inode]
	// changedSize is the same for another node's change of the size.
	changedSize atomic.Pointer[meta.Inode]
	// lastParent is set in a directory that this node has removed.
	lastParent atomic.Uint64
	// mayBeStale means that a change of the size or permissions was seen since the last refresh began.
	mayBeStale atomic.Bool
	// refreshes uses refreshRequestCount as its revision.
	refreshes           sharedTask
	refreshRequestCount atomic.Int64
	// lastReply is nil if unknown, because the inode may have been evicted after a reply.
	lastReply atomic.Pointer[attributeReply]
	// zeroing is that of the last holder of the kernel's lock of the file, or nil.
	zeroing atomic.Pointer[zeroing]
	// appendEnd is the size that the kernel has assumed after the last append, or 0.
	appendEnd atomic.Uint64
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
	// refusedPages has the pages whose readahead has failed with errRefusedReadahead.
	refusedPages pageset.Set
	// truncationWaiterCount is the number of waits that may last until the reply to a running truncation.
	truncationWaiterCount atomic.Int32
	// invalidator is 1 plus the last thread that called StartInvalidatingCall, whose id can be 0.
	invalidator atomic.Uint32
	// updating is held without any other lock.
	updating sync.RWMutex

	owner         ownerTracking
	subscription  subscription
	isSubscribing atomic.Bool
	notifier      notifier
	// coveredReaders is used in a children lock. It has the files whose subscriptions are due with the release.
	coveredReaders inodeSet
}

// noteDifferences compares two versions of an inode, in either order. known may be nil.
func (n *inode) noteDifferences(known, record *meta.Inode) {
	if known == nil {
		return
	}
	older, newer := known, record
	if older.Revision > newer.Revision {
		older, newer = newer, older
	}
	if newer.Mode != older.Mode || newer.UID != older.UID || newer.GID != older.GID {
		n.kernel.changedPermissions.Store(newer)
	}
	if n.getMode() == unlocked && (newer.Size != older.Size || newer.SharedAppend) {
		n.kernel.changedSize.Store(newer)
	}
	if !hasSameOwnerAndACLs(older, newer) {
		n.kernel.owner.change.Store(newer)
	}
	if newer.Links == 0 && older.Parent != 0 && newer.IsDirectory() {
		n.kernel.lastParent.CompareAndSwap(0, older.Parent)
	}
	if n.getMode() == unlocked && (newer.Size != older.Size || !hasSamePermissions(older, newer)) {
		n.kernel.mayBeStale.Store(true)
	}
}

func hasSamePermissions(x, y *meta.Inode) bool {
	return x.Mode == y.Mode && hasSameOwnerAndACLs(x, y)
}

// refreshKernelCopy returns once the kernel's size and permissions of a file are from after the start of the call.
func (s *session) refreshKernelCopy(ctx context.Context, n *inode) error {
	k := &n.kernel
	return k.refreshes.runUntil(ctx, k.refreshRequestCount.Add(1), func() (int64, error) {
		for attempt := 0; ; attempt++ {
			requestCount := k.refreshRequestCount.Load()
			k.mayBeStale.Store(false)
			isApplied, err := s.tryRefreshKernelCopy(ctx, n, k.subscription.getOpener(), attempt > 0)
			if isGone(err) || (err == nil && isApplied) {
				return requestCount, nil
			} else if err == nil {
				err = wait.Backoff(ctx, attempt)
			}
			if err != nil {
				k.mayBeStale.Store(true)
				return 0, err
			}
		}
	})
}

// tryRefreshKernelCopy can delay this node's writes, because the kernel ignores the replies that overlap their ends.
func (s *session) tryRefreshKernelCopy(ctx context.Context, n *inode, opener uint32, delaysWrites bool) (isApplied bool, err error) {
	k := &n.kernel
	finishedTruncations := k.finishedTruncations.Load()
	attributes, err := s.getAttributesForRefresh(ctx, n)
	if reply := k.lastReply.Load(); err == nil && (reply == nil || reply.kind != writeReply || reply.size.Load()-1 > attributes.Size) {
		err = s.waitForAttributeReply(ctx, n, opener)
	}
	if k.size.noteReport(attributes.Size); err == nil && (k.size.hasRequestedFill.Load() || n.getSizeLimit() < attributes.Size) {
		if s.needsSizeCheck(n, attributes.Size) {
			_, err = s.setKernelSize(ctx, n, &attributes, true)
		} else {
			attributes.IsSizeRaised = k.size.isConfirmed(attributes.Size)
		}
	}
	if err != nil {
		return false, err
	}
	if delaysWrites && k.updating.TryLock() {
		defer k.updating.Unlock()
	}
	isApplied = s.fs.config.Kernel.RefreshAttributes(ctx, opener, &attributes)
	// The kernel ignores replies during a truncation, which may be waiting for the node that waits for
	// this refresh. It applies that call's own reply, which will be at least as new as attributes.
	isTruncating := k.startedTruncations.Load() != finishedTruncations
	return (isApplied || isTruncating) && k.finishedTruncations.Load() == finishedTruncations, nil
}

// raiseSizeAfterAppend follows a publication. An append can have landed beyond the offset that the kernel sent, or before
// it after another node's truncation.
func (s *session) raiseSizeAfterAppend(ctx context.Context, n *inode) error {
	// appendEnd can be that of a later append, which is still buffered.
	appendEnd, isBuffered, record := n.kernel.appendEnd.Load(), n.hasUnpublishedWrites(), n.record.Load()
	if appendEnd == 0 || (record.Size == appendEnd && !record.SharedAppend && !isBuffered) {
		return nil
	} else if hasReader, _ := n.kernel.subscription.getState(s); !hasReader {
		return nil
	}
	if record.Size < appendEnd && !record.SharedAppend {
		err := s.refreshKernelCopy(ctx, n)
		if err == nil && !isBuffered {
			n.kernel.appendEnd.CompareAndSwap(appendEnd, 0)
		}
		return err
	}
	// One attempt raises the size. It avoids the opener, which can be the caller in its execve.
	isApplied, err := s.tryRefreshKernelCopy(ctx, n, 0, false)
	if !isApplied {
		n.kernel.mayBeStale.Store(true)
	}
	return err
}

// RefreshAfterOpen precedes the reply to an OPEN. Its subscription covers no change since the GETATTR of that call.
func (h *Handle) RefreshAfterOpen(ctx context.Context) error {
	k := &h.inode.kernel
	if h.options.IsWriteOnly || (k.size.isReported.Load() && !k.mayBeStale.Load() && k.refreshes.done.Load() == nil) {
		return nil
	}
	return h.fs.session.Load().refreshKernelCopy(ctx, h.inode)
}

func (n *inode) startTruncation() (finish func()) {
	n.kernel.startedTruncations.Add(1)
	return func() {
		n.kernel.shrinkCount.Add(1)
		n.kernel.finishedTruncations.Add(1)
	}
}

// StartInvalidatingCall precedes each call of a thread that makes the kernel ignore replies, such as a
// write. It waits for an UpdateKernelCopy in progress.
func (h *Handle) StartInvalidatingCall(thread uint32) {
	k := &h.inode.kernel
	k.invalidator.Store(thread + 1)
	k.updating.RLock()
	defer k.updating.RUnlock()
}

// TryStartInvalidatingCall is StartInvalidatingCall for a request that cannot wait, because the kernel ignores
// replies for as long as it lasts. It reports false if the kernel's mode or owner needs an update.
func (h *Handle) TryStartInvalidatingCall(thread uint32) bool {
	h.inode.kernel.invalidator.Store(thread + 1)
	return h.inode.kernel.changedPermissions.Load() == nil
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

// UpdateKernelCopy calls update if the kernel may have ignored a change of a file's mode or owner, or may have an old size. A stat
// returns that size if a truncation starts before its thread has run. update reports whether the kernel is now current, and
// classify describes the request that the caller serves. After an error, the request must fail.
func (fs *FileSystem) UpdateKernelCopy(ctx context.Context, file *Attributes, classify func() AttributeUse, update func(KernelUpdate) (bool, error)) error {
	n := fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	k := &n.kernel
	permissions, size, invalidator := k.changedPermissions.Load(), k.changedSize.Load(), k.invalidator.Load()
	if size == nil && (permissions == nil || invalidator == 0) {
		return nil
	}
	use, thread := classify(), max(invalidator, 1)-1
	isOpen, includesSize := n.open.countHandles() > 0, size != nil && use != UseWithoutSize
	if use == UseInUpdate || (!includesSize && (permissions == nil || invalidator == 0 || !isOpen)) {
		return nil
	} else if includesSize && use == UseInStat {
		if err := fs.session.Load().waitForAttributeReply(ctx, n, thread); err != nil {
			return err
		}
	}
	unlock := func() {}
	defer func() { unlock() }()
	delayCalls := sync.OnceFunc(func() {
		k.updating.Lock()
		unlock = k.updating.Unlock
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
		k.invalidator.CompareAndSwap(invalidator, 0)
	}
	// file can predate the changes.
	if isCurrent && isOpen && permissions != nil && file.Mode == permissions.Mode && file.UID == permissions.UID && file.GID == permissions.GID {
		k.changedPermissions.CompareAndSwap(permissions, nil)
	}
	if isCurrent && includesSize && file.Size == size.Size {
		k.changedSize.CompareAndSwap(size, nil)
	}
	return nil
}
