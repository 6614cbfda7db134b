package metacache

import (
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// A listing belongs to a walk if minWalkDepth nested directories were listed within maxListingGap.
	minWalkDepth  = 3
	maxListingGap = time.Second
	// These bound the directories that one listing of a walk, or one batch of a scan, locks ahead.
	walkLockBudget = 256
	scanLockBudget = 64
)

// HasChildrenLock reports whether NoteListing would remember the entries of a listing that starts now.
func (c *Cache) HasChildrenLock(directory *Inode) bool {
	return c.table.findHeldChildrenLock(directory.number) != nil
}

// NoteListing is called with the first page of a listing, which is the first batch if the directory
// was locked ahead. revision is 0 if entries lack their records, or come from a kv.Query with IsUntracked.
func (c *Cache) NoteListing(directory *Inode, entries []meta.Entry, revision int64) {
	hasJustChanged := func(entry meta.Entry) bool { return entry.Inode != nil && !c.isOld(entry.Inode.ChangeTime) }
	scan := &directoryScan{listedAt: max(c.incarnation.Now(), 1), wasQuiet: len(entries) > 0 && !slices.ContainsFunc(entries, hasJustChanged)}
	directory.scan.Store(scan)
	l := c.table.findHeldChildrenLock(directory.number)
	if l != nil && revision >= l.directoryLease.grantRevision.Load() {
		l.MarkUsed()
		batch := entries[:min(len(entries), minReadAheadEntries)]
		c.RememberEntries(directory, batch, revision)
		c.RememberEntries(directory, selectSubdirectories(entries[len(batch):]), revision)
		scan.addBatch(batch)
	}
	if l != nil {
		c.lockAhead(listSubdirectories(entries), newLockBudget(walkLockBudget))
	} else if path := c.listWalkedPath(directory); len(path) == minWalkDepth || hook.IsSet(hook.LockChildrenEagerly) {
		c.lockAhead(append(path, listSubdirectories(entries)...), newLockBudget(walkLockBudget))
	}
}

// listWalkedPath returns a directory and its ancestors, up to minWalkDepth or the first that was not listed a moment ago.
func (c *Cache) listWalkedPath(n *Inode) (path []uint64) {
	for len(path) < minWalkDepth && n != nil && n.wasListed() && c.incarnation.Now()-n.getScan().listedAt < maxListingGap {
		if path = append(path, n.number); n.number == meta.RootInode {
			break
		}
		n = c.table.Find(n.record.Load().Parent)
	}
	return path
}

func listSubdirectories(entries []meta.Entry) (numbers []uint64) {
	for _, entry := range selectSubdirectories(entries) {
		numbers = append(numbers, entry.Number)
	}
	return numbers
}

func selectSubdirectories(entries []meta.Entry) (selected []meta.Entry) {
	for _, entry := range entries {
		if entry.Type == syscall.S_IFDIR && len(selected) < walkLockBudget {
			selected = append(selected, entry)
		}
	}
	return selected
}

func newLockBudget(directoryCount int32) *atomic.Int32 {
	budget := new(atomic.Int32)
	budget.Store(directoryCount)
	return budget
}

// lockAhead starts to take the children locks of the quiet directories among numbers, to read their
// first batches, and to do the same below them while budget lasts. The directories of a level share requests.
func (c *Cache) lockAhead(numbers []uint64, budget *atomic.Int32) {
	for _, number := range numbers {
		if c.table.findHeldChildrenLock(number) != nil || budget.Add(-1) < 0 {
			continue
		}
		n := c.table.Acquire(number)
		c.RunInBackground(n, &n.getScan().isReading, func() {
			if c.lockChildrenIfQuiet(c.incarnation.Lifetime, n) {
				c.lockAhead(listSubdirectories(c.readEntriesAhead(c.incarnation.Lifetime, n, "", minReadAheadEntries)), budget)
			}
		})
		c.table.Release(n)
	}
}
