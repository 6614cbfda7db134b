package vfs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	lookupsBeforeLockAhead          = 4
	unorderedLookupsBeforeLockAhead = 8
	// maxLookupGap is the longest time between two lookups of one scan.
	maxLookupGap = 100 * time.Millisecond
	// maxSkippedNames is how many entries a scan may omit between two lookups, if its subdirectories are to be locked.
	maxSkippedNames = 2
	// quietAge is how long a directory and the files looked up in it have to be unchanged.
	quietAge = time.Second

	minReadAheadEntries = 64
	maxReadAheadEntries = 512
	// memoryPerRememberedEntry is the share of the memory limit that allows one inode that is read ahead.
	memoryPerRememberedEntry = 4 << 10
)

// directoryScan detects a program that looks up the names of a quiet directory in order, as ls -l, du,
// tar and git status do. The node then takes the children lock, and reads the entries ahead of the
// program in batches. For lookups in another order it reads only the first batch. It only decides what to
// lock and read, so a wrong guess costs time.
type directoryScan struct {
	// listedAt is when this node listed the directory, or 0. wasQuiet means that no inode on the first page
	// had just changed. Both are immutable.
	wasQuiet  bool
	listedAt  time.Duration
	isReading atomic.Bool

	mutex sync.Mutex
	// lastName is the latest name that was looked up in the store, at lastLookupAt.
	lastName     string
	lastLookupAt time.Duration
	// readUntil is the last name of the latest batch.
	readUntil string
	// runLength is the number of names, looked up or read ahead, since the order was last broken.
	runLength int
	// unlockedLookupCount is the number of lookups in any order since the last pause or lock.
	unlockedLookupCount int
}

func (n *inode) getScan() *directoryScan {
	if n.scan.Load() == nil {
		n.scan.CompareAndSwap(nil, new(directoryScan))
	}
	return n.scan.Load()
}

func (n *inode) wasListed() bool {
	scan := n.scan.Load()
	return scan != nil && scan.listedAt != 0
}

// readAhead is a batch of entryCount entries from firstName on.
type readAhead struct {
	firstName  string
	entryCount int
}

// advance returns the batch that follows a lookup, which may be empty. For lookups in order, it starts at the previous name.
func (d *directoryScan) advance(name string, now time.Duration, isLocked bool) readAhead {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, hasPaused := d.lastName, !isLocked && now-d.lastLookupAt > maxLookupGap
	d.lastName, d.lastLookupAt = name, now
	if name < previous || hasPaused {
		d.runLength, d.readUntil = 0, ""
	}
	if isLocked || hasPaused {
		d.unlockedLookupCount = 0
	}
	if name == previous || (isLocked && name <= d.readUntil) {
		return readAhead{}
	}
	if d.runLength++; d.runLength >= lookupsBeforeLockAhead || hook.IsSet(hook.LockChildrenEagerly) {
		return readAhead{min(max(previous, d.readUntil), name), min(max(4*d.runLength, minReadAheadEntries), maxReadAheadEntries)}
	}
	if d.unlockedLookupCount++; d.unlockedLookupCount%unorderedLookupsBeforeLockAhead == 0 {
		return readAhead{"", maxReadAheadEntries}
	}
	return readAhead{}
}

// isSparse reports whether the entries of the batch show that name followed the previous lookup by chance.
func (r readAhead) isSparse(name string, entries []meta.Entry) bool {
	return r.firstName != "" && len(entries) > maxSkippedNames+1 && entries[maxSkippedNames+1].Name < name
}

func (d *directoryScan) addBatch(entries []meta.Entry) {
	if len(entries) == 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readUntil, d.runLength = entries[len(entries)-1].Name, d.runLength+len(entries)
}

func (s *session) getAge(timestamp int64) time.Duration {
	return time.Duration(s.fs.config.WallClock().UnixNano() - timestamp)
}

func (s *session) isOld(changeTime int64) bool {
	return s.getAge(changeTime) >= quietAge || hook.IsSet(hook.LockChildrenEagerly)
}

// hasJustChanged reports whether this node knows without a read that a directory is not quiet.
func (s *session) hasJustChanged(directory *inode) bool {
	changeTime := directory.lastTouch.Load()
	if times := directory.times.latest.Load(); times != nil {
		changeTime = max(changeTime, times.ChangeTime)
	}
	return !s.isOld(changeTime) && s.getAge(changeTime) > -quietAge
}

// lockAheadOfScan is called for each entry that a lookup has found in the store.
func (s *session) lockAheadOfScan(key nameKey, entry *meta.Entry) {
	if entry.Inode == nil || !s.isOld(entry.Inode.ChangeTime) {
		return
	}
	directory := s.fs.table.find(key.parent)
	if directory == nil {
		return
	}
	scan, isLocked := directory.getScan(), s.fs.table.findHeldChildrenLock(key.parent) != nil
	batch := scan.advance(key.name, s.Now(), isLocked)
	if batch.entryCount == 0 || (!isLocked && !scan.wasQuiet && s.hasJustChanged(directory)) {
		return
	}
	s.runInBackground(directory, &scan.isReading, func() {
		if !isLocked && !s.lockChildrenIfQuiet(s.Lifetime, directory) {
			return
		}
		if entries := s.readEntriesAhead(s.Lifetime, directory, batch.firstName, batch.entryCount); !batch.isSparse(key.name, entries) {
			s.lockAhead(listSubdirectories(entries), newLockBudget(scanLockBudget))
		}
	})
}

// lockChildrenIfQuiet reports whether the lock is held. The removals of rm -r leave a directory quiet.
func (s *session) lockChildrenIfQuiet(ctx context.Context, directory *inode) bool {
	times, err := s.readDirectoryTime(ctx, directory)
	if err != nil {
		return false
	}
	// Without the time lease, the permission check of each stat in the directory would read the store.
	s.runInBackground(directory, &directory.times.detector.isProbing, func() { s.leaseTimesIfQuiet(directory, times) })
	isOwnChange := directory.getScan().wasQuiet && times.Revision <= directory.times.ownRevision.Load()
	return (isOwnChange || s.isOld(times.ChangeTime)) && s.tryLockChildren(ctx, directory.number)
}

// readEntriesAhead remembers and returns up to entryCount entries from firstName on.
func (s *session) readEntriesAhead(ctx context.Context, directory *inode, firstName string, entryCount int) []meta.Entry {
	following := kv.Span{Start: meta.EntryKey(directory.number, firstName), End: kv.Prefix(meta.ClassEntry.Key(directory.number)).End}
	snapshot, err := s.Client.Read(ctx, kv.Query{Span: following, Limit: entryCount})
	if err != nil {
		return nil
	}
	entries := decodeEntries(snapshot.Results[0].Pairs)
	s.rememberEntries(directory, entries, snapshot.Revision)
	if following.Start == meta.EntryKey(directory.number, "") && !snapshot.Results[0].More {
		directory.cacheListing(entries, snapshot.Revision)
	}
	directory.getScan().addBatch(entries)
	return entries
}

// rememberEntries puts the records of a batch under the children lock.
func (s *session) rememberEntries(directory *inode, entries []meta.Entry, revision int64) {
	if int64(s.fs.table.countInodes()) > s.fs.config.MemoryLimit/memoryPerRememberedEntry {
		return
	}
	for _, entry := range entries {
		if entry.Inode == nil {
			continue
		}
		n := s.fs.table.acquire(entry.Number)
		// A locked inode's record changes only under its mutex.
		if n.getMode() == unlocked && s.fs.observe(n, entry.Inode, revision).Revision == entry.Inode.Revision {
			s.fs.table.setName(n, nameKey{directory.number, entry.Name})
		}
		s.fs.table.release(n)
	}
}
