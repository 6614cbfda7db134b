package metacache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/dirpage"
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

func (n *Inode) getScan() *directoryScan {
	if n.scan.Load() == nil {
		n.scan.CompareAndSwap(nil, new(directoryScan))
	}
	return n.scan.Load()
}

func (n *Inode) wasListed() bool {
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

func (c *Cache) isOld(changeTime int64) bool {
	return c.table.clock.GetAge(changeTime) >= quietAge || hook.IsSet(hook.LockChildrenEagerly)
}

// hasJustChanged reports whether this node knows without a read that a directory is not quiet.
func (c *Cache) hasJustChanged(directory *Inode) bool {
	changeTime := directory.lastTouch.Load()
	if times := directory.times.latest.Load(); times != nil {
		changeTime = max(changeTime, times.ChangeTime)
	}
	return !c.isOld(changeTime) && c.table.clock.GetAge(changeTime) > -quietAge
}

// lockAheadOfScan is called for each entry that a lookup has found in the store.
func (c *Cache) lockAheadOfScan(key NameKey, entry *meta.Entry) {
	if entry.Inode == nil || !c.isOld(entry.Inode.ChangeTime) {
		return
	}
	directory := c.table.Find(key.Parent)
	if directory == nil {
		return
	}
	scan, isLocked := directory.getScan(), c.table.findHeldChildrenLock(key.Parent) != nil
	batch := scan.advance(key.Name, c.incarnation.Now(), isLocked)
	if batch.entryCount == 0 || (!isLocked && !scan.wasQuiet && c.hasJustChanged(directory)) {
		return
	}
	c.RunInBackground(directory, &scan.isReading, func() {
		if !isLocked && !c.lockChildrenIfQuiet(c.incarnation.Lifetime, directory) {
			return
		}
		if entries := c.readEntriesAhead(c.incarnation.Lifetime, directory, batch.firstName, batch.entryCount); !batch.isSparse(key.Name, entries) {
			c.lockAhead(listSubdirectories(entries), newLockBudget(scanLockBudget))
		}
	})
}

// lockChildrenIfQuiet reports whether the lock is held. The removals of rm -r leave a directory quiet.
func (c *Cache) lockChildrenIfQuiet(ctx context.Context, directory *Inode) bool {
	times, err := c.ReadDirectoryTime(ctx, directory)
	if err != nil {
		return false
	}
	// Without the time lease, the permission check of each stat in the directory would read the store.
	c.RunInBackground(directory, &directory.times.detector.isProbing, func() { c.leaseTimesIfQuiet(directory, times) })
	isOwnChange := directory.getScan().wasQuiet && times.Revision <= directory.times.ownRevision.Load()
	return (isOwnChange || c.isOld(times.ChangeTime)) && c.tryLockChildren(ctx, directory.number)
}

// readEntriesAhead remembers and returns up to entryCount entries from firstName on.
func (c *Cache) readEntriesAhead(ctx context.Context, directory *Inode, firstName string, entryCount int) []meta.Entry {
	following := kv.Span{Start: meta.EntryKey(directory.number, firstName), End: kv.Prefix(meta.ClassEntry.Key(directory.number)).End}
	snapshot, err := c.incarnation.Client.Read(ctx, kv.Query{Span: following, Limit: entryCount})
	if err != nil {
		return nil
	}
	entries := dirpage.DecodeEntries(snapshot.Results[0].Pairs)
	c.RememberEntries(directory, entries, snapshot.Revision)
	if following.Start == meta.EntryKey(directory.number, "") && !snapshot.Results[0].More {
		c.cacheListing(directory, entries, snapshot.Revision)
	}
	directory.getScan().addBatch(entries)
	return entries
}

// RememberEntries puts the records of a batch under the children lock.
func (c *Cache) RememberEntries(directory *Inode, entries []meta.Entry, revision int64) {
	if int64(c.table.countInodes()) > c.config.MemoryLimit/memoryPerRememberedEntry {
		return
	}
	for _, entry := range entries {
		if entry.Inode == nil {
			continue
		}
		n := c.table.Acquire(entry.Number)
		// A locked inode's record changes only under its mutex.
		if n.GetMode() == Unlocked && c.table.UpdateCachedRecord(n, entry.Inode, revision).Revision == entry.Inode.Revision {
			c.table.SetName(n, NameKey{directory.number, entry.Name})
		}
		c.table.Release(n)
	}
}
