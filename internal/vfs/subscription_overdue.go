package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// isSubscriptionPending reports whether n has a reader, but neither its subscription key nor its lock.
func (s *session) isSubscriptionPending(n *inode) bool {
	return s.needsSubscription(n) && n.getMode() == unlocked
}

// pollIfSubscriptionIsOverdue runs in each maintenance pass. A subscription is overdue if two passes in a row find its
// commit in progress. The node may still be able to read, and then stays valid and is never fenced.
func (s *session) pollIfSubscriptionIsOverdue(n *inode) {
	u := &n.kernel.subscription
	isCommitting := n.kernel.isSubscribing.Load() && s.isSubscriptionPending(n)
	if wasCommitting := u.wasCommitting.Swap(isCommitting); wasCommitting && isCommitting {
		s.runInBackground(n, &u.isPolling, func() { _ = s.recordLeaseAndRefresh(s.Lifetime, n) }) // The next pass retries.
	}
}

// recordLeaseAndRefresh is refreshKernelCopy, after a read lease on the current version of n if its subscription is
// pending. The store then reports this node to the next writer for readlease.HistoryDuration. This needs no commit, nor
// the mutex of an unlocked inode, which the subscription holds.
func (s *session) recordLeaseAndRefresh(ctx context.Context, n *inode) error {
	if s.isSubscriptionPending(n) {
		v, err := s.fs.readView(ctx, n, 0, 0)
		if err == nil && v.record.Name != "" {
			_, err = s.readEntry(ctx, meta.EntryKey(v.record.Parent, v.record.Name))
		}
		if err != nil && !isGone(err) {
			return err
		}
	}
	return s.refreshKernelCopy(ctx, n)
}
