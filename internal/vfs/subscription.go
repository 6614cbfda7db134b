package vfs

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
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// subscription makes other nodes notify this one of changes to a file that it has open for reading, because
// the kernel answers some calls on a descriptor from its own copy of the attributes. notification.go has both ends.
//
// It is a key, which is written only when a writer would not otherwise learn of this node: with the release of the inode's
// lock, before that of a children lock, soon after a read lease, or else during the open. So a short open writes none.
type subscription struct {
	// mutex is taken after the inode's mutex.
	mutex       sync.Mutex
	readerCount int
	// opener is the thread that last opened the file for reading.
	opener uint32
	// session wrote the key at revision. It is nil if there is no key.
	session  *session
	revision int64
	// The key is due when timer fires, or when childrenLock is released. Both can be nil.
	timer        atomic.Pointer[subscriptionTimer]
	childrenLock *inode
	// hold keeps the store's record of the read lease under which the key is deferred. horizon is nil without one.
	hold    alloc.Hold
	horizon *alloc.Horizon
	// hasEndedEpoch means that endSubscriptionEpoch has succeeded under hold.
	hasEndedEpoch bool
	reuse         subscriptionReuse
}

// getState reports whether the file has a readable handle, and whether s has written its key.
func (u *subscription) getState(s *session) (hasReader, hasKey bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.readerCount > 0, u.session == s
}

func (u *subscription) getOpener() uint32 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.opener
}

func (s *session) needsSubscription(n *inode) bool {
	hasReader, hasKey := n.kernel.subscription.getState(s)
	return hasReader && !hasKey
}

// countReader adds delta to the readers of the handle's file, unless the handle is write-only.
func (h *Handle) countReader(delta int) {
	if h.options.IsWriteOnly {
		return
	}
	u := &h.inode.kernel.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.readerCount += delta; delta > 0 {
		u.opener = h.options.PID
	}
	u.releaseIfClosed(h.inode)
}

// releaseIfClosed requires mutex.
func (u *subscription) releaseIfClosed(n *inode) {
	if u.readerCount > 0 {
		return
	}
	if u.cancelDeferral(n); u.session != nil {
		u.session.deferDeletion(lock.GetSubscriptionKey(n.number, u.session.ID), u.revision)
		u.session, u.revision = nil, 0
	}
}

// deferDeletion deletes key unless a later open has written it again after revision.
func (s *session) deferDeletion(key string, revision int64) {
	var operation kv.Operation
	operation.RequireRevision(key, revision)
	operation.Delete(key)
	s.Committer.DeferRelease(&operation)
}

// cancelDeferral requires mutex.
func (u *subscription) cancelDeferral(n *inode) {
	if timer := u.timer.Swap(nil); timer != nil {
		timer.removeReader(n)
	}
	if u.childrenLock != nil {
		u.childrenLock.kernel.coveredReaders.remove(n)
	}
	u.childrenLock = nil
	u.releaseLease()
}

// holdLease requires mutex. It reports whether the store keeps reporting a lease that s has read at revision, or an
// earlier one on the file, until releaseLease.
func (u *subscription) holdLease(s *session, revision int64) bool {
	if u.horizon != s.horizon {
		if hold := s.horizon.AcquireAt(revision); hold != 0 && s.Lifetime.Err() == nil {
			u.hold, u.horizon = hold, s.horizon
		}
	}
	return u.horizon == s.horizon
}

// releaseLease requires mutex.
func (u *subscription) releaseLease() {
	if u.horizon != nil {
		u.horizon.Release(u.hold)
		u.horizon, u.hasEndedEpoch = nil, false
	}
}

// noteLock leaves the key to the release of the inode's lock, for which a hold must not wait.
func (u *subscription) noteLock() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.releaseLease()
}

// subscribeForOpen follows countReader. It defers the subscription if a read lease or children lock allows that.
func (s *session) subscribeForOpen(ctx context.Context, n *inode) error {
	if !s.needsSubscription(n) || s.deferSubscription(n, s.getLeasedEntry(n)) {
		return nil
	}
	if v := s.getCoveredView(ctx, n); v != nil {
		// A release that began before the addition may have missed it.
		if n.subscribeWithRelease(v.lease.inode); s.getCoveredView(ctx, n) != nil {
			return nil
		}
	}
	if leased := n.leased.Load(); leased != nil && n.getMode() == unlocked && s.isRenewable(leased) {
		if renewed, err := s.renewLease(ctx, n, leased); err != nil || s.deferSubscription(n, renewed) {
			return err
		}
	}
	return s.subscribeAndRefresh(ctx, n)
}

// subscribeInBackground also runs in each maintenance pass, which covers a fence and a full store.
func (s *session) subscribeInBackground(n *inode) {
	s.applyOwnerChangeInBackground(n)
	hasReader, hasKey := n.kernel.subscription.getState(s)
	isKeyDue := !hasKey && n.getMode() == unlocked && n.kernel.subscription.timer.Load() != &s.leasedReaders
	if hasReader && (isKeyDue || n.kernel.mayBeStale.Load()) {
		s.runInBackground(n, &n.kernel.isSubscribing, func() { _ = s.subscribeAndRefresh(s.Lifetime, n) })
	}
}

// inodeSet is safe for concurrent use. Its mutex is taken last.
type inodeSet struct {
	mutex   sync.Mutex
	members map[*inode]struct{}
}

func (i *inodeSet) add(n *inode) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.members == nil {
		i.members = map[*inode]struct{}{}
	}
	i.members[n] = struct{}{}
}

func (i *inodeSet) remove(n *inode) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	delete(i.members, n)
}

func (i *inodeSet) list() []*inode {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Collect(maps.Keys(i.members))
}

// subscribeWithRelease defers the subscription of n to the release of a children lock.
func (n *inode) subscribeWithRelease(childrenLock *inode) {
	u := &n.kernel.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.childrenLock = childrenLock
	childrenLock.kernel.coveredReaders.add(n)
}

// subscribeCoveredReaders precedes the release of a lock. It also pins the open directories under that.
func (s *session) subscribeCoveredReaders(childrenLock *inode) {
	var group sync.WaitGroup
	for _, n := range childrenLock.kernel.coveredReaders.list() {
		group.Go(func() { _ = s.subscribe(s.Lifetime, n) }) // It fails only with the session.
	}
	for _, n := range childrenLock.kernel.owner.unpinned.list() {
		group.Go(func() { s.pinIfDeferred(n) })
	}
	group.Wait()
}

func (s *session) subscribeAndRefresh(ctx context.Context, n *inode) error {
	if err := s.subscribe(ctx, n); err != nil || !n.kernel.mayBeStale.Load() {
		return err
	}
	return s.refreshKernelCopy(ctx, n)
}

// subscribe writes the key if the file needs one. A full store is no error, because writers then notify all members.
func (s *session) subscribe(ctx context.Context, n *inode) error {
	if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	defer n.mutex.Unlock()
	record := n.record.Load()
	if n.getMode() != unlocked || record == nil || !s.needsSubscription(n) {
		return nil
	}
	var operation, unconditional kv.Operation
	meta.RequireUnchanged(&operation, record)
	err := kv.ErrConflict
	if !record.SharedAppend { // An append does not change the record.
		_, err = s.commitAndSubscribe(&operation, n)
	}
	if errors.Is(err, kv.ErrConflict) {
		_, err = s.commitAndSubscribe(&unconditional, n)
		n.kernel.mayBeStale.Store(true)
	}
	if errors.Is(err, kv.ErrStoreFull) {
		return s.subscribeWithoutKey(ctx, n)
	}
	return err
}

// subscribeWithoutKey requires the inode's mutex. It has every member notified until the key is written or the file is closed.
func (s *session) subscribeWithoutKey(ctx context.Context, n *inode) error {
	u := &n.kernel.subscription
	u.mutex.Lock()
	u.hasEndedEpoch = u.hasEndedEpoch && u.horizon == s.horizon
	isHeld := u.holdLease(s, math.MaxInt64)
	u.releaseIfClosed(n)
	isDone, hold := u.hasEndedEpoch || u.readerCount == 0, u.hold
	if u.mutex.Unlock(); isDone {
		return nil
	} else if !isHeld {
		return kv.ErrFenced
	} else if err := s.endSubscriptionEpoch(ctx, n); err != nil {
		return err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.hasEndedEpoch = u.horizon == s.horizon && u.hold == hold
	return nil
}

// commitAndSubscribe requires the inode's mutex. It commits an operation that does not change n, and after which n has no lock.
func (s *session) commitAndSubscribe(operation *kv.Operation, n *inode) (revision int64, err error) {
	return s.commitChanges(operation, inodeChange{inode: n, endsUnlocked: true})
}

func (s *session) noteSubscription(n *inode, revision int64) {
	u := &n.kernel.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.session, u.revision = s, revision
	u.cancelDeferral(n)
	u.releaseIfClosed(n)
}
