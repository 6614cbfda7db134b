package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/namespace"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// fileHooks implements the interface Files of each subpackage.
type fileHooks struct{ session *session }

func (f fileHooks) PublishBeforeEdit(ctx context.Context, n *metacache.Inode, isVictim bool) error {
	return f.session.data.PublishBeforeEdit(ctx, &getInode(n).data, isVictim)
}

func (f fileHooks) StartEdit(cached *metacache.Inode, next *meta.Inode) completeness.Receipt {
	n := getInode(cached)
	return f.session.data.UpdateCompleteness(&n.data, next, n.data.GetBuffer() != nil)
}

func (fileHooks) DescribeChange(n *metacache.Inode, next *meta.Inode, promisesVisibility bool) txn.Change {
	return getInode(n).subscription.DescribeChange(next, promisesVisibility)
}

func (f fileHooks) CommitChanges(operation *kv.Operation, changes ...txn.Change) (txn.Revision, error) {
	return f.session.subscriptions.CommitChanges(operation, changes...)
}

func (fileHooks) NoteVersion(change txn.Change, record *meta.Inode) {
	if change.AffectsKernels || record.Revision == 0 {
		getInode(change.Inode).subscription.MarkNotified(record)
	}
}

func (f fileHooks) FinishEdit(cached *metacache.Inode, record *meta.Inode, receipt completeness.Receipt, isVictim bool) {
	n := getInode(cached)
	if isVictim && n.data.GetBuffer() != nil {
		n.data.RebaseBuffer(record)
	}
	n.completeness.Confirm(receipt)
	n.completeness.FinishCommit(record, f.session.ID)
}

func (f fileHooks) CommitPublication(operation *kv.Operation, change txn.Change, next *meta.Inode) (_ txn.Revision, err error) {
	s, n := f.session, getInode(change.Inode)
	n.completeness.StartCommit(next, s.ID)
	defer func() {
		if err == nil {
			n.completeness.FinishCommit(next, s.ID)
		}
	}()
	return f.session.subscriptions.CommitPublication(operation, change, next)
}

func (f fileHooks) EndSharedAppend(ctx context.Context, n *metacache.Inode, releaseTickets func()) error {
	return f.session.appendLog.EndSharedAppend(ctx, n, releaseTickets)
}

func (f fileHooks) StartPublication(t *txn.Transaction) namespace.Publication {
	return &publication{Transaction: t, session: f.session}
}

func (f fileHooks) CheckFile(ctx context.Context, number uint64, waitsForKernels bool) error {
	return f.session.checkFileInTree(ctx, number, waitsForKernels)
}

func (f fileHooks) NewNotificationFilter() namespace.NotificationFilter {
	return &subscribedFiles{session: f.session}
}

func (fileHooks) GetSubscription(n *metacache.Inode) *subscription.File {
	if n == nil {
		return nil
	}
	return &getInode(n).subscription
}

func (f fileHooks) RefreshKernelCopy(ctx context.Context, n *metacache.Inode) error {
	return f.session.kernel.Refresh(ctx, &getInode(n).kernel)
}

func (fileHooks) MayBeStale(n *metacache.Inode) bool { return getInode(n).kernel.MayBeStale() }

func (fileHooks) MarkStale(n *metacache.Inode) { getInode(n).kernel.MarkStale() }

func (f fileHooks) GetAttributesForRefresh(ctx context.Context, n *metacache.Inode) (Attributes, error) {
	return f.session.appender.GetAttributesForRefresh(ctx, &getInode(n).appends)
}

func (f fileHooks) GetAttributesAfterChange(n *metacache.Inode) (Attributes, error) {
	return f.session.getAttributesAfterChange(getInode(n))
}

func (f fileHooks) LockExclusive(ctx context.Context, n *metacache.Inode, mayShare bool) error {
	return f.session.inodeLocks.LockExclusive(ctx, &getInode(n).lock, mayShare)
}

func (f fileHooks) LockAfterEarlierAppends(ctx context.Context, cached *metacache.Inode, end uint64) error {
	n := getInode(cached)
	return f.session.inodeLocks.LockAfterEarlierAppends(ctx, &n.lock, end, func() uint64 { return n.data.GetWorkingRecord().Size })
}

func (f fileHooks) LockForPageFill(ctx context.Context, n *metacache.Inode) error {
	if f.session.fs.mustRefusePageFill() {
		return ErrSuspended
	}
	return f.session.inodeLocks.LockForPageFill(ctx, &getInode(n).lock)
}

func (f fileHooks) ReportDiscardedPages(n *metacache.Inode) {
	f.session.reportDiscardedPages(getInode(n))
}

func (f fileHooks) MayRetain(n *metacache.Inode, err error) bool {
	return getInode(n).data.MayRetain(err)
}

// ReportLostWrites also fails the next SyncAll. So does a failed writeback, but not a fence beside pages that may be clean.
func (f fileHooks) ReportLostWrites(n *metacache.Inode, cause error) {
	f.session.fs.hasUnreportedLoss.Store(true)
	f.session.reportLostWrites(getInode(n), cause)
}

func (f fileHooks) StoreLoss(ctx context.Context, n *metacache.Inode) {
	getInode(n).storeLoss(ctx, f.session)
}

func (f fileHooks) GetAttributesWithoutAppends(ctx context.Context, n *metacache.Inode) (Attributes, error) {
	return f.session.getAttributesWithoutAppends(ctx, getInode(n))
}

func (f fileHooks) FreeExcessExtentBlocks(ctx context.Context, n *metacache.Inode) error {
	return f.session.data.FreeExcessExtentBlocks(ctx, &getInode(n).data)
}

func (f fileHooks) CommitWriterHasPages(n *metacache.Inode) error {
	return f.session.commitWriterHasPages(getInode(n))
}

func (f fileHooks) PublishAndRelease(n *metacache.Inode, operation *kv.Operation) error {
	return f.session.data.Publish(&getInode(n).data, filedata.DropLock, operation)
}

func (f fileHooks) WaitForCriticalSection(n *metacache.Inode) {
	f.session.waitForCriticalSection(getInode(n))
}

func (f fileHooks) LockInodeForRelease(n *metacache.Inode) error {
	return f.session.splitWrites.LockInodeForRelease(&getInode(n).split)
}

func (f fileHooks) StartFillWait() (finish func()) {
	return f.session.fs.fills.StartWait()
}

func (f fileHooks) WaitForCreation(n *metacache.Inode) error {
	return getInode(n).creation.Load().WaitForError(f.session.ID)
}

func (f fileHooks) PublishInodes(ctx context.Context, numbers []uint64) {
	f.session.publishInodes(ctx, numbers)
}

func (fileHooks) ReportFailedPublication(n *metacache.Inode, cause error) {
	reportFailedPublication(getInode(n), cause)
}
