package inodelock

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// ServeRecall releases the lock in the background, and acknowledges recall.
func (m *Manager) ServeRecall(n *File, recall kv.Pair) {
	number := n.inode.GetNumber()
	if n.latestRecall.Store(&recall); !n.inode.AddRecall() {
		return
	}
	m.config.Table.Retain(n.inode)
	go func() {
		defer m.config.Table.Release(n.inode)
		// A recall that is reported during a release may be a new one.
		for pending := int32(1); pending > 0; pending = n.inode.FinishRecalls(pending) {
			hook.Pause(hook.BeforeRecall)
			metrics.Recalls.Inc()
			m.config.Cache.NoteRecall(n.inode)
			recall := *n.latestRecall.Load()
			var acknowledgement kv.Operation
			acknowledgement.Delete(recall.Key)
			lock.PlanWakeUp(&acknowledgement, number, lock.GetRecallSender(recall))
			if m.downgradeOrRelease(n, recall, &acknowledgement) == nil { // A failure leaves the recall key, which is reported again.
				m.config.Cache.DelayLocking(n.inode)
				go m.config.Locks.WakeSuccessors(number, lock.GetRecallSender(recall))
			}
		}
	}()
}

// downgradeOrRelease also releases the lock if a full store refuses the downgrade.
func (m *Manager) downgradeOrRelease(n *File, recall kv.Pair, acknowledgement *kv.Operation) error {
	if lock.AllowsDowngrade(recall) {
		if err := m.downgrade(n, recall, acknowledgement.Clone()); err == nil || errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	m.config.Kernel.WaitForPageUse(n.kernel)
	m.files.WaitForCriticalSection(n.inode)
	m.config.Cache.DelayLocking(n.inode)
	return m.releaseWith(n, acknowledgement)
}

// Release drops what the kernel and this node cache, publishes, and releases the lock.
func (m *Manager) Release(n *File) error { return m.releaseWith(n, nil) }

// releaseWith commits acknowledgement, which may be nil, even if there is no lock to release.
func (m *Manager) releaseWith(n *File, acknowledgement *kv.Operation) error {
	if err := m.config.Cache.StartRelease(n.inode); err != nil {
		return err
	}
	defer n.inode.FinishRelease()
	m.config.Subscriptions.SubscribeCoveredReaders(n.subscription)
	if err := m.config.Kernel.LockInodeAfterAllocation(n.kernel, func() error { return m.files.LockInodeForRelease(n.inode) }); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	var operation kv.Operation
	if acknowledgement != nil {
		operation = *acknowledgement
	}
	switch n.inode.GetMode() {
	case metacache.Exclusive:
		if err := m.files.PublishAndRelease(n.inode, operation.Clone()); err == nil {
			return nil
		} else if retention.GetCause(err) != retention.None { // The deadline of a recall ends the retries.
			return err
		} else if n.inode.GetMode() == metacache.Exclusive {
			return m.files.PublishAndRelease(n.inode, &operation) // The writes are lost, but the lock must still pass on.
		} else if acknowledgement == nil {
			return nil
		}
	case metacache.Shared:
		operation.Delete(lock.GetSharedKey(n.inode.GetNumber(), m.incarnation.ID))
	case metacache.Unlocked:
		if n.HasPageLock() {
			operation.Delete(lock.GetSharedKey(n.inode.GetNumber(), m.incarnation.ID))
		} else if acknowledgement == nil {
			return nil
		}
	}
	_, err := m.config.Subscriptions.CommitChanges(&operation, txn.Change{Inode: n.inode, EndsUnlocked: n.inode.GetMode() == metacache.Shared})
	if err == nil {
		m.config.Cache.SetMode(n.inode, metacache.Unlocked)
	}
	return err
}

// DropSkippedLock requires the inode's mutex, and needs no validity. It releases a lock that is not exclusive and has no pages, whose key
// another node may have deleted.
func (m *Manager) DropSkippedLock(n *File) error {
	isShared := n.inode.GetMode() == metacache.Shared
	if !isShared && !n.HasPageLock() {
		return nil
	}
	var operation kv.Operation
	operation.Delete(lock.GetSharedKey(n.inode.GetNumber(), m.incarnation.ID))
	_, err := m.config.Subscriptions.CommitChanges(&operation, txn.Change{Inode: n.inode, EndsUnlocked: isShared})
	if err == nil {
		m.config.Cache.SetMode(n.inode, metacache.Unlocked)
	}
	return err
}

// ReleaseIfMapped writes back this node's dirty pages, and drops them, which alone proves that none is dirty.
func (m *Manager) ReleaseIfMapped(n *File) error {
	if !n.kernel.HasPages() || n.inode.GetMode() != metacache.Exclusive {
		return nil
	}
	return m.Release(n)
}

// RecallMappedWriter returns once the exclusive lock that writer had before the call has ended.
func (m *Manager) RecallMappedWriter(ctx context.Context, n *File, writer uint64) error {
	ticket, err := m.config.Locks.WaitForTicket(ctx, n.inode.GetNumber(), lock.TicketRequest{IsObsolete: func(latest *meta.Inode) bool {
		return latest == nil || latest.GetMappedWriter() != writer
	}})
	if err == nil {
		ticket.Release()
	} else if !errors.Is(err, kv.ErrConflict) {
		return err
	}
	return nil
}
