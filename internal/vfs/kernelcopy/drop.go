package kernelcopy

import (
	"context"
	"errors"
	"log/slog"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
)

// lockInodeWithoutPages returns with the inode's mutex held and none of the pages of dropped in the
// kernel. The lock is still held during the invalidation, so dirty pages are written back as usual.
func (m *Manager) lockInodeWithoutPages(ctx context.Context, n *File, dropped pageset.Range) error {
	return m.dropPagesAndLockInode(ctx, n, dropped, nil)
}

// LockInodeWithoutAnyPages is lockInodeWithoutPages for the whole file, and also covers suspended writeback. A truncation, which
// suspends it, must not call it.
func (m *Manager) LockInodeWithoutAnyPages(n *File) error {
	var retry dropRetry
	err := m.dropPagesAndLockInode(m.incarnation.Lifetime, n, pageset.RangeFrom(0), &retry)
	if errors.Is(err, errWritebackSuspended) {
		defer n.StartTruncationWait()()
	}
	for errors.Is(err, errWritebackSuspended) {
		if retry.refusedProbeCount >= maxRefusedProbes {
			slog.Error("cannot wait for the writeback of a mapped file, and so cannot release its lock; leaving the volume", "inode", n.inode.GetNumber())
			m.incarnation.End()
			return kv.ErrFenced
		} else if retry.timeoutCount < maxProbeTimeouts {
			m.config.Cache.NoteProgress(n.inode)
		}
		retry.waitForNextAttempt()
		err = m.dropPagesAndLockInode(m.incarnation.Lifetime, n, pageset.RangeFrom(0), &retry)
	}
	return err
}

// dropPagesAndLockInode covers suspended writeback unless retry is nil. It then returns errWritebackSuspended if it must be called
// again, which admits the fills and other drops that the truncation may be waiting for.
func (m *Manager) dropPagesAndLockInode(ctx context.Context, n *File, dropped pageset.Range, retry *dropRetry) error {
	if err := n.dropping.Lock(ctx); err != nil {
		return err
	}
	defer n.dropping.Unlock()
	pages := n.pages.Load()
	if pages == nil { // A drop needs no valid lock.
		if err := m.config.Cache.LockInode(ctx, n.inode); err != nil || !n.HasPages() {
			return err
		}
		pages = n.pages.Load()
		n.inode.Mutex.Unlock()
	}
	defer pages.ResumeFills()
	defer n.StartTruncationWait()()
	for mayHaveLateWriteback := false; ; {
		err := pages.Drop(ctx, dropped, func(r pageset.Range) {
			m.config.Kernel.InvalidatePages(n.inode.GetNumber(), r.Offset, r.Length)
			pages.invalidationCount.Add(1)
			m.hasDroppedPages.Store(true)
		})
		if err == nil && n.inode.GetMode() == metacache.Exclusive {
			err = m.waitForInvalidatedPages(ctx, n, pages)
			if err == nil && retry != nil {
				mayHaveLateWriteback, err = m.probeSuspendedWriteback(ctx, n, pages, retry)
			}
		}
		if err == nil {
			err = m.config.Cache.LockInode(ctx, n.inode)
		}
		if err != nil {
			return err
		}
		if m.files.ReportDiscardedPages(n.inode); pages.Overlaps(dropped) {
			n.inode.Mutex.Unlock()
			continue
		}
		// A queued page keeps its handle from being released. The end of the connection discards it.
		if mayHaveLateWriteback && n.content.MayHaveWritableMapping() && !m.config.Kernel.HasConnectionEnded() {
			n.inode.Mutex.Unlock()
			return errWritebackSuspended
		}
		if dropped == pageset.RangeFrom(0) {
			n.pages.Store(nil)
		} else if limit := pages.sizeLimit.Load(); limit != noSizeLimit && !pages.Overlaps(pageset.RangeFrom(limit)) {
			pages.sizeLimit.Store(noSizeLimit)
		}
		return nil
	}
}

// The kernel serves cached pages without a request. A node that is cut off from the store learns of its fence only when it
// returns, so it drops its pages as soon as its locks are no longer valid, which is seconds before they can pass on.

// DropUnconfirmedPages runs in each maintenance pass. The drop of a dirty page blocks a thread until the locks are valid again, so
// the files that can have one take turns. The watchdog drops their pages too, and stops their users if it has too few threads.
func (m *Manager) DropUnconfirmedPages(n *File) {
	isDue := func() bool { return n.HasPages() && m.incarnation.Now() >= m.incarnation.GetValidUntil() }
	if !isDue() || n.isDroppingUnconfirmed.Load() {
		return
	}
	startDrop := func() {
		m.config.Cache.RunInBackground(n.inode, &n.isDroppingUnconfirmed, func() {
			if m.LockInodeWithoutAnyPages(n) == nil {
				n.inode.Mutex.Unlock()
			}
		})
	}
	if !n.MayHaveDirtyPages() {
		startDrop()
		return
	}
	m.config.Cache.RunInQueue(m.config.DirtyPageDrops, n.inode, &n.isDropQueued, func() {
		if isDue() {
			// The drop outlasts the lapse even without a dirty page. This call keeps the slot only while there is one.
			startDrop()
			m.config.Kernel.InvalidatePages(n.inode.GetNumber(), 0, 0)
		}
	})
}

// TakeDropProgress reports whether pages were invalidated since the last call. The time to drop a file's pages grows with their number.
func (m *Manager) TakeDropProgress() bool { return m.hasDroppedPages.Swap(false) }

// DropLostPages requires the inode's Mutex, and follows the end of the incarnation. Page faults wait for the next one with their
// pages locked, so the drop continues in the background, until the end of ctx at most.
func (m *Manager) DropLostPages(ctx context.Context, n *File) {
	pages := n.pages.Swap(nil)
	n.stalePagePasses.Add(1)
	go func() {
		m.config.Kernel.InvalidatePages(n.inode.GetNumber(), 0, 0)
		m.drainWriteback(ctx, n.inode.GetNumber(), pages)
		n.stalePagePasses.Add(-1)
	}()
}

// NoteLostLock requires the inode's Mutex. It follows the end of the incarnation, and precedes the change of the inode's mode.
func (m *Manager) NoteLostLock(n *File) {
	if n.inode.GetMode() != metacache.Unlocked { // NoteVersions has ignored what was read after the lock was lost.
		n.mayBeStale.Store(true)
	}
	n.noteUnappliedZeroing(m.incarnation.ID)
}
