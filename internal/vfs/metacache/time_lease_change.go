package metacache

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// mkdirLeaseDelay is how long new directories start without a time lease after another node has recalled such a lease.
	mkdirLeaseDelay = 10 * time.Second
	// A directory in another node's gets the lease only after minTreeInterval without such a mkdir. It is then
	// likely to be the top of a tree, and not one of many task directories, which other nodes may clean up.
	minTreeInterval = 2 * time.Second
)

// leasedChanges tracks the changes that a node makes under one grant of a time lease, which excludes those of
// other nodes. Each is conditional on that grant, and is recorded here before its commit.
type leasedChanges struct {
	key           string
	grantRevision int64
	// These count the attempts to commit. A failed one can also increase the times.
	startedCount, finishedCount atomic.Uint64
	// names is set if the directory was created with the lease, and has every name that it has had.
	names *nameFilter
}

// nameFilter is a Bloom filter with three bits in one word for each name. It has 3% false positives at 4,000 names.
type nameFilter [512]atomic.Uint64

func (f *nameFilter) findBits(name string) (word *atomic.Uint64, mask uint64) {
	hash := xxhash.Sum64String(name)
	return &f[hash>>18%uint64(len(f))], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

func (f *nameFilter) add(name string) {
	word, mask := f.findBits(name)
	word.Or(mask)
}

func (f *nameFilter) mayContain(name string) bool {
	word, mask := f.findBits(name)
	return word.Load()&mask == mask
}

// IsKnownAbsent reports whether a time lease shows that a name was absent at an instant of the call.
func (c *Cache) IsKnownAbsent(key NameKey) bool {
	lease := c.FindTimeLease(key.Parent)
	return lease != nil && lease.changes.names != nil && !lease.changes.names.mayContain(key.Name) && c.incarnation.Now() < lease.getHeldUntil(c)
}

// startTimeRead precedes a read of a directory's times. The result is for finishTimeRead, and is nil unless this
// node's finished changes have made the times of its lease unknown.
func (c *Cache) startTimeRead(directory *Inode) *TimeLease {
	lease := c.FindTimeLease(directory.number)
	if lease == nil {
		return nil
	}
	next := *lease
	if next.changeCount = lease.changes.finishedCount.Load(); next.changeCount == lease.changeCount {
		return nil
	}
	return &next
}

// finishTimeRead may replace the result of a later read, which only costs another.
func (l *TimeLease) finishTimeRead(version meta.DirectoryTimeVersion) {
	if l == nil || version.Revision == 0 {
		return
	}
	if current := l.lock.times.lease.Load(); current.changes == l.changes {
		l.times = version
		l.lock.times.lease.CompareAndSwap(current, l)
	}
}

// MkdirLease is the time lease that a directory gets in the commit that creates it. The program that fills the
// directory then needs no store read for a new name, or for the times of an ancestor. The zero value takes none.
type MkdirLease struct {
	// lock is referenced and has its mutex held until Release, so a recall waits for the grant.
	lock         *Inode
	grantedUntil time.Duration
}

func (c *Cache) isMkdirLeaseWorthwhile(parent uint64) bool {
	now := c.incarnation.Now()
	if parent>>meta.InodeSequenceBits != c.incarnation.ID && now < time.Duration(c.timeLeases.noTreeLeaseUntil.Swap(int64(now+minTreeInterval))) {
		return false
	}
	return now >= time.Duration(c.timeLeases.noMkdirLeaseUntil.Load())
}

// PrepareMkdirLease precedes the transaction that creates directory. The caller must Release the result.
func (c *Cache) PrepareMkdirLease(parent uint64, directory *Inode) MkdirLease {
	if (!c.isMkdirLeaseWorthwhile(parent) && !hook.IsSet(hook.LockChildrenEagerly)) || !c.mayTakeLock(directory) {
		return MkdirLease{}
	}
	l := c.table.Acquire(meta.GetTimeLease(directory.number))
	if c.LockInode(c.incarnation.Lifetime, l) != nil {
		c.table.Release(l)
		return MkdirLease{}
	}
	return MkdirLease{lock: l}
}

// PlanGrant adds the key of the lease to the commit of the directory.
func (m *MkdirLease) PlanGrant(c *Cache, operation *kv.Operation) {
	if m.lock != nil {
		m.grantedUntil = c.incarnation.Now() + lock.TimeLeaseDuration
		operation.Put(lock.GetSharedKey(m.lock.number, c.incarnation.ID), nil)
	}
}

// NoteGrant follows the commit of directory.
func (m *MkdirLease) NoteGrant(c *Cache, directory *meta.Inode) {
	if m.lock != nil {
		times := meta.DirectoryTime{ModifyTime: directory.ModifyTime, ChangeTime: directory.ChangeTime}
		c.storeTimeLease(m.lock, meta.DirectoryTimeVersion{DirectoryTime: times, Revision: directory.Revision}, m.grantedUntil, directory.Revision, new(nameFilter))
		c.SetMode(m.lock, Shared)
	}
}

// Release ends the preparation, but not a granted lease.
func (m *MkdirLease) Release(c *Cache) {
	if m.lock != nil {
		m.lock.Mutex.Unlock()
		c.table.Release(m.lock)
	}
}

// NoteRecall precedes the release of a recalled lock. It ignores locks other than a MkdirLease.
func (c *Cache) NoteRecall(l *Inode) {
	if lease := l.times.lease.Load(); lease != nil && lease.changes.names != nil {
		c.timeLeases.noMkdirLeaseUntil.Store(int64(c.incarnation.Now() + mkdirLeaseDelay))
	}
}
