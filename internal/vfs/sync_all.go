package vfs

import (
	"cmp"
	"context"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// SyncAll implements syncfs(2): it saves the writes that have returned on this node, and makes them visible on all nodes. It finishes
// no handle, because any program can call it at any time.
func (fs *FileSystem) SyncAll(ctx context.Context) error {
	s, lossCount := fs.session.Load(), fs.CountLostBuffers()
	if err := s.runOnMatchingInodes(func(n *inode) bool { return n.kernel.MayHaveDirtyPages() }, func(n *inode) error {
		return s.kernel.WaitForStartedWriteback(ctx, &n.kernel)
	}); err != nil {
		return err
	}
	hasUnsavedWrites := func(n *inode) bool {
		record := n.GetRecord()
		return n.data.HasUnpublishedWrites() || n.subscription.IsNotificationDue() || (record != nil && n.open.countWriters() > 0 && completeness.HasUnsavedBytes(record))
	}
	err := s.runOnMatchingInodes(hasUnsavedWrites, func(listed *inode) error {
		n := fs.table.acquire(listed.GetNumber())
		defer fs.table.release(n)
		n.completeness.NoteSave()
		if err := n.data.WaitForPublication(ctx, func() error { return s.data.SyncInBackground(ctx, &n.data, filedata.KeepLock) }); err != nil {
			return err
		}
		return cmp.Or(s.storeCompleteness(ctx, n, filedata.KeepLock), s.subscriptions.NotifySubscribers(ctx, &n.subscription))
	})
	if err == nil && fs.CountLostBuffers() != lossCount { // Another call's publication has failed.
		return txn.ErrLostWrites
	}
	return err
}
