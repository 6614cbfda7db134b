package subscription

import (
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// A node that only appends to a file needs its size only for the position after an append. That cannot be exact while another node has an
// unsaved append. So on a busy log only the last of the overlapping saves notifies such nodes; see lock.MinDelegateCount. Otherwise each
// save on N nodes would take N notifications. A delegate can die, so these nodes also refresh a shared log in each maintenance pass.

func (u *subscription) isOpenOnlyForAppends() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.readableCount == 0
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

// AnnounceAppend reports whether the next append needs a meta.ClassUnsavedAppend key, because enough nodes append for a delegation.
func (m *Manager) AnnounceAppend(inode *metacache.Inode) bool {
	n := m.files.GetSubscription(inode)
	isBusy := len(n.notifier.getKnownSubscribers().Appenders) >= lock.MinDelegateCount
	if isBusy {
		n.notifier.isDelegate.Store(true)
	}
	return isBusy
}

// WasLastRoundDelegated reports whether another node will refresh this kernel for the appends of the last round, and no handle reads the file.
func (n *File) WasLastRoundDelegated() bool {
	return n.notifier.getKnownSubscribers().IsDelegated && n.subscription.isOpenOnlyForAppends()
}
