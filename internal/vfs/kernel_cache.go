package vfs

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
)

// pageFillDelay is how long a page fault waits for a release, which may in turn be waiting for the
// page that the fault has locked.
const pageFillDelay = 10 * time.Millisecond

const minKernelPageSize = 4096

var errStalePage = errors.New("a mapped page was filled under a lock that has been lost")

// CacheLease may allow the kernel to cache the name and attributes of a locked directory, or only the
// attributes of an inode under a children lock. The zero value allows nothing.
type CacheLease struct {
	session    *session
	inode      *inode
	generation uint64
	// child is the covered inode, if inode is a children lock.
	child       *inode
	childRecord *meta.Inode
}

func (s *session) offerLease(n *inode) CacheLease {
	return CacheLease{session: s, inode: n, generation: n.lockGeneration.Load()}
}

// GetCoveringDirectory returns the directory whose children lock the lease rests on, or 0.
func (l CacheLease) GetCoveringDirectory() uint64 {
	if l.child == nil {
		return 0
	}
	return l.childRecord.Parent
}

// IsOffered reports whether Confirm can succeed.
func (l CacheLease) IsOffered() bool { return l.inode != nil }

// Confirm returns the boot time until which the kernel may cache, or 0, and when the lock was taken.
// Any release of the lock that it does not see calls Kernel.InvalidateDirectory or
// InvalidateChildren afterwards, and any change of a covered inode calls InvalidateChild.
func (l CacheLease) Confirm() (validUntil, lockedAt time.Duration) {
	l.inode.isKernelCached.Store(true)
	if l.inode.released.Load() != nil || l.inode.lockGeneration.Load() != l.generation || l.session.Lifetime.Err() != nil {
		return 0, 0
	}
	if n := l.child; n != nil && (n.coverage.editCount.Load() > 0 || n.record.Load() != l.childRecord || l.session.fs.table.find(n.number) != n) {
		return 0, 0
	}
	return l.session.GetValidUntil(), time.Duration(l.inode.lockedAt.Load())
}

func (s *session) invalidateDirectory(n *inode) {
	switch directory, isChildrenLock := meta.ParseChildrenLock(n.number); {
	case !n.isKernelCached.Load():
	case isChildrenLock:
		s.fs.config.Kernel.InvalidateChildren(directory)
	default:
		s.fs.config.Kernel.InvalidateDirectory(n.number)
	}
}

// lockInodeWithoutPages returns with the inode's mutex held and none of its pages in the kernel.
// The lock is still held during each invalidation, so dirty pages are written back as usual.
func (s *session) lockInodeWithoutPages(n *inode) error {
	for {
		if err := s.lockInode(s.Lifetime, n); err != nil || !n.isMapped {
			return err
		}
		n.isMapped = false
		n.mutex.Unlock()
		s.fs.config.Kernel.InvalidatePages(n.number)
	}
}

// ReadPages is Read for the kernel's page cache, which backs mappings. It takes a lock, so that the
// pages are dropped before another node changes the file. The lock is exclusive if they can be
// dirtied, because writeback replaces whole pages.
func (h *Handle) ReadPages(ctx context.Context, offset uint64, destination []byte) (int, error) {
	s, err := h.getSession(ctx)
	if err != nil {
		return 0, err
	}
	n := h.inode
	if released := n.released.Load(); released != nil {
		select {
		case <-*released:
		case <-time.After(pageFillDelay):
		}
	}
	if err := s.lockForPageFill(ctx, n); err != nil {
		return 0, err
	}
	// A hold during the wait would keep the lock's holder from finding space on a full volume.
	hold := s.horizon.Acquire()
	defer s.horizon.Release(hold)
	n.isMapped, n.hasReadOnlyPages = true, n.getMode() == shared
	n.noteRefill(offset, len(destination))
	n.open.markMapped()
	return s.readCachedAndUnlock(ctx, h, offset, destination, nil)
}

// lockForPageFill returns with the inode's mutex and a lock held.
//
// A fill has its page locked, which blocks an invalidation. So it must not queue for the exclusive lock while
// the release of a shared one has pages to drop, and no such pages may appear while it is queued.
func (s *session) lockForPageFill(ctx context.Context, n *inode) error {
	needsExclusiveLock := func() bool {
		return !n.hasReadOnlyPages && (n.open.countWriters() > 0 || n.exclusiveFillCount.Load() > 0)
	}
	if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	if !needsExclusiveLock() {
		n.mutex.Unlock()
		if err := s.lockShared(ctx, n); err != nil || n.getMode() == exclusive || !needsExclusiveLock() {
			return err
		}
	}
	n.exclusiveFillCount.Add(1)
	defer n.exclusiveFillCount.Add(-1)
	n.mutex.Unlock()
	if err := s.waitForAppends(ctx, n); err != nil {
		return err
	}
	return s.lockExclusive(ctx, n, false)
}

// noteRefill requires mutex and a lock. The kernel fills a page only after it has dropped the old one.
func (n *inode) noteRefill(offset uint64, length int) {
	if n.stalePagePasses.Load() == 0 {
		return
	}
	if n.refilledPages == nil {
		n.refilledPages = map[uint64]bool{}
	}
	for position := range uint64(length+minKernelPageSize-1) / minKernelPageSize {
		n.refilledPages[offset/minKernelPageSize+position] = true
	}
}

// mayHaveStalePage requires mutex.
func (n *inode) mayHaveStalePage(offset uint64, length int) bool {
	for position := offset; position < offset+uint64(length) && n.stalePagePasses.Load() > 0; position += minKernelPageSize {
		if !n.refilledPages[position/minKernelPageSize] {
			return true
		}
	}
	return false
}

// WritePages is Write for the writeback of mapped pages.
func (h *Handle) WritePages(ctx context.Context, offset uint64, data []byte) error {
	s, err := h.getSession(ctx)
	if err != nil {
		return err
	}
	n := h.inode
	if err := s.lockInode(s.Lifetime, n); err != nil {
		return err
	}
	defer n.mutex.Unlock()
	if n.getMode() != exclusive || n.mayHaveStalePage(offset, len(data)) {
		n.failWriters(errStalePage)
		return errStalePage
	}
	size := n.getWorkingRecord().Size
	if offset >= size {
		return nil
	}
	return s.bufferWrite(s.Lifetime, n, offset, data[:min(uint64(len(data)), size-offset)], WriteOptions{})
}

// dropReadOnlyPages runs when a file is opened for writing, after which its pages can be dirtied.
func (s *session) dropReadOnlyPages(ctx context.Context, n *inode) error {
	if n.getMode() != shared {
		return nil
	}
	if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	hasReadOnlyPages := n.hasReadOnlyPages
	n.mutex.Unlock()
	if !hasReadOnlyPages {
		return nil
	}
	return s.releaseLock(n, false)
}
