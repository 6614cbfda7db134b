package metacache

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

const (
	usesBeforeProbe = 8
	// heavyUseCount requests within quietAge cost many times more than a lease and its recall.
	heavyUseCount = 256
	// maxQuietDoublings bounds the quiet period at 16 times quietAge.
	maxQuietDoublings = 4
)

// TimeLease lets a node and its kernel cache the times of a directory that no other node changes. It is immutable.
//
// Every write of a directory's times requires that no other node has a key of its time lease.
// The lease is an inode without a record in the table, so it is recalled, released and dropped like any
// shared lock. It also expires; see lock.TimeLeaseDuration.
type TimeLease struct {
	// times is current for as long as changes.startedCount is changeCount.
	times       meta.DirectoryTimeVersion
	changes     *leasedChanges
	changeCount uint64
	// lock has generation for as long as the lease is held.
	lock         *Inode
	generation   uint64
	grantedUntil time.Duration
}

// timeLeaseRenewal extends all time leases of an incarnation.
type timeLeaseRenewal struct {
	isNeeded   atomic.Bool
	validUntil atomic.Int64
	// These are for isMkdirLeaseWorthwhile.
	noMkdirLeaseUntil, noTreeLeaseUntil atomic.Int64
}

// RenewTimeLeases extends all time leases if one was used since the last call.
func (c *Cache) RenewTimeLeases(ctx context.Context) error {
	if !c.timeLeases.isNeeded.Swap(false) {
		return nil
	}
	validUntil, err := lock.RenewTimeLeases(ctx, c.incarnation)
	monotonic.RaiseTo(&c.timeLeases.validUntil, int64(validUntil))
	return err
}

// getValidUntil is getHeldUntil, but returns 0 once a change by this node has begun.
func (l *TimeLease) getValidUntil(c *Cache) time.Duration {
	if l.changes.startedCount.Load() != l.changeCount {
		return 0
	}
	return l.getHeldUntil(c)
}

// getHeldUntil returns 0 once a release has begun.
func (l *TimeLease) getHeldUntil(c *Cache) time.Duration {
	// This load comes first, because a renewal after the release does not apply.
	validUntil := max(l.grantedUntil, time.Duration(c.timeLeases.validUntil.Load()))
	if l.lock.released.Load() != nil || l.lock.lockGeneration.Load() != l.generation || c.incarnation.Lifetime.Err() != nil {
		return 0
	}
	if hook.IsSet(hook.SkipTimeLeaseExpiry) {
		return c.incarnation.GetValidUntil()
	}
	return min(validUntil, c.incarnation.GetValidUntil())
}

// FindTimeLease counts a use of a directory's lease, which may have expired, and returns it or nil.
func (c *Cache) FindTimeLease(directory uint64) *TimeLease {
	l := c.table.Find(meta.GetTimeLease(directory))
	if l == nil || l.GetMode() != Shared {
		return nil
	}
	l.MarkUsed()
	c.timeLeases.isNeeded.Store(true)
	return l.times.lease.Load()
}

// idleDirectoryDetector decides when to take a directory's time lease, so a wrong guess costs only time. A probe reads
// the times, at most once in a quiet period. Each probe that finds a change doubles the period, so a
// directory with regular changes is soon neither leased nor probed often, unless it is in heavy use.
type idleDirectoryDetector struct {
	useCount, doublingCount atomic.Int32
	// countedAt is when useCount last was a multiple of heavyUseCount.
	countedAt atomic.Int64
	// probedRevision is the DirectoryTimeVersion.Revision that the probe at probedAt found, or 0.
	probedAt, probedRevision atomic.Int64
	isProbing                atomic.Bool
	// countedTouch is Inode.lastTouch when useCount last was a multiple of usesBeforeProbe.
	countedTouch atomic.Int64
}

func (d *idleDirectoryDetector) getPeriod() time.Duration {
	if hook.IsSet(hook.LockChildrenEagerly) {
		return 0
	}
	return quietAge << d.doublingCount.Load()
}

// CountUnleasedUse starts a probe once a directory is being reused, unless it is known to have just changed.
func (c *Cache) CountUnleasedUse(directory *Inode) {
	d := &directory.times.detector
	useCount := d.useCount.Add(1)
	if useCount%usesBeforeProbe != 0 {
		return
	} else if now := c.incarnation.Now(); useCount%heavyUseCount == 0 && now-time.Duration(d.countedAt.Swap(int64(now))) < quietAge {
		d.doublingCount.Store(0)
	}
	// After this node's own change, a lease that it still holds needs only one read.
	if lastTouch := directory.lastTouch.Load(); d.countedTouch.Swap(lastTouch) == lastTouch {
		if lease := c.FindTimeLease(directory.number); lease != nil && c.incarnation.Now() < lease.getHeldUntil(c) {
			c.RunInBackground(directory, &d.isProbing, func() { _, _ = c.ReadDirectoryTime(c.incarnation.Lifetime, directory) })
			return
		}
	}
	period, sinceOwnChange := d.getPeriod(), c.table.clock.GetAge(directory.lastTouch.Load())
	if (d.probedRevision.Load() != 0 && c.incarnation.Now()-time.Duration(d.probedAt.Load()) < period) || sinceOwnChange.Abs() < period {
		return
	}
	c.RunInBackground(directory, &d.isProbing, func() {
		if version, err := c.ReadDirectoryTime(c.incarnation.Lifetime, directory); err == nil {
			c.leaseTimesIfQuiet(directory, version)
		}
	})
}

// leaseTimesIfQuiet completes a probe that has read version.
func (c *Cache) leaseTimesIfQuiet(directory *Inode, version meta.DirectoryTimeVersion) {
	d, now := &directory.times.detector, c.incarnation.Now()
	sinceProbe, unchangedFor := now-time.Duration(d.probedAt.Swap(int64(now))), max(c.table.clock.GetAge(version.ChangeTime), 0)
	if previous := d.probedRevision.Swap(version.Revision); previous == version.Revision {
		unchangedFor = max(unchangedFor, sinceProbe) // The timestamp can come from a clock that is ahead.
	} else if previous != 0 {
		d.doublingCount.Store(min(d.doublingCount.Load()+1, maxQuietDoublings))
	}
	if version.Revision != 0 && unchangedFor >= d.getPeriod() {
		c.tryLeaseTimes(directory.number, version)
	}
}

// tryLeaseTimes takes a directory's time lease if version is still current and no change is waiting.
func (c *Cache) tryLeaseTimes(directory uint64, version meta.DirectoryTimeVersion) {
	var operation kv.Operation
	meta.RequireUntouched(&operation, directory, version.Revision)
	grantedUntil := c.incarnation.Now() + lock.TimeLeaseDuration
	c.tryLockWithoutRecord(c.incarnation.Lifetime, meta.GetTimeLease(directory), &operation, func(l *Inode, revision int64) {
		c.storeTimeLease(l, version, grantedUntil, revision, nil)
	})
}

// storeTimeLease requires the mutex of l, whose mode the caller sets afterwards.
func (c *Cache) storeTimeLease(l *Inode, version meta.DirectoryTimeVersion, grantedUntil time.Duration, grantRevision int64, names *nameFilter) {
	changes := &leasedChanges{key: lock.GetSharedKey(l.number, c.incarnation.ID), grantRevision: grantRevision, names: names}
	l.times.lease.Store(&TimeLease{times: version, changes: changes, lock: l, generation: l.lockGeneration.Load(), grantedUntil: grantedUntil})
}

// ListTimeLeaseKeys lists the holders of a time lease.
func ListTimeLeaseKeys(directory uint64) kv.Query {
	return lock.ListSharedKeys(meta.GetTimeLease(directory))
}
