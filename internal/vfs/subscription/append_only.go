package subscription

import (
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// A node that only appends to a file needs its size only for the position after an append. That cannot be exact while another node has an
// unsaved append. So on a busy log only the last of the overlapping saves notifies such nodes; see lock.MinDelegateCount. Otherwise each
// save on N nodes would take N notifications. A delegate can die, so these nodes also refresh a shared log in each maintenance pass.

func (u *subscription) isOpenOnlyForAppends() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.readableCount == 0
}

// tryPlanAppendOnlyKey requires the inode's mutex. It reports whether the next key is append-only.
func (u *subscription) tryPlanAppendOnlyKey() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.readableCount == 0 {
		u.plannedKeyCount++
	}
	return u.readableCount == 0
}

// mayHaveAppendOnlyKey requires mutex. A delegated round skips the node of such a key even if that has held a read lease, or each
// appender's first save would notify all others. So no subscription may then be deferred under a lease.
func (u *subscription) mayHaveAppendOnlyKey() bool { return u.deletedKeyCount != u.plannedKeyCount }

// deleteKeyLater requires the subscription's mutex. The inode stays in the table while the store may have an append-only key.
func (m *Manager) deleteKeyLater(n *File) {
	u, key := &n.subscription, lock.GetSubscriptionKey(n.inode.GetNumber(), m.incarnation.ID)
	if !u.mayHaveAppendOnlyKey() {
		m.config.Transactions.DeferDeletion(key, u.revision)
		return
	}
	var operation kv.Operation
	u.revision.RequireUnchanged(&operation, key)
	operation.Delete(key)
	keyCount := u.notedKeyCount
	m.config.Table.Retain(n.inode)
	var complete func(int64, error)
	complete = func(_ int64, err error) {
		if errors.Is(err, kv.ErrStoreFull) {
			time.AfterFunc(kv.StoreFullRetryDelay, func() { m.incarnation.Committer.Defer(&operation, complete) })
		} else {
			go m.noteKeyDeletion(n, keyCount)
		}
	}
	m.incarnation.Committer.Defer(&operation, complete)
}

// noteKeyDeletion also follows a conflict, which means that a later key has replaced the one of keyCount.
func (m *Manager) noteKeyDeletion(n *File, keyCount uint32) {
	defer m.config.Table.Release(n.inode)
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if keyCount == u.plannedKeyCount {
		u.deletedKeyCount = keyCount
	}
}

// hasKey requires mutex. An append-only key does not serve a readable handle.
func (u *subscription) hasKey(m *Manager) bool {
	return u.manager == m && (!u.isKeyAppendOnly || u.readableCount == 0)
}

// mayHaveBeenSkipped reports whether a round can have delegated the notification of this node.
func (n *File) mayHaveBeenSkipped() bool {
	record, u := n.inode.GetRecord(), &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.isKeyAppendOnly && record != nil && record.SharedAppend
}

// AnnounceAppend reports whether the next append needs a meta.ClassUnsavedAppend key, because enough nodes may append for a delegation.
func (m *Manager) AnnounceAppend(inode *metacache.Inode) bool {
	n := m.files.GetSubscription(inode)
	known := n.notifier.knownSubscribers.Load()
	isBusy := known == nil || len(known.Appenders) >= lock.MinDelegateCount
	if isBusy {
		n.notifier.isDelegate.Store(true)
	}
	return isBusy
}

// delegatesLifetime is far below the time from a node's failure to its revocation, so no revoked node's key passes for a delegate.
const delegatesLifetime = 250 * time.Millisecond

// commitDelegated commits a shared append on the condition that its round would be delegated, which saves that round's read. It
// returns kv.ErrConflict if that is unlikely or false.
func (m *Manager) commitDelegated(operation *kv.Operation, change txn.Change) (txn.Revision, error) {
	n := m.files.GetSubscription(change.Inode)
	o := &n.notifier
	if !change.IsSharedAppend || o.isDue() || m.incarnation.Now() > time.Duration(o.knownAt.Load())+delegatesLifetime || !n.subscription.isOpenOnlyForAppends() {
		return txn.Revision{}, kv.ErrConflict
	}
	conditionCount := operation.CountConditions()
	defer operation.TruncateConditions(conditionCount)
	if !m.config.Locks.TryRequireDelegates(operation, n.inode.GetNumber(), o.getKnownSubscribers()) {
		return txn.Revision{}, kv.ErrConflict
	}
	prepared := m.prepareDelegatedRefresh(n)
	revision, err := m.config.Transactions.Commit(operation)
	if err == nil {
		m.confirmDelegatedRefresh(n, prepared)
		o.noteChange(change, revision, false, operation.GetFormerHolders())
	}
	return revision, err
}

// IsOpenOnlyForAppends reports whether no handle reads the file.
func (n *File) IsOpenOnlyForAppends() bool { return n.subscription.isOpenOnlyForAppends() }

// WasLastRoundDelegated reports whether another node will refresh this kernel for the appends of the last round, and no handle reads the file.
func (n *File) WasLastRoundDelegated() bool {
	return n.notifier.getKnownSubscribers().IsDelegated && n.subscription.isOpenOnlyForAppends()
}

// minSpareDelegateCount makes it unlikely that fewer than lock.MinDelegateCount remain if each append is unsaved for half as long.
const minSpareDelegateCount = 8

// HasSpareDelegates reports whether the last round has found many more delegates than it needs.
func (n *File) HasSpareDelegates() bool {
	return n.notifier.getKnownSubscribers().DelegateCount >= minSpareDelegateCount
}
