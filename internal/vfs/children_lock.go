package vfs

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// directoryLease tells whether a children lock keeps an inode's remembered record current.
//
// No other node replaces a coverable version while this node holds the children lock of its parent.
// So a coverable record that was current at any revision since the grant is covered: it stays
// current until the release, except for this node's own changes. Those count in editCount from before
// their commit until the new version is remembered. New names need no recall, so absent names and
// listings are not covered, and neither is data.
//
// The lock is an inode without a record in the table, so it is recalled, released and dropped like
// any shared lock.
type directoryLease struct {
	// observedRevision is a revision at which the record, or an older version, was current.
	observedRevision atomic.Int64
	// minRevision is not below any version that the table had forgotten when the inode entered it.
	// An older read may predate a change by this node.
	minRevision int64
	editCount   atomic.Int32
	// grantRevision is set in a children lock, before its mode.
	grantRevision atomic.Int64
}

// noteObservation follows the update of the record with a version that was current at revision.
func (c *directoryLease) noteObservation(revision int64) {
	if revision >= c.minRevision {
		raiseTo(&c.observedRevision, revision)
	}
}

// findHeldChildrenLock returns the children lock of a directory if it is held and not being released.
func (t *table) findHeldChildrenLock(directory uint64) *inode {
	if l := t.find(meta.GetChildrenLock(directory)); l != nil && l.released.Load() == nil && l.getMode() == shared {
		return l
	}
	return nil
}

// getCoveredView returns the state of an inode if a children lock makes it current at an instant of
// the call, or nil. The view has only the first extent block, and no directory time.
func (s *session) getCoveredView(ctx context.Context, n *inode) *view {
	revision, observedRevision := s.Client.GetRevision(), n.directoryLease.observedRevision.Load()
	if n.directoryLease.editCount.Load() > 0 {
		return nil
	}
	record := n.record.Load()
	if record == nil || !record.IsCoverable() {
		return nil
	}
	l := s.fs.table.findHeldChildrenLock(record.Parent)
	if l == nil {
		return nil
	}
	// The lease is confirmed only if the lock is still the one whose grantRevision is read next.
	lease := s.offerLease(l)
	lease.child, lease.childRecord = n, record
	if observedRevision < l.directoryLease.grantRevision.Load() || l.getMode() != shared || s.WaitUntilValid(ctx) != nil {
		return nil
	}
	l.markUsed()
	raiseTo(&n.linkedRevision, revision)
	return &view{revision: observedRevision, record: record, lease: lease}
}

// tryLockChildren takes the children lock of a directory if that needs no wait for another node, and
// reports whether it is held.
func (s *session) tryLockChildren(ctx context.Context, directory uint64) bool {
	return s.tryLockWithoutRecord(ctx, meta.GetChildrenLock(directory), &kv.Operation{}, func(l *inode, revision int64) {
		l.directoryLease.grantRevision.Store(revision)
	})
}

// tryLockWithoutRecord takes a children lock or time lease under the conditions in operation, and reports whether
// it is held. onGrant runs before the lock's mode is set.
func (s *session) tryLockWithoutRecord(ctx context.Context, number uint64, operation *kv.Operation, onGrant func(l *inode, revision int64)) bool {
	l := s.fs.table.acquire(number)
	defer s.fs.table.release(l)
	if s.lockInode(ctx, l) != nil {
		return false
	}
	defer l.mutex.Unlock()
	if l.getMode() == unlocked && s.mayTakeLock(l) {
		lock.RequireNoWaiter(operation, l.number)
		operation.Put(lock.GetSharedKey(l.number, s.ID), nil)
		if revision, err := s.Committer.Commit(operation); err == nil {
			onGrant(l, revision)
			s.setMode(l, shared)
		} else {
			l.lockRetryAt.Store(int64(s.Now() + lockRetryDelay))
		}
	}
	return l.getMode() == shared
}

// requireUncovered adds the condition that no other node holds a children lock that covers record,
// and keeps this node's own lock from covering n until the attempt ends.
func (t *transaction) requireUncovered(n *inode, record *meta.Inode) error {
	if !record.IsCoverable() {
		return nil
	}
	s, number := t.session, meta.GetChildrenLock(record.Parent)
	n.directoryLease.editCount.Add(1)
	t.uncovered = append(t.uncovered, n)
	l := s.fs.table.find(number)
	if l != nil && l.isKernelCached.Load() {
		s.fs.config.Kernel.InvalidateChild(n.number)
	}
	if hook.IsSet(hook.SkipChildrenLockRecall) {
		return nil
	}
	if ticket := t.tickets[l]; ticket != nil {
		t.recordlessLocks = append(t.recordlessLocks, l)
		ticket.RequireNoLaterHolder(&t.Operation)
		return nil
	}
	if t.isFresh {
		snapshot, err := s.Client.Read(t.ctx, lock.ListSharedKeys(number))
		if err != nil {
			return err
		}
		ownKey := lock.GetSharedKey(number, s.ID)
		if slices.ContainsFunc(snapshot.Results[0].Pairs, func(pair kv.Pair) bool { return pair.Key != ownKey }) {
			t.recordlessLocks = append(t.recordlessLocks, t.acquire(number))
			return errNeedsTicket
		}
	}
	var holder uint64
	if l != nil {
		holder = s.ID
	}
	lock.RequireNoSharedHolder(&t.Operation, number, holder)
	return nil
}

// endUncovering ends an attempt, and returns the recordlessLocks whose tickets the next one needs.
func (t *transaction) endUncovering() []*inode {
	for _, n := range t.uncovered {
		n.directoryLease.editCount.Add(-1)
	}
	locks := slices.Compact(sortInodes(t.recordlessLocks...))
	t.uncovered, t.recordlessLocks = clearSlice(t.uncovered), nil
	return locks
}
