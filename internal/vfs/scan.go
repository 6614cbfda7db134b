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
	lookupsBeforeLockAhead = 4
	// maxLookupGap is the longest time between two lookups of one scan.
	maxLookupGap = 100 * time.Millisecond
	// quietAge is how long a directory and the files looked up in it have to be unchanged.
	quietAge = time.Second

	minReadAheadEntries     = 64
	maxReadAheadEntries     = 512
	maxLockAheadDirectories = 64
)

// directoryScan detects a program that looks up the names of a quiet directory in order, as ls -l, du,
// tar and git status do. The node then takes the children lock, and reads the entries ahead of the
// program in batches. It only decides what to lock and read, so a wrong guess costs time.
type directoryScan struct {
	isListed, isReading atomic.Bool

	mutex sync.Mutex
	// lastName is the latest name that was looked up in the store, at lastLookupAt.
	lastName     string
	lastLookupAt time.Duration
	// readUntil is the last name of the latest batch.
	readUntil string
	// runLength is the number of names, looked up or read ahead, since the order was last broken.
	runLength int
}

func (n *inode) getScan() *directoryScan {
	if n.scan.Load() == nil {
		n.scan.CompareAndSwap(nil, new(directoryScan))
	}
	return n.scan.Load()
}

// advance returns how many entries after name to read.
func (d *directoryScan) advance(name string, now time.Duration, isLocked bool) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, gap := d.lastName, now-d.lastLookupAt
	d.lastName, d.lastLookupAt = name, now
	if name < previous || (!isLocked && gap > maxLookupGap) {
		d.runLength, d.readUntil = 0, ""
	}
	if name == previous || (isLocked && name <= d.readUntil) {
		return 0
	}
	if d.runLength++; d.runLength < lookupsBeforeLockAhead && !hook.IsSet(hook.LockChildrenEagerly) {
		return 0
	}
	return min(max(4*d.runLength, minReadAheadEntries), maxReadAheadEntries)
}

func (d *directoryScan) addBatch(entries []meta.Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readUntil, d.runLength = entries[len(entries)-1].Name, d.runLength+len(entries)
}

func (s *session) isOld(changeTime int64) bool {
	return s.fs.config.WallClock().UnixNano()-changeTime >= int64(quietAge) || hook.IsSet(hook.LockChildrenEagerly)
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
	entryCount := scan.advance(key.name, s.Now(), isLocked)
	if entryCount == 0 {
		return
	}
	s.runInBackground(directory, &scan.isReading, func() {
		if isLocked || s.lockChildrenIfQuiet(s.Lifetime, directory) {
			s.readEntriesAhead(s.Lifetime, directory, key, entryCount)
		}
	})
}

// lockChildrenIfQuiet reports whether the lock is held. The removals of rm -r leave a directory quiet.
func (s *session) lockChildrenIfQuiet(ctx context.Context, directory *inode) bool {
	times, err := s.getCachedDirectoryTime(ctx, directory)
	isOwnChange := directory.getScan().isListed.Load() && times.ChangeTime <= directory.lastTouch.Load()
	return err == nil && (isOwnChange || s.isOld(times.ChangeTime)) && s.tryLockChildren(ctx, directory.number)
}

// readEntriesAhead reads entryCount entries from key on.
func (s *session) readEntriesAhead(ctx context.Context, directory *inode, key nameKey, entryCount int) {
	following := kv.Span{Start: key.getEntryKey(), End: kv.Prefix(meta.ClassEntry.Key(key.parent)).End}
	snapshot, err := s.Client.Read(ctx, kv.Query{Span: following, Limit: entryCount})
	if err != nil {
		return
	}
	if entries, err := decodeEntries(snapshot.Results[0].Pairs); err == nil {
		s.rememberEntries(directory, entries, snapshot.Revision)
	}
}

func decodeEntries(pairs []kv.Pair) (entries []meta.Entry, err error) {
	entries = make([]meta.Entry, len(pairs))
	for index := 0; index < len(pairs) && err == nil; index++ {
		entries[index], err = meta.DecodeEntry(pairs[index])
	}
	return entries, err
}

// noteListing is called with the first page of a listing, which is the first batch if the directory
// was locked ahead.
func (s *session) noteListing(directory *inode, entries []meta.Entry, revision int64) {
	scan := new(directoryScan)
	scan.isListed.Store(true)
	directory.scan.Store(scan)
	if l := s.fs.table.findHeldChildrenLock(directory.number); l != nil && revision >= l.coverage.grantRevision.Load() {
		l.markUsed()
		s.rememberEntries(directory, entries[:min(len(entries), minReadAheadEntries)], revision)
	}
}

// rememberEntries puts the records of a batch under the children lock. A program that has listed the
// directory is likely to descend, so the children of its subdirectories are locked ahead.
func (s *session) rememberEntries(directory *inode, entries []meta.Entry, revision int64) {
	if len(entries) == 0 {
		return
	}
	scan := directory.getScan()
	var subdirectories []*inode
	for _, entry := range entries {
		if entry.Inode == nil {
			continue
		}
		n := s.fs.table.acquire(entry.Number)
		// A locked inode's record changes only under its mutex.
		if n.getMode() == unlocked && s.fs.observe(n, entry.Inode, revision).Revision == entry.Inode.Revision {
			s.fs.table.setName(n, nameKey{directory.number, entry.Name})
		}
		if entry.Inode.IsDirectory() && scan.isListed.Load() && len(subdirectories) < maxLockAheadDirectories {
			subdirectories = append(subdirectories, n)
		} else {
			s.fs.table.release(n)
		}
	}
	if scan.addBatch(entries); len(subdirectories) > 0 {
		go s.lockSubdirectories(s.Lifetime, subdirectories)
	}
}

// lockSubdirectories shares one read and one commit between directories, and releases their references.
func (s *session) lockSubdirectories(ctx context.Context, directories []*inode) {
	_, _ = s.readDirectoryTimes(ctx, directories, s.Now()) // After a failure, each is read alone.
	for _, n := range directories {
		go func() {
			defer s.fs.table.release(n)
			s.lockChildrenIfQuiet(ctx, n)
		}()
	}
}
