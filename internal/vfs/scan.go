package vfs

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	lookupsBeforeLockAhead = 8
	maxLockAheadEntries    = 512
)

// directoryScan detects a program that lists a directory and then looks up its names in order, as
// ls -l, tar and rsync do. Each such file costs several store reads in a row, so the files ahead of
// the program are locked in batches. It only decides when to take locks, so a wrong guess costs time.
type directoryScan struct {
	isLocking atomic.Bool

	mutex sync.Mutex
	// lastName is the latest name that was looked up without a lock.
	lastName string
	// lockedUntil is the last name of the latest batch.
	lockedUntil string
	// runLength is the number of names, looked up or locked, since the order was last broken.
	runLength int
	// lastTouch is inode.lastTouch at the latest lookup. A program that removes each name needs no locks.
	lastTouch int64
}

// advance returns how many entries after name to lock.
func (d *directoryScan) advance(name string, lastTouch int64) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.lastName
	d.lastName = name
	if name < previous || lastTouch != d.lastTouch {
		d.runLength, d.lockedUntil, d.lastTouch = 0, "", lastTouch
	}
	if name == previous || name <= d.lockedUntil {
		return 0
	}
	if d.runLength++; d.runLength < lookupsBeforeLockAhead {
		return 0
	}
	return min(4*d.runLength, maxLockAheadEntries)
}

func (d *directoryScan) addBatch(lastName string, entryCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lockedUntil, d.runLength = lastName, d.runLength+entryCount
}

// lockAheadOfScan is called for each name that a lookup has found in the store. Directories do not
// count, because find looks up only them.
func (s *session) lockAheadOfScan(key nameKey, fileType uint32) {
	directory := s.fs.table.find(key.parent)
	if fileType == syscall.S_IFDIR || directory == nil || directory.scan.Load() == nil {
		return
	}
	scan := directory.scan.Load()
	if entryCount := scan.advance(key.name, directory.lastTouch.Load()); entryCount > 0 {
		s.runInBackground(directory, &scan.isLocking, func() { s.lockEntriesAfter(s.Lifetime, scan, key, entryCount) })
	}
}

func (s *session) lockEntriesAfter(ctx context.Context, scan *directoryScan, key nameKey, entryCount int) {
	following := kv.Prefix(meta.ClassEntry.Key(key.parent)).After(key.getEntryKey())
	snapshot, err := s.Client.Read(ctx, kv.Query{Span: following, Limit: entryCount})
	if err != nil || len(snapshot.Results[0].Pairs) == 0 {
		return
	}
	pairs := snapshot.Results[0].Pairs
	scan.addBatch(meta.GetEntryName(pairs[len(pairs)-1].Key), len(pairs))
	for _, pair := range pairs {
		// A lock on a directory would delay its rename, and a name is cached only if the inode carries it.
		entry, err := meta.DecodeEntry(pair)
		if err != nil || entry.Inode == nil || entry.Inode.IsDirectory() {
			continue
		}
		n := s.fs.table.acquire(entry.Number)
		if n.getMode() == unlocked && s.isLockWorthTrying(n, s.fs.observe(n, entry.Inode, snapshot.Revision)) {
			s.fs.table.setName(n, nameKey{key.parent, entry.Name})
			s.runInBackground(n, &n.isLocking, func() { s.tryLockShared(ctx, n) })
		}
		s.fs.table.release(n)
	}
}
