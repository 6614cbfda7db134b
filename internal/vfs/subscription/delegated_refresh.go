package subscription

import "time"

// A delegated save of this node proves that lock.MinDelegateCount other nodes had unsaved appends. The last of the overlapping saves will
// notify this node, and until then its kernel may lack any saved append. So a refresh for the position after an append gains nothing before
// that notification. The proof ends with the start of any refresh, with the subscription key, and after delegatesLifetime, because the
// delegates can die. The next maintenance pass then refreshes the kernel.

// delegatedRefresh is guarded by subscription.mutex.
type delegatedRefresh struct {
	// generation advances with each event that ends a proof.
	generation uint64
	// expiresAt is a boot time, or 0 without a proof.
	expiresAt time.Duration
}

func (d *delegatedRefresh) invalidate() { *d = delegatedRefresh{generation: d.generation + 1} }

// prepareDelegatedRefresh precedes a request that can find the delegates. Its result is for confirmDelegatedRefresh.
func (m *Manager) prepareDelegatedRefresh(n *File) delegatedRefresh {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return delegatedRefresh{u.delegatedRefresh.generation, m.incarnation.Now() + delegatesLifetime}
}

// confirmDelegatedRefresh follows a request that has found the delegates.
func (m *Manager) confirmDelegatedRefresh(n *File, prepared delegatedRefresh) {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.manager == m && u.isKeyAppendOnly && prepared.generation == u.delegatedRefresh.generation {
		u.delegatedRefresh.expiresAt = max(u.delegatedRefresh.expiresAt, prepared.expiresAt)
	}
}

// NoteRefresh precedes each refresh of the kernel's copy, which can be the one that the delegates owe.
func (n *File) NoteRefresh() {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.delegatedRefresh.invalidate()
}

// IsRefreshDelegated reports whether no handle reads the file, and a refresh will start before the position after an append must be exact.
func (n *File) IsRefreshDelegated() bool {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.delegatedRefresh.expiresAt == 0 || u.readableCount > 0 {
		return false
	}
	incarnation := u.manager.incarnation
	return incarnation.Now() < u.delegatedRefresh.expiresAt && incarnation.Lifetime.Err() == nil
}
