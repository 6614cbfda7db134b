package vfs

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
)

// An advisory lock can protect any file, and a read on another node recalls no buffered write. So a lock ends, or is
// downgraded, only after the publication of its holder's earlier writes to other files. An exit needs that too, because it closes
// the descriptors in ascending order. A flock or open file description lock belongs to every process that shares the description,
// and no request identifies those. Its end therefore publishes the writes of all processes on the node.

const unlockPublicationConcurrency = 64

// publishOtherFiles precedes the release or downgrade of held, and must not hold changingLocks. If a write of the holder is
// lost, it marks that file, and returns an error unless a Sync or Write has reported the loss.
func (h *Handle) publishOtherFiles(held meta.AdvisoryLocks) error {
	if len(held) == 0 {
		return nil
	}
	s, owners, isSharable := h.fs.session.Load(), map[uint64]bool{}, false
	for _, lockedRange := range held {
		owners[lockedRange.Owner], isSharable = true, isSharable || !lockedRange.IsProcessOwned
	}
	var publications errgroup.Group
	publications.SetLimit(unlockPublicationConcurrency)
	for other, owner := range s.writeOwners.listUnsettledHandles() {
		isHolder := owner == anyOwner || owners[owner] || (isSharable && other.options.PID == h.options.PID)
		if other.inode == h.inode || (!isHolder && !isSharable) {
			continue
		}
		publications.Go(func() error {
			err := s.publishForUnlock(other)
			if err == nil || !isHolder || other.reportsFailure.Load() {
				return nil
			}
			return fmt.Errorf("an unlock follows unpublished writes to inode %d: %w", other.inode.number, err)
		})
	}
	return publications.Wait()
}

// listUnsettledHandles returns the owner of each handle whose writes may be unpublished, unknown to a kernel, or lost.
func (w *writeOwners) listUnsettledHandles() map[*Handle]uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	unsettled := map[*Handle]uint64{}
	for h, owner := range w.byHandle {
		if h.inode.hasUnpublishedWrites() || h.inode.kernel.notifier.isDue() || h.getFailure() != nil {
			unsettled[h] = owner
		}
	}
	return unsettled
}

// publishForUnlock returns once all nodes have the writes of h, or the mark of their loss. It keeps the lock and the appender
// key, because more writes are likely. h may be closed concurrently.
func (s *session) publishForUnlock(h *Handle) error {
	n := s.fs.table.acquire(h.inode.number)
	defer s.fs.table.release(n)
	err := cmp.Or(s.publishAppends(s.Lifetime, n), s.syncBuffer(s.Lifetime, n, keepLock), s.notifySubscribers(s.Lifetime, n))
	s.storeOutcome(s.Lifetime, n)
	return cmp.Or(h.getFailure(), err)
}

// listHeldRanges returns the locks of the owner of request that overlap it.
func (o *openState) listHeldRanges(request meta.AdvisoryLock) (overlapping meta.AdvisoryLocks) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	owner := getLockOwner(request)
	for _, h := range o.lockingHandles[owner] {
		for _, held := range h.lockedRanges {
			if getLockOwner(held) == owner && held.Start <= request.End && request.Start <= held.End {
				overlapping = append(overlapping, held)
			}
		}
	}
	return overlapping
}

// listWeakenedRanges returns the locks that request downgrades, or that flock releases for its conversion.
func (o *openState) listWeakenedRanges(request meta.AdvisoryLock) meta.AdvisoryLocks {
	return slices.DeleteFunc(o.listHeldRanges(request), func(held meta.AdvisoryLock) bool {
		return held.IsExclusive == request.IsExclusive || (request.IsExclusive && !request.IsFlock)
	})
}
