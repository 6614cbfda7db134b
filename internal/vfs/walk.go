package vfs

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

// noteListing is called with the first page of a listing, which is the first batch if the directory
// was locked ahead. revision is 0 if entries lack their records.
func (s *session) noteListing(directory *inode, entries []meta.Entry, revision int64) {
	hasJustChanged := func(entry meta.Entry) bool { return entry.Inode != nil && !s.isOld(entry.Inode.ChangeTime) }
	scan := &directoryScan{listedAt: max(s.Now(), 1), wasQuiet: len(entries) > 0 && !slices.ContainsFunc(entries, hasJustChanged)}
	directory.scan.Store(scan)
	l := s.fs.table.findHeldChildrenLock(directory.number)
	if l != nil && revision >= l.directoryLease.grantRevision.Load() {
		l.markUsed()
		batch := entries[:min(len(entries), minReadAheadEntries)]
		s.rememberEntries(directory, batch, revision)
		s.rememberEntries(directory, selectSubdirectories(entries[len(batch):]), revision)
		scan.addBatch(batch)
	}
	if l != nil {
		s.lockAhead(listSubdirectories(entries), newLockBudget(walkLockBudget))
	} else if path := s.listWalkedPath(directory); len(path) == minWalkDepth || hook.IsSet(hook.LockChildrenEagerly) {
		s.lockAhead(append(path, listSubdirectories(entries)...), newLockBudget(walkLockBudget))
	}
}

// listWalkedPath returns a directory and its ancestors, up to minWalkDepth or the first that was not listed a moment ago.
func (s *session) listWalkedPath(n *inode) (path []uint64) {
	for len(path) < minWalkDepth && n != nil && n.wasListed() && s.Now()-n.getScan().listedAt < maxListingGap {
		if path = append(path, n.number); n.number == meta.RootInode {
			break
		}
		n = s.fs.table.find(n.record.Load().Parent)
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
func (s *session) lockAhead(numbers []uint64, budget *atomic.Int32) {
	for _, number := range numbers {
		if s.fs.table.findHeldChildrenLock(number) != nil || budget.Add(-1) < 0 {
			continue
		}
		n := s.fs.table.acquire(number)
		s.runInBackground(n, &n.getScan().isReading, func() {
			if s.lockChildrenIfQuiet(s.Lifetime, n) {
				s.lockAhead(listSubdirectories(s.readEntriesAhead(s.Lifetime, n, "", minReadAheadEntries)), budget)
			}
		})
		s.fs.table.release(n)
	}
}
