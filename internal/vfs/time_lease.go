package vfs

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	usesBeforeProbe = 8
	// heavyUseCount requests within quietAge cost many times more than a lease and its recall.
	heavyUseCount = 256
	// maxQuietDoublings bounds the quiet period at 16 times quietAge.
	maxQuietDoublings = 4
)

// timeLease lets a node and its kernel cache the times of a directory that no other node changes. It is immutable.
//
// Every write of a directory's times requires that no other node has a key of its time lease.
// The lease is an inode without a record in the table, so it is recalled, released and dropped like any
// shared lock. It also expires; see lock.TimeLeaseDuration.
type timeLease struct {
	// times is current for as long as changes.startedCount is changeCount.
	times       meta.DirectoryTimeVersion
	changes     *leasedChanges
	changeCount uint64
	// lock has generation for as long as the lease is held.
	lock         *inode
	generation   uint64
	grantedUntil time.Duration
}

// timeLeaseRenewal extends all time leases of a session.
type timeLeaseRenewal struct {
	isNeeded   atomic.Bool
	validUntil atomic.Int64
	// These are for isMkdirLeaseWorthwhile.
	noMkdirLeaseUntil, noTreeLeaseUntil atomic.Int64
}

func (s *session) renewTimeLeases(ctx context.Context) error {
	if !s.timeLeases.isNeeded.Swap(false) {
		return nil
	}
	validUntil, err := lock.RenewTimeLeases(ctx, s.Incarnation)
	raiseTo(&s.timeLeases.validUntil, int64(validUntil))
	return err
}

// getValidUntil is getHeldUntil, but returns 0 once a change by this node has begun.
func (l *timeLease) getValidUntil(s *session) time.Duration {
	if l.changes.startedCount.Load() != l.changeCount {
		return 0
	}
	return l.getHeldUntil(s)
}

// getHeldUntil returns 0 once a release has begun.
func (l *timeLease) getHeldUntil(s *session) time.Duration {
	// This load comes first, because a renewal after the release does not apply.
	validUntil := max(l.grantedUntil, time.Duration(s.timeLeases.validUntil.Load()))
	if l.lock.released.Load() != nil || l.lock.lockGeneration.Load() != l.generation || s.Lifetime.Err() != nil {
		return 0
	}
	if hook.IsSet(hook.SkipTimeLeaseExpiry) {
		return s.GetValidUntil()
	}
	return min(validUntil, s.GetValidUntil())
}

// findTimeLease counts a use of a directory's lease, which may have expired, and returns it or nil.
func (s *session) findTimeLease(directory uint64) *timeLease {
	l := s.fs.table.find(meta.GetTimeLease(directory))
	if l == nil || l.getMode() != shared {
		return nil
	}
	l.markUsed()
	s.timeLeases.isNeeded.Store(true)
	return l.times.lease.Load()
}

// quietDetector decides when to take a directory's time lease, so a wrong guess costs only time. A probe reads
// the times, at most once in a quiet period. Each probe that finds a change doubles the period, so a
// directory with regular changes is soon neither leased nor probed often, unless it is in heavy use.
type quietDetector struct {
	useCount, doublingCount atomic.Int32
	// countedAt is when useCount last was a multiple of heavyUseCount.
	countedAt atomic.Int64
	// probedRevision is the DirectoryTimeVersion.Revision that the probe at probedAt found, or 0.
	probedAt, probedRevision atomic.Int64
	isProbing                atomic.Bool
}

func (d *quietDetector) getPeriod() time.Duration {
	if hook.IsSet(hook.LockChildrenEagerly) {
		return 0
	}
	return quietAge << d.doublingCount.Load()
}

// countUnleasedUse starts a probe once a directory is being reused, unless it is known to have just changed.
func (s *session) countUnleasedUse(directory *inode) {
	d := &directory.times.detector
	useCount := d.useCount.Add(1)
	if useCount%usesBeforeProbe != 0 {
		return
	} else if now := s.Now(); useCount%heavyUseCount == 0 && now-time.Duration(d.countedAt.Swap(int64(now))) < quietAge {
		d.doublingCount.Store(0)
	}
	period, sinceOwnChange := d.getPeriod(), s.getAge(directory.lastTouch.Load())
	if (d.probedRevision.Load() != 0 && s.Now()-time.Duration(d.probedAt.Load()) < period) || sinceOwnChange.Abs() < period {
		return
	}
	s.runInBackground(directory, &d.isProbing, func() {
		if version, err := s.readDirectoryTime(s.Lifetime, directory); err == nil {
			s.leaseTimesIfQuiet(directory, version)
		}
	})
}

// leaseTimesIfQuiet completes a probe that has read version.
func (s *session) leaseTimesIfQuiet(directory *inode, version meta.DirectoryTimeVersion) {
	d, now := &directory.times.detector, s.Now()
	sinceProbe, unchangedFor := now-time.Duration(d.probedAt.Swap(int64(now))), max(s.getAge(version.ChangeTime), 0)
	if previous := d.probedRevision.Swap(version.Revision); previous == version.Revision {
		unchangedFor = max(unchangedFor, sinceProbe) // The timestamp can come from a clock that is ahead.
	} else if previous != 0 {
		d.doublingCount.Store(min(d.doublingCount.Load()+1, maxQuietDoublings))
	}
	if version.Revision != 0 && unchangedFor >= d.getPeriod() {
		s.tryLeaseTimes(directory.number, version)
	}
}

// tryLeaseTimes takes a directory's time lease if version is still current and no change is waiting.
func (s *session) tryLeaseTimes(directory uint64, version meta.DirectoryTimeVersion) {
	var operation kv.Operation
	meta.RequireUntouched(&operation, directory, version.Revision)
	grantedUntil := s.Now() + lock.TimeLeaseDuration
	s.tryLockWithoutRecord(s.Lifetime, meta.GetTimeLease(directory), &operation, func(l *inode, revision int64) {
		s.storeTimeLease(l, version, grantedUntil, revision, nil)
	})
}

// storeTimeLease requires the mutex of l, whose mode the caller sets afterwards.
func (s *session) storeTimeLease(l *inode, version meta.DirectoryTimeVersion, grantedUntil time.Duration, grantRevision int64, names *nameFilter) {
	changes := &leasedChanges{key: lock.GetSharedKey(l.number, s.ID), grantRevision: grantRevision, names: names}
	l.times.lease.Store(&timeLease{times: version, changes: changes, lock: l, generation: l.lockGeneration.Load(), grantedUntil: grantedUntil})
}

func getTimeLeaseKeys(directory uint64) kv.Query {
	return lock.ListSharedKeys(meta.GetTimeLease(directory))
}

// requireUnleasedTimes adds the condition that no other node holds a directory's time lease, and that this node's own
// is as it knows. It keeps a running probe from taking one.
func (t *transaction) requireUnleasedTimes(directory *inode) error {
	s, number, guard := t.session, meta.GetTimeLease(directory.number), directory.getDirectoryKeys().touch.Guard
	isProbing, l := directory.times.detector.isProbing.Load(), s.fs.table.find(number)
	if isProbing || (l != nil && l.getMode() == shared) {
		l = t.acquire(number)
		l.lockRetryAt.Store(int64(s.Now() + lockRetryDelay))
		if err := s.lockInode(t.ctx, l); err != nil { // This waits for a grant or release.
			return err
		}
		lease := s.findTimeLease(directory.number)
		if l.mutex.Unlock(); lease != nil {
			guard.ExceptKey, guard.ExceptRevision = lease.changes.key, lease.changes.grantRevision
			t.startLeasedChange(directory, lease)
		}
	}
	if hook.IsSet(hook.SkipTimeLeaseRecall) {
		return nil
	}
	ticket := t.tickets[l]
	if ticket != nil {
		t.recordlessLocks = append(t.recordlessLocks, t.acquire(number))
	}
	if t.RequireGuard(guard); !t.isFresh {
		return nil
	}
	snapshot, err := s.Client.Read(t.ctx, getTimeLeaseKeys(directory.number))
	ownKey := lock.GetSharedKey(number, s.ID)
	if err != nil || !slices.ContainsFunc(snapshot.Results[0].Pairs, func(pair kv.Pair) bool { return pair.Key != ownKey }) {
		return err
	} else if ticket != nil {
		return ticket.DeleteExpiredLeases()
	}
	t.recordlessLocks = append(t.recordlessLocks, t.acquire(number))
	return errNeedsTicket
}
