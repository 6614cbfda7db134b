package subscription

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// subscription makes other nodes notify this one of changes to a file that it has open for reading, because
// the kernel answers some calls on a descriptor from its own copy of the attributes. notification.go has both ends.
//
// It is a key, which is written only when a writer would not otherwise learn of this node: with the release of the inode's
// lock, before that of a children lock, soon after a read lease, or else during the open. So a short open writes none.
type subscription struct {
	// mutex is taken after the inode's mutex.
	mutex sync.Mutex
	// readerCount includes the handles that only append, and readableCount does not.
	readerCount, readableCount int
	// opener is the thread that last opened the file for reading.
	opener uint32
	// manager wrote the key at revision. It is nil if there is no key.
	manager         *Manager
	revision        txn.Revision
	isKeyAppendOnly bool
	// The store can have an append-only key from the start of its commit until the end of its deletion. plannedKeyCount counts those
	// commits, notedKeyCount is its value at the last noteSubscription, and deletedKeyCount is that of the last deleted key.
	plannedKeyCount, notedKeyCount, deletedKeyCount uint32
	// The key is due when timer fires, or when childrenLock is released. Both can be nil.
	timer        atomic.Pointer[subscriptionTimer]
	childrenLock *File
	// hold keeps the store's record of the read lease under which the key is deferred. horizon is nil without one.
	hold    alloc.Hold
	horizon *alloc.Horizon
	// hasEndedEpoch means that endSubscriptionEpoch has succeeded under hold.
	hasEndedEpoch    bool
	reuse            subscriptionReuse
	delegatedRefresh delegatedRefresh
}

// getState reports whether the file has a readable handle, and whether s has written its key.
func (u *subscription) getState(m *Manager) (hasReader, hasKey bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.readerCount > 0, u.hasKey(m)
}

func (m *Manager) needsSubscription(n *File) bool {
	hasReader, hasKey := n.subscription.getState(m)
	return hasReader && !hasKey
}

// releaseIfClosed requires mutex.
func (u *subscription) releaseIfClosed(n *File) {
	if u.readerCount > 0 {
		return
	}
	if u.cancelDeferral(n); u.manager != nil {
		u.manager.deleteKeyLater(n)
		u.manager, u.revision, u.isKeyAppendOnly = nil, txn.Revision{}, false
		u.delegatedRefresh.invalidate()
	}
}

// cancelDeferral requires mutex.
func (u *subscription) cancelDeferral(n *File) {
	if timer := u.timer.Swap(nil); timer != nil {
		timer.removeReader(n)
	}
	if u.childrenLock != nil {
		u.childrenLock.coveredReaders.remove(n)
	}
	u.childrenLock = nil
	u.releaseLease()
}

// holdLease requires mutex. It reports whether the store keeps reporting a lease that s has read at revision, or an
// earlier one on the file, until releaseLease.
func (u *subscription) holdLease(m *Manager, revision int64) bool {
	if u.horizon != m.config.Horizon {
		if hold := m.config.Horizon.AcquireAt(revision); hold != 0 && m.incarnation.Lifetime.Err() == nil {
			u.hold, u.horizon = hold, m.config.Horizon
		}
	}
	return u.horizon == m.config.Horizon
}

// releaseLease requires mutex.
func (u *subscription) releaseLease() {
	if u.horizon != nil {
		u.horizon.Release(u.hold)
		u.horizon, u.hasEndedEpoch = nil, false
	}
}

// SubscribeForOpen follows AddReader. It defers the subscription if a read lease or children lock allows that.
func (m *Manager) SubscribeForOpen(ctx context.Context, n *File) error {
	if !m.needsSubscription(n) || m.deferSubscription(n, m.config.Cache.GetLeasedEntry(n.inode)) {
		return nil
	}
	if v := m.config.Cache.GetCoveredView(ctx, n.inode); v != nil {
		// A release that began before the addition may have missed it.
		if n.subscribeWithRelease(m.files.GetSubscription(v.Lease.GetLock())); m.config.Cache.GetCoveredView(ctx, n.inode) != nil {
			return nil
		}
	}
	if leased := n.inode.GetLastLease(); leased != nil && n.inode.GetMode() == metacache.Unlocked && m.config.Cache.IsRenewable(leased) {
		if renewed, err := m.config.Cache.RenewLease(ctx, n.inode, leased); err != nil || m.deferSubscription(n, renewed) {
			return err
		}
	}
	return m.subscribeAndRefresh(ctx, n)
}

// SubscribeInBackground also runs in each maintenance pass, which covers a fence and a full store.
func (m *Manager) SubscribeInBackground(n *File) {
	hasReader, hasKey := n.subscription.getState(m)
	if n.mayHaveBeenSkipped() {
		m.files.MarkStale(n.inode)
	}
	isKeyDue := !hasKey && n.inode.GetMode() == metacache.Unlocked && n.subscription.timer.Load() != &m.leasedReaders
	if hasReader && isKeyDue {
		m.config.Cache.RunInQueue(m.config.Keys, n.inode, &n.isSubscribing, func() {
			if m.subscribe(m.incarnation.Lifetime, n) == nil {
				m.queueRefreshIfStale(n)
			}
		})
	} else if hasReader {
		m.queueRefreshIfStale(n)
	}
}

func (m *Manager) queueRefreshIfStale(n *File) {
	if m.files.MayBeStale(n.inode) && !n.IsRefreshDelegated() {
		m.config.Cache.RunInQueue(m.config.Refreshes, n.inode, &n.isRefreshQueued, func() {
			if n.HasReader() {
				_ = m.subscribeAndRefresh(m.incarnation.Lifetime, n) // After a failure, the next maintenance pass tries again.
			}
		})
	}
}

// inodeSet is safe for concurrent use. Its mutex is taken last.
type inodeSet struct {
	mutex   sync.Mutex
	members map[*File]struct{}
}

func (i *inodeSet) add(n *File) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.members == nil {
		i.members = map[*File]struct{}{}
	}
	i.members[n] = struct{}{}
}

func (i *inodeSet) remove(n *File) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	delete(i.members, n)
}

func (i *inodeSet) list() []*File {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Collect(maps.Keys(i.members))
}

// subscribeWithRelease defers the subscription of n to the release of a children lock.
func (n *File) subscribeWithRelease(childrenLock *File) {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.childrenLock = childrenLock
	childrenLock.coveredReaders.add(n)
}

// SubscribeCoveredReaders precedes the release of a lock.
func (m *Manager) SubscribeCoveredReaders(childrenLock *File) {
	var group sync.WaitGroup
	for _, n := range childrenLock.coveredReaders.list() {
		group.Go(func() { _ = m.subscribe(m.incarnation.Lifetime, n) }) // It fails only with the incarnation.
	}
	group.Wait()
}

func (m *Manager) subscribeAndRefresh(ctx context.Context, n *File) error {
	if err := m.subscribe(ctx, n); err != nil || !m.files.MayBeStale(n.inode) {
		return err
	}
	return m.files.RefreshKernelCopy(ctx, n.inode)
}

// subscribe writes the key if the file needs one. A full store is no error, because writers then notify all members.
func (m *Manager) subscribe(ctx context.Context, n *File) error {
	if err := m.config.Cache.LockInode(ctx, n.inode); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	record := n.inode.GetRecord()
	if n.inode.GetMode() != metacache.Unlocked || record == nil || !m.needsSubscription(n) {
		return nil
	}
	var operation, unconditional kv.Operation
	meta.RequireUnchanged(&operation, record)
	err := kv.ErrConflict
	if !record.SharedAppend { // An append does not change the record.
		_, err = m.commitAndSubscribe(&operation, n)
	}
	if errors.Is(err, kv.ErrConflict) {
		_, err = m.commitAndSubscribe(&unconditional, n)
		m.files.MarkStale(n.inode)
	}
	if errors.Is(err, kv.ErrStoreFull) {
		return m.subscribeWithoutKey(ctx, n)
	}
	return err
}

// subscribeWithoutKey requires the inode's mutex. It has every member notified until the key is written or the file is closed.
func (m *Manager) subscribeWithoutKey(ctx context.Context, n *File) error {
	u := &n.subscription
	u.mutex.Lock()
	u.hasEndedEpoch = u.hasEndedEpoch && u.horizon == m.config.Horizon
	isHeld := u.holdLease(m, math.MaxInt64)
	u.releaseIfClosed(n)
	isDone, hold := u.hasEndedEpoch || u.readerCount == 0, u.hold
	if u.mutex.Unlock(); isDone {
		return nil
	} else if !isHeld {
		return kv.ErrFenced
	} else if err := m.endSubscriptionEpoch(ctx, n); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasEndedEpoch = u.horizon == m.config.Horizon && u.hold == hold
	return nil
}

// commitAndSubscribe requires the inode's mutex. It commits an operation that does not change n, and after which n has no lock.
func (m *Manager) commitAndSubscribe(operation *kv.Operation, n *File) (revision txn.Revision, err error) {
	return m.CommitChanges(operation, txn.Change{Inode: n.inode, EndsUnlocked: true})
}

func (m *Manager) noteSubscription(n *File, revision txn.Revision, isAppendOnly bool) {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.notedKeyCount = u.plannedKeyCount
	u.delegatedRefresh.invalidate()
	if u.manager, u.revision, u.isKeyAppendOnly = m, revision, isAppendOnly; u.hasKey(m) {
		u.cancelDeferral(n)
	}
	u.releaseIfClosed(n)
}

// AddReader counts a handle that the thread opener has opened. Unless isReadable, it only appends.
func (n *File) AddReader(opener uint32, isReadable bool) {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.readerCount, u.opener = u.readerCount+1, opener; isReadable {
		u.readableCount++
	}
}

// RemoveReader ends the subscription with the last reader.
func (n *File) RemoveReader(isReadable bool) {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.readerCount--; isReadable {
		u.readableCount--
	}
	u.releaseIfClosed(n)
}

// HasReader reports whether the file has a readable handle.
func (n *File) HasReader() bool {
	hasReader, _ := n.subscription.getState(nil)
	return hasReader
}

// GetOpener returns the thread that last opened the file for reading.
func (n *File) GetOpener() uint32 {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.opener
}

// NoteLock leaves the key to the release of the inode's lock, for which a hold must not wait.
func (n *File) NoteLock() {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.releaseLease()
}
