package vfs

import (
	"cmp"
	"context"
	"sync"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// SyncAll implements syncfs(2): it saves the writes that have returned on this node, and makes them visible on all nodes. It finishes
// no handle, because any program can call it at any time. As on a local file system, it also fails once after any loss, of which
// nothing else may tell the writer: no call follows the stores to a mapping that has outlasted its descriptor.
func (fs *FileSystem) SyncAll(ctx context.Context) error {
	return fs.SyncAllIfRequested(ctx, func() bool { return true })
}

// SyncAllIfRequested is SyncAll for an event that can also be the kernel's periodic writeback. It always publishes. Unless isRequested,
// which it calls at most once, the unsaved bytes of unfinished outputs stay unreadable after a crash.
func (fs *FileSystem) SyncAllIfRequested(ctx context.Context, isRequested func() bool) error {
	lossCount := fs.CountLostBuffers()
	err := fs.session.Load().saveAllWrites(ctx, sync.OnceValue(isRequested))
	if fs.hasUnreportedLoss.Swap(false) || fs.CountLostBuffers() != lossCount {
		return cmp.Or(err, txn.ErrLostWrites)
	}
	return err
}

// HasUnreportedLoss reports whether the next SyncAll fails because of lost writes.
func (fs *FileSystem) HasUnreportedLoss() bool { return fs.hasUnreportedLoss.Load() }

// ImportUnreportedLoss follows a predecessor's HasUnreportedLoss that has reported true.
func (fs *FileSystem) ImportUnreportedLoss() { fs.hasUnreportedLoss.Store(true) }

func (s *session) saveAllWrites(ctx context.Context, isRequested func() bool) error {
	fs := s.fs
	if err := s.runOnMatchingInodes(func(n *inode) bool { return n.kernel.MayHaveDirtyPages() }, func(n *inode) error {
		return s.kernel.WaitForStartedWriteback(ctx, &n.kernel)
	}); err != nil {
		return err
	}
	hasUnsavedWrites := func(n *inode) bool {
		record := n.GetRecord()
		return n.data.HasUnpublishedWrites() || n.subscription.IsNotificationDue() || (record != nil && n.open.countWriters() > 0 && completeness.HasUnsavedBytes(record))
	}
	return s.runOnMatchingInodes(hasUnsavedWrites, func(listed *inode) error {
		n := fs.table.acquire(listed.GetNumber())
		defer fs.table.release(n)
		if record := n.GetRecord(); (record != nil && !completeness.MayLimitReads(record)) || isRequested() {
			n.completeness.NoteSave()
		}
		if err := n.data.WaitForPublication(ctx, func() error { return s.data.SyncInBackground(ctx, &n.data, filedata.KeepLock) }); err != nil {
			return err
		}
		return cmp.Or(s.storeCompleteness(ctx, n, filedata.KeepLock), s.subscriptions.NotifySubscribers(ctx, &n.subscription))
	})
}
