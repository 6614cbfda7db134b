package vfs

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasefs/leasefs/internal/hook"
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

// isKnownAbsent reports whether a time lease shows that a name was absent at an instant of the call.
func (s *session) isKnownAbsent(key nameKey) bool {
	lease := s.findTimeLease(key.parent)
	return lease != nil && lease.changes.names != nil && !lease.changes.names.mayContain(key.name) && s.Now() < lease.getHeldUntil(s)
}

// startLeasedChange makes the times under lease unknown, also to the kernel, which applies a change only after the reply.
func (t *transaction) startLeasedChange(directory *inode, lease *timeLease) {
	lease.changes.startedCount.Add(1)
	t.leasedChanges = append(t.leasedChanges, lease.changes)
	for _, key := range t.addedNames {
		if key.parent == directory.number && lease.changes.names != nil {
			lease.changes.names.add(key.name)
		}
	}
	if lease.lock.isKernelCached.Load() {
		t.session.fs.config.Kernel.InvalidateAttributes(directory.number)
	}
}

// endLeasedChanges ends an attempt.
func (t *transaction) endLeasedChanges() {
	for _, changes := range t.leasedChanges {
		changes.finishedCount.Add(1)
	}
	t.leasedChanges, t.addedNames = clearSlice(t.leasedChanges), clearSlice(t.addedNames)
}

// startTimeRead precedes a read of a directory's times. The result is for finishTimeRead, and is nil unless this
// node's finished changes have made the times of its lease unknown.
func (s *session) startTimeRead(directory *inode) *timeLease {
	lease := s.findTimeLease(directory.number)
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
func (l *timeLease) finishTimeRead(version meta.DirectoryTimeVersion) {
	if l == nil || version.Revision == 0 {
		return
	}
	if current := l.lock.times.lease.Load(); current.changes == l.changes {
		l.times = version
		l.lock.times.lease.CompareAndSwap(current, l)
	}
}

// mkdirLease is the time lease that a directory gets in the commit that creates it. The program that fills the
// directory then needs no store read for a new name, or for the times of an ancestor. The zero value takes none.
type mkdirLease struct {
	// lock is referenced and has its mutex held until release, so a recall waits for the grant.
	lock         *inode
	grantedUntil time.Duration
}

func (s *session) isMkdirLeaseWorthwhile(parent uint64) bool {
	now := s.Now()
	if parent>>meta.InodeSequenceBits != s.ID && now < time.Duration(s.timeLeases.noTreeLeaseUntil.Swap(int64(now+minTreeInterval))) {
		return false
	}
	return now >= time.Duration(s.timeLeases.noMkdirLeaseUntil.Load())
}

func (s *session) prepareMkdirLease(parent uint64, directory *inode) mkdirLease {
	if (!s.isMkdirLeaseWorthwhile(parent) && !hook.IsSet(hook.LockChildrenEagerly)) || !s.mayTakeLock(directory) {
		return mkdirLease{}
	}
	l := s.fs.table.acquire(meta.GetTimeLease(directory.number))
	if s.lockInode(s.Lifetime, l) != nil {
		s.fs.table.release(l)
		return mkdirLease{}
	}
	return mkdirLease{lock: l}
}

func (m *mkdirLease) plan(t *transaction) {
	if s := t.session; m.lock != nil {
		m.grantedUntil = s.Now() + lock.TimeLeaseDuration
		t.Put(lock.GetSharedKey(m.lock.number, s.ID), nil)
	}
}

func (m *mkdirLease) noteGrant(s *session, directory *meta.Inode) {
	if m.lock != nil {
		times := meta.DirectoryTime{ModifyTime: directory.ModifyTime, ChangeTime: directory.ChangeTime}
		s.storeTimeLease(m.lock, meta.DirectoryTimeVersion{DirectoryTime: times, Revision: directory.Revision}, m.grantedUntil, directory.Revision, new(nameFilter))
		s.setMode(m.lock, shared)
	}
}

func (m *mkdirLease) release(s *session) {
	if m.lock != nil {
		m.lock.mutex.Unlock()
		s.fs.table.release(m.lock)
	}
}

// noteLeaseRecall ignores locks other than an mkdirLease.
func (s *session) noteLeaseRecall(l *inode) {
	if lease := l.times.lease.Load(); lease != nil && lease.changes.names != nil {
		s.timeLeases.noMkdirLeaseUntil.Store(int64(s.Now() + mkdirLeaseDelay))
	}
}
