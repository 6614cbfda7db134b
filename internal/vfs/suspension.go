package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

// A handover passes the open files to another FileSystem. The old one first gives up all that is valid only under its
// locks, in steps that CancelSuspension undoes: StopCaching, DropPages, PublishForHandover. Retire is final. adoption.go has the other side.

// ErrSuspended refuses a page fill during a handover. The caller must repeat it afterwards.
var ErrSuspended = errors.New("the file system is being handed over")

// StopCaching releases the locks that only serve as caches, and publishes the present buffers. Calls continue meanwhile.
func (fs *FileSystem) StopCaching() error {
	s := fs.session.Load()
	if err := s.ForbidSkip(); err != nil {
		return err
	}
	s.metadata.SetCaching(false)
	fs.flushAccessTimesAtStop(s.Lifetime)
	return s.runOnMatchingInodes(func(n *inode) bool { return n.GetMode() != metacache.Unlocked }, func(n *inode) error {
		if n.GetMode() == metacache.Exclusive {
			return s.data.Sync(s.Lifetime, &n.data, filedata.KeepLock)
		} else if n.kernel.HasPages() {
			return nil
		}
		return s.inodeLocks.Release(&n.lock)
	})
}

// mustRefusePageFill admits fills during an incomplete write, whose buffer can be a mapping.
func (fs *FileSystem) mustRefusePageFill() bool {
	return fs.refusesPageFills.Load() && !fs.HasIncompleteWrite()
}

// DropPages makes page fills fail with ErrSuspended, and has the kernel write back and drop all pages.
func (fs *FileSystem) DropPages() error {
	fs.refusesPageFills.Store(true)
	s := fs.session.Load()
	// A release also finds out whether the call of an incomplete write has ended.
	return s.runOnMatchingInodes(func(n *inode) bool { return n.kernel.HasPages() || n.split.IsPieceDue() }, func(n *inode) error { return s.inodeLocks.Release(&n.lock) })
}

// CancelSuspension undoes StopCaching and DropPages.
func (fs *FileSystem) CancelSuspension() {
	fs.refusesPageFills.Store(false)
	s := fs.session.Load()
	s.metadata.SetCaching(true)
	s.AllowSkip()
}

// HasIncompleteWrite reports whether a write call has further pieces to come.
func (fs *FileSystem) HasIncompleteWrite() bool {
	return slices.ContainsFunc(fs.table.listAll(), func(n *inode) bool { return n.split.IsPieceDue() })
}

// IsAwaitingPiece reports whether the next write to the file continues a call.
func (h *Handle) IsAwaitingPiece() bool { return h.inode.split.IsPieceDue() }

// PublishForHandover follows the last call of a program. It releases all locks, and leaves an entry for each unfinished handle.
func (fs *FileSystem) PublishForHandover() error {
	s := fs.session.Load()
	fs.flushAccessTimesAtStop(s.Lifetime)
	return cmp.Or(s.publishAll(s.Lifetime), s.runOnMatchingInodes(func(n *inode) bool { return describeUnsettled(s, n) != "" }, func(n *inode) error {
		err := s.storeCompleteness(s.Lifetime, n, filedata.KeepLock)
		s.appender.Unregister(s.Lifetime, &n.appends) // The entry has taken the place of the key that publishAll has found idle.
		return cmp.Or(err, s.inodeLocks.Release(&n.lock), s.subscriptions.NotifySubscribers(s.Lifetime, &n.subscription))
	}))
}

// describeUnsettled returns "" unless the end of s would lose something of n, or leave something for its successor to wait for.
func describeUnsettled(s *session, n *inode) string {
	switch {
	case n.data.HasUnpublishedWrites() || s.appender.IsRegistered(&n.appends):
		return "unpublished writes"
	case n.kernel.HasPages() || n.kernel.MayHaveStalePages():
		return "pages in the kernel"
	case n.GetMode() != metacache.Unlocked || n.lock.HasPageLock():
		return "a lock"
	case n.isCompletenessDue(s):
		return "an unstored mark or entry"
	case n.subscription.IsNotificationDue():
		return "subscribers that lack a change"
	}
	return ""
}

// CheckSuspended returns nil if Retire would lose nothing. No call may be running.
func (fs *FileSystem) CheckSuspended() error {
	s := fs.session.Load()
	if err := fs.CheckHealth(); err != nil {
		return err
	} else if fs.retained.HasEarlier(s.describeForRevocation()) {
		return errors.New("the node has not yet pinned its open files after a fence")
	}
	for _, n := range fs.table.listAll() {
		if reason := describeUnsettled(s, n); reason != "" {
			return fmt.Errorf("inode %d has %s", n.GetNumber(), reason)
		}
	}
	return nil
}

// Retire follows the export of all handles. It ends fs, whose incarnation stays a member until the call of leave. Its lease
// is renewed until then, or until StopRenewals.
func (fs *FileSystem) Retire(ctx context.Context) (leave func(context.Context) error, err error) {
	s := fs.session.Load()
	s.TryRecordLeave(ctx)
	fs.stop()
	<-fs.stopped
	renewal, stopRenewals := context.WithCancel(context.Background())
	fs.stopRenewals = stopRenewals
	err = s.Retire(renewal)
	for _, n := range fs.table.listAll() {
		if n.IsKernelCached() { // No name is left to withdraw.
			s.metadata.InvalidateDirectory(&n.Inode)
		}
	}
	go fs.releaseRetiredLocks(renewal, s.ID)
	return func(ctx context.Context) error {
		defer stopRenewals()
		for attempt := 0; ; attempt++ {
			if err := s.Close(ctx); err == nil || wait.Backoff(ctx, attempt) != nil {
				return err
			}
		}
	}, err
}

// StopRenewals follows Retire. The incarnation becomes a silent member, unless a successor runs KeepPredecessor.
func (fs *FileSystem) StopRenewals() { fs.stopRenewals() }

func (fs *FileSystem) releaseRetiredLocks(ctx context.Context, retired uint64) {
	for attempt := 0; lock.ReleaseRetired(ctx, fs.client, retired) != nil && wait.Backoff(ctx, attempt) == nil; attempt++ {
	}
}

// Export returns the argument for ImportHandle. It follows CheckSuspended.
func (h *Handle) Export() HandleState {
	n := h.inode
	state := HandleState{
		Inode: n.GetNumber(), Options: h.options, Writer: n.completeness.Export(&h.writer), Record: metacache.ExportRecord(n.GetRecord()),
		ReportedSize:   h.reportedEnd.GetSize(),
		HasChangedFile: h.hasChangedFile.Load(), HasReadUnfinishedFile: h.hasReadUnfinishedFile.Load(), ReportsFailure: h.reportsFailure.Load(),
		IsSubscribed: h.IsSubscribed(), IsLinkable: n.open.isLinkable.Load(), IsKernelStale: n.kernel.MayLackChange(),
		WriterProcesses: h.fs.session.Load().writeOwners.ListWriters(h),
	}
	if failure := h.getFailure(); failure != nil {
		state.Failure = failure.Error()
		errors.As(failure, &state.FailureErrno)
	}
	state.Program, state.Locks = metacache.ExportRecord(n.open.executions.GetProgram()), n.open.locks.ListRanges(&h.locks)
	return state
}
