package metacache

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// A lock costs two key writes and makes other nodes' changes wait for a recall, so it is taken only
// for inodes that are reused. Opening and reading a small file once stays below the threshold.
const (
	fileReadsBeforeLock      = 8
	directoryReadsBeforeLock = 3
	lockRetryDelay           = time.Second
	// memoryPerLock is the share of the memory limit that allows one cached lock.
	memoryPerLock = 16 << 10
)

// ErrLockBusy reports that a shared lock needs a recall or the end of shared append mode.
var ErrLockBusy = errors.New("the inode has a writer or a waiter")

// SetMode requires the inode's Mutex, and follows the commit that takes or releases its lock.
func (c *Cache) SetMode(n *Inode, mode LockMode) {
	previous := LockMode(n.mode.Swap(uint32(mode)))
	if mode != Exclusive {
		n.hasCreationLock.Store(false)
	}
	switch {
	case previous == Unlocked && mode != Unlocked:
		c.lockCount.Add(1)
		n.lockedAt.Store(int64(c.incarnation.Now()))
	case previous != Unlocked && mode == Unlocked:
		c.lockCount.Add(-1)
		n.lockGeneration.Add(1)
		n.freshReadCount.Store(0)
	}
	c.config.OnModeChange(n, previous, mode)
}

// IsLockWorthTrying reports whether TryLockShared is likely to succeed.
func (c *Cache) IsLockWorthTrying(n *Inode, record *meta.Inode) bool {
	hasWriter := record.Writer != 0 && !c.incarnation.IsKnownRevoked(record.Writer)
	return !record.SharedAppend && c.mayTakeLock(n) && (!hasWriter || n.freshReadCount.Load() >= fileReadsBeforeLock)
}

func (c *Cache) mayTakeLock(n *Inode) bool {
	return !c.avoidsLocks.Load() && c.incarnation.Now() >= time.Duration(n.lockRetryAt.Load()) && c.lockCount.Load() < c.config.MemoryLimit/memoryPerLock
}

// CountFreshRead starts to take a shared lock once the inode is being reused.
func (c *Cache) CountFreshRead(n *Inode, record *meta.Inode) {
	threshold := int32(fileReadsBeforeLock)
	if record.IsDirectory() {
		threshold = directoryReadsBeforeLock
	}
	if n.freshReadCount.Add(1) >= threshold && c.IsLockWorthTrying(n, record) {
		c.RunInBackground(n, &n.isLocking, func() { c.TryLockShared(c.incarnation.Lifetime, n) })
	}
}

// TryLockShared takes a shared lock if that needs no wait for another node.
func (c *Cache) TryLockShared(ctx context.Context, n *Inode) {
	if c.LockInode(ctx, n) != nil {
		return
	}
	defer n.Mutex.Unlock()
	if n.GetMode() == Unlocked && c.CommitSharedLock(ctx, n, nil) != nil {
		c.DelayLocking(n)
	}
}

// CommitSharedLock requires the inode's mutex. It fails if the remembered record is out of date.
func (c *Cache) CommitSharedLock(ctx context.Context, n *Inode, ticket *lock.Ticket) error {
	record := n.record.Load()
	if record.SharedAppend {
		return ErrLockBusy
	}
	if record.Writer != 0 {
		if isRevoked, err := c.incarnation.IsRevoked(ctx, record.Writer); !isRevoked {
			return errors.Join(ErrLockBusy, err)
		}
	}
	err := c.CommitSharedKey(record, ticket)
	if err == nil {
		c.SetMode(n, Shared)
	}
	return err
}

// CommitSharedKey stores the key of a shared lock if record is current. ticket may be nil.
func (c *Cache) CommitSharedKey(record *meta.Inode, ticket *lock.Ticket) error {
	var operation kv.Operation
	meta.RequireUnchanged(&operation, record)
	if ticket == nil {
		lock.RequireNoWaiter(&operation, record.Number)
	} else {
		ticket.Consume(&operation)
	}
	operation.Put(lock.GetSharedKey(record.Number, c.incarnation.ID), nil)
	_, err := c.incarnation.Committer.Commit(&operation)
	return err
}

// CountViewUse is CountFreshRead for a stat that v answers. Only its own lock lets the kernel cache the name of a directory, so
// that counts under a children lock too. One visit of a walk stays below the threshold, although a stat follows each of its lookups.
func (c *Cache) CountViewUse(n *Inode, v *View) {
	if !n.isRemembered(v) || (v.Record.IsDirectory() && n.freshReadCount.Add(1) >= 2*fileReadsBeforeLock) {
		c.CountFreshRead(n, v.Record)
	}
}

// isRemembered reports whether a children lock or a lease on the inode's key has supplied v. A lock of n would save no read then. One
// open by Python makes over fileReadsBeforeLock requests.
func (n *Inode) isRemembered(v *View) bool {
	leased := n.leased.Load()
	return v.Lease.IsOffered() || (leased != nil && leased.link != nil && v == &leased.View)
}

// ResetReuseCount discards the reads that CountFreshRead has counted.
func (n *Inode) ResetReuseCount() { n.freshReadCount.Store(0) }

// DelayLocking takes no lock of n for reuse during the next lockRetryDelay.
func (c *Cache) DelayLocking(n *Inode) {
	n.lockRetryAt.Store(int64(c.incarnation.Now() + lockRetryDelay))
}

// AddRecall counts a reported recall. If it is the only one, the caller must serve recalls until FinishRecalls returns 0.
func (n *Inode) AddRecall() (isFirst bool) { return n.recallCount.Add(1) == 1 }

// FinishRecalls subtracts servedCount from the reported recalls.
func (n *Inode) FinishRecalls(servedCount int32) (pendingCount int32) {
	return n.recallCount.Add(-servedCount)
}

// IsRecalled reports whether a reported recall is not yet served.
func (n *Inode) IsRecalled() bool { return n.recallCount.Load() > 0 }

// StartRelease waits for any other release of the inode's lock, and withdraws each CacheLease. The caller must not hold the
// inode's Mutex, and must call FinishRelease unless it fails.
func (c *Cache) StartRelease(n *Inode) error {
	if err := n.releasing.Lock(c.incarnation.Lifetime); err != nil {
		return err
	}
	n.released.Store(new(make(chan struct{})))
	c.InvalidateDirectory(n)
	return nil
}

// FinishRelease follows StartRelease, whether or not the lock was released.
func (n *Inode) FinishRelease() {
	close(*n.released.Swap(nil))
	n.releasing.Unlock()
}

// FindRunningRelease returns a channel that FinishRelease closes, or nil if no release is running.
func (n *Inode) FindRunningRelease() *chan struct{} { return n.released.Load() }

// NoteProgress follows each step of work whose duration grows with the size of n. It extends the deadline of a recall that waits for that work.
func (c *Cache) NoteProgress(n *Inode) {
	if n.IsRecalled() {
		c.hasReleaseProgress.Store(true)
	}
}

// TakeProgress reports whether a recalled inode has made progress since the last call.
func (c *Cache) TakeProgress() bool { return c.hasReleaseProgress.Swap(false) }
