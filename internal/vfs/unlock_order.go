package vfs

import (
	"cmp"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
)

// An advisory lock can protect any file, and a read on another node recalls no buffered write. So a lock ends, or is
// downgraded, only after the publication of its holder's earlier writes to other files. An exit needs that too, because it closes
// the descriptors in ascending order. A flock or open file description lock belongs to every process that shares the description,
// and no request identifies those. Its end therefore publishes the writes of all processes on the node.

const unlockPublicationConcurrency = 64

// publishOtherFiles precedes the release or downgrade of held, and precedes StartChange. If a write of the holder is
// lost, it marks that file, and with mayFail returns an error, unless a Flush, Sync, Write or earlier unlock has reported the loss.
func (h *Handle) publishOtherFiles(held meta.AdvisoryLocks, mayFail bool) error {
	if len(held) == 0 {
		return nil
	}
	s, owners, isSharable := h.fs.session.Load(), map[uint64]bool{}, false
	for _, lockedRange := range held {
		owners[lockedRange.Owner], isSharable = true, isSharable || !lockedRange.IsProcessOwned
	}
	var publications errgroup.Group
	publications.SetLimit(unlockPublicationConcurrency)
	for _, owned := range s.writeOwners.ListHandles() {
		other := owned.Handle
		if other.inode == h.inode || (!isSharable && !owned.MayBelongTo(owners)) || !other.needsPublication() {
			continue
		}
		publications.Go(func() error {
			err := s.publishForUnlock(other)
			if err == nil || !mayFail || other.reportsFailure.Load() || !s.writeOwners.TakeUnlockFailure(other, held, h.options.PID) {
				return nil
			}
			return fmt.Errorf("an unlock follows unpublished writes to inode %d: %w", other.inode.GetNumber(), err)
		})
	}
	return publications.Wait()
}

// needsPublication reports whether the writes of h may be unpublished, unknown to a kernel, or lost.
func (h *Handle) needsPublication() bool {
	return h.inode.data.HasUnpublishedWrites() || h.inode.subscription.IsNotificationDue() || h.getFailure() != nil
}

// publishForUnlock returns once all nodes have the writes of h, or the mark of their loss. It keeps the lock and the appender
// key, because more writes are likely. h may be closed concurrently.
func (s *session) publishForUnlock(h *Handle) error {
	n := s.fs.table.acquire(h.inode.GetNumber())
	defer s.fs.table.release(n)
	err := n.data.WaitForPublication(s.Lifetime, func() error {
		return cmp.Or(s.appender.Publish(s.Lifetime, &n.appends), s.splitWrites.SyncBetweenCalls(&n.split, h.options.PID))
	})
	err = cmp.Or(n.data.GetUnlockError(err), s.subscriptions.NotifySubscribers(s.Lifetime, &n.subscription))
	n.storeLoss(s.Lifetime, s)
	return cmp.Or(h.getFailure(), err)
}
