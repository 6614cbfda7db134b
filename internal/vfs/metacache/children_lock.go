package metacache

import (
	"context"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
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
func (d *directoryLease) noteObservation(revision int64) {
	if revision >= d.minRevision {
		monotonic.RaiseTo(&d.observedRevision, revision)
	}
}

// findHeldChildrenLock returns the children lock of a directory if it is held and not being released.
func (t *Table) findHeldChildrenLock(directory uint64) *Inode {
	if l := t.Find(meta.GetChildrenLock(directory)); l != nil && l.released.Load() == nil && l.GetMode() == Shared {
		return l
	}
	return nil
}

// GetCoveredView returns the state of an inode if a children lock makes it current at an instant of
// the call, or nil. The view has only the first extent block, and no directory time.
func (c *Cache) GetCoveredView(ctx context.Context, n *Inode) *View {
	revision, observedRevision := c.incarnation.Client.GetRevision(), n.directoryLease.observedRevision.Load()
	if n.directoryLease.editCount.Load() > 0 {
		return nil
	}
	record := n.record.Load()
	if record == nil || !record.IsCoverable() {
		return nil
	}
	l := c.table.findHeldChildrenLock(record.Parent)
	if l == nil {
		return nil
	}
	// The lease is confirmed only if the lock is still the one whose grantRevision is read next.
	lease := c.OfferLease(l)
	lease.child, lease.childRecord = n, record
	if observedRevision < l.directoryLease.grantRevision.Load() || l.GetMode() != Shared || !lease.waitUntilValid(ctx) {
		return nil
	}
	l.MarkUsed()
	monotonic.RaiseTo(&n.linkedRevision, revision)
	return &View{Revision: observedRevision, Record: record, Lease: lease}
}

// tryLockChildren takes the children lock of a directory if that needs no wait for another node, and
// reports whether it is held.
func (c *Cache) tryLockChildren(ctx context.Context, directory uint64) bool {
	return c.tryLockWithoutRecord(ctx, meta.GetChildrenLock(directory), &kv.Operation{}, func(l *Inode, revision int64) {
		l.directoryLease.grantRevision.Store(revision)
	})
}

// tryLockWithoutRecord takes a children lock or time lease under the conditions in operation, and reports whether
// it is held. onGrant runs before the lock's mode is set.
func (c *Cache) tryLockWithoutRecord(ctx context.Context, number uint64, operation *kv.Operation, onGrant func(l *Inode, revision int64)) bool {
	l := c.table.Acquire(number)
	defer c.table.Release(l)
	if c.LockInode(ctx, l) != nil {
		return false
	}
	defer l.Mutex.Unlock()
	if l.GetMode() == Unlocked && c.mayTakeLock(l) {
		lock.RequireNoWaiter(operation, l.number)
		operation.Put(lock.GetSharedKey(l.number, c.incarnation.ID), nil)
		if revision, err := c.incarnation.Committer.Commit(operation); err == nil {
			onGrant(l, revision)
			c.SetMode(l, Shared)
		} else {
			l.lockRetryAt.Store(int64(c.incarnation.Now() + lockRetryDelay))
		}
	}
	return l.GetMode() == Shared
}
