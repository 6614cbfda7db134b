package vfs

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// kernelAttributes tells in what the kernel's copy of a file's attributes may be out of date. The
// kernel ignores a reply if a write or another reply has completed since the request.
type kernelAttributes struct {
	// changedPermissions is a record with a new mode or owner that the kernel may not have applied.
	changedPermissions atomic.Pointer[meta.Inode]
	// mayBeStale means that a change of the size or permissions was seen since the last refresh began.
	mayBeStale atomic.Bool
	// refreshes uses refreshRequestCount as its revision.
	refreshes           sharedTask
	refreshRequestCount atomic.Int64
	// lastReply is nil if unknown, because the inode may have been evicted after a reply.
	lastReply atomic.Pointer[attributeReply]
	// appendEnd is the size that the kernel has assumed after the last append, or 0.
	appendEnd atomic.Uint64
	// A truncation finishes before the attributes for its reply are read.
	startedTruncations, finishedTruncations atomic.Uint32
	// invalidator is 1 plus the last thread that called StartInvalidatingCall, whose id can be 0.
	invalidator atomic.Uint32
	// privilegeChecks counts the kernel's reads of the file's capabilities that no truncation has followed yet.
	privilegeChecks atomic.Int32
	// updating is held without any other lock.
	updating sync.RWMutex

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
	if n.getMode() == unlocked && (newer.Size != older.Size || !hasSamePermissions(older, newer)) {
		n.kernel.mayBeStale.Store(true)
	}
}

func hasSamePermissions(x, y *meta.Inode) bool {
	xACL, _ := x.GetXattr(accessACLXattr)
	yACL, _ := y.GetXattr(accessACLXattr)
	return x.Mode == y.Mode && x.UID == y.UID && x.GID == y.GID && xACL == yACL
}

// refreshKernelCopy returns once the kernel's size and permissions of a file are from after the start of the call.
// The client's revision cannot identify such a refresh, because it can be above that of a write which the store still hides.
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
	attributes, err := s.getAttributes(ctx, n)
	if err == nil {
		err = s.waitForAttributeReply(ctx, n, opener)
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

// raiseSizeAfterAppend follows a publication. An append can have landed beyond the offset that the kernel sent.
func (s *session) raiseSizeAfterAppend(ctx context.Context, n *inode) error {
	appendEnd, record := n.kernel.appendEnd.Load(), n.record.Load()
	if appendEnd == 0 || (record.Size <= appendEnd && !record.SharedAppend) {
		return nil
	} else if hasReader, _ := n.kernel.subscription.getState(s); !hasReader {
		return nil
	}
	// One attempt raises the size. It avoids the opener, which can be the caller in its execve.
	isApplied, err := s.tryRefreshKernelCopy(ctx, n, 0, false)
	if !isApplied {
		n.kernel.mayBeStale.Store(true)
	}
	return err
}

func (n *inode) startTruncation() (finish func()) {
	n.kernel.startedTruncations.Add(1)
	return func() { n.kernel.finishedTruncations.Add(1) }
}

// StartInvalidatingCall precedes each call of a thread that makes the kernel ignore replies, such as a
// write. It waits for an UpdatePermissions in progress.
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

// HasMapping reports whether the kernel may have pages of the file.
func (h *Handle) HasMapping() bool { return h.inode.open.hasMapping() }

// NotePrivilegeCheck records that the kernel has read a file's capabilities, as it does before an ftruncate.
func (fs *FileSystem) NotePrivilegeCheck(number uint64) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	n.kernel.privilegeChecks.Add(1)
}

// TakePrivilegeCheck removes one record of NotePrivilegeCheck, and reports whether there was one.
func (h *Handle) TakePrivilegeCheck() bool {
	for checks := &h.inode.kernel.privilegeChecks; ; {
		if count := checks.Load(); count == 0 || checks.CompareAndSwap(count, count-1) {
			return count != 0
		}
	}
}

// ClearPrivilegeChecks removes all records of NotePrivilegeCheck.
func (h *Handle) ClearPrivilegeChecks() { h.inode.kernel.privilegeChecks.Store(0) }

// UpdatePermissions calls update if the kernel may have ignored a change of a file's mode or owner, and
// starts no invalidating call meanwhile. thread made the last such call. update reports whether the
// kernel is now current. isNested reports whether the caller serves a request of update.
func (fs *FileSystem) UpdatePermissions(file *Attributes, isNested func() bool, update func(thread uint32) bool) {
	n := fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	k := &n.kernel
	change, invalidator := k.changedPermissions.Load(), k.invalidator.Load()
	if change == nil || invalidator == 0 || n.open.countHandles() == 0 || isNested() {
		return
	}
	k.updating.Lock()
	defer k.updating.Unlock()
	if !update(invalidator - 1) {
		k.invalidator.CompareAndSwap(invalidator, 0)
	} else if file.Mode == change.Mode && file.UID == change.UID && file.GID == change.GID { // file can predate the change.
		k.changedPermissions.CompareAndSwap(change, nil)
	}
}
