package vfs

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// busyDirectoryWindow is how long after a change of its entries a directory is expected to have more callers.
	busyDirectoryWindow     = 40 * time.Millisecond
	minCongestedWaiterCount = 2
	// minTimeMargin, in nanoseconds and in revisions, allows for the changes of a directory's entries that overtake
	// an edit of its inode. It doubles with each attempt, up to maxMarginDoublings times.
	minTimeMargin      = 1 << 15
	maxMarginDoublings = 16
)

// directoryTimes is what a node knows about a directory's mtime and ctime. Changes of entries do not recall the
// directory's lock, so the times are current only in a fresh view or under a timeLease.
type directoryTimes struct {
	// latest is the newest version seen.
	latest atomic.Pointer[meta.DirectoryTimeVersion]
	// ownRevision is that of this node's latest write.
	ownRevision atomic.Int64
	detector    quietDetector
	// lease is set in the inode that stands for the lease, before its mode.
	lease   atomic.Pointer[timeLease]
	keys    atomic.Pointer[directoryKeys]
	listing atomic.Pointer[cachedListing]
	// atRemoval caches the last attributes of a removed directory.
	atRemoval atomic.Pointer[meta.Inode]
}

// directoryKeys caches the keys that each change of a directory's entries uses.
type directoryKeys struct {
	inode string
	// touch has no Value. Its Guard is the keys of the time lease.
	touch kv.Touch
}

func (n *inode) getDirectoryKeys() *directoryKeys {
	keys := n.times.keys.Load()
	if keys == nil {
		keys = &directoryKeys{meta.ClassInode.Key(n.number), meta.NewDirectoryTouch(n.number, getTimeLeaseKeys(n.number).Span)}
		n.times.keys.Store(keys)
	}
	return keys
}

func (fs *FileSystem) observeDirectoryTime(directory *inode, version meta.DirectoryTimeVersion) {
	fs.clock.observe(version.ChangeTime)
	for version.Revision != 0 {
		known := directory.times.latest.Load()
		if (known != nil && known.Revision >= version.Revision) || directory.times.latest.CompareAndSwap(known, new(version)) {
			return
		}
	}
}

func (s *session) readDirectoryTime(ctx context.Context, directory *inode) (meta.DirectoryTimeVersion, error) {
	lease := s.startTimeRead(directory)
	snapshot, err := s.Client.Read(ctx, meta.GetDirectoryTimeQueries(directory.number)...)
	var v view
	if err == nil {
		err = v.decodeRelatedKeys(snapshot.Results)
	}
	s.fs.observeDirectoryTime(directory, v.directoryTime)
	lease.finishTimeRead(v.directoryTime)
	return v.directoryTime, err
}

func (a *Attributes) applyDirectoryTime(times meta.DirectoryTime) {
	a.ModifyTime, a.ChangeTime = times.ModifyTime, max(a.ChangeTime, times.ChangeTime)
}

// applyRememberedTime completes the attributes of a directory without a request to the store.
func (a *Attributes) applyRememberedTime(directory *inode) {
	a.MayHaveOldTimes = true
	if version := directory.times.latest.Load(); version != nil {
		a.applyDirectoryTime(version.DirectoryTime)
	}
}

// getAttributesWithTimes is getAttributesWithStores with the current times of a directory. If those cost a store
// read, it first asks needsTimes, unless that is nil. The result has a Lease only if its times stay current.
func (s *session) getAttributesWithTimes(ctx context.Context, n *inode, needsTimes func() bool) (Attributes, error) {
	var lease *timeLease
	if record := n.record.Load(); record != nil && record.IsDirectory() {
		lease = s.findTimeLease(n.number)
	}
	attributes, err := s.getAttributesWithStores(ctx, n)
	if err != nil || !attributes.MayHaveOldTimes {
		return attributes, err
	}
	// The times were current before the record, so if they still are, both were at the same instant.
	if lease != nil && s.Now() < lease.getValidUntil(s) {
		s.fs.observeDirectoryTime(n, lease.times)
		attributes.applyDirectoryTime(lease.times.DirectoryTime)
		attributes.MayHaveOldTimes, attributes.Lease.times = false, lease
		if s.getAge(n.lastTouch.Load()).Abs() < busyDirectoryWindow { // The next change would undo a refresh of the kernel's cache.
			attributes.Lease = CacheLease{}
		}
		return attributes, nil
	}
	if s.countUnleasedUse(n); needsTimes != nil && !needsTimes() {
		attributes.Lease = CacheLease{}
		return attributes, nil
	}
	return s.readDirectoryAttributes(ctx, n)
}

func (s *session) readDirectoryAttributes(ctx context.Context, n *inode) (Attributes, error) {
	lease := s.startTimeRead(n)
	v, err := s.fs.readView(ctx, n, 0, 0)
	if err != nil {
		return Attributes{}, err
	}
	lease.finishTimeRead(v.directoryTime)
	attributes := getAttributesOf(v.record)
	attributes.applyDirectoryTime(v.directoryTime.DirectoryTime)
	return attributes, nil
}

// touch increases the times of a directory whose entries change, after requireDirectory. The kernel blocks all
// other calls in that directory until the commit, whose latency therefore limits the rate of a busy one.
func (t *transaction) touch(directory uint64) {
	n := t.acquire(directory)
	if slices.Contains(t.touched, n) {
		return
	}
	// t.now can predate the read of the directory's record.
	now := max(t.now, n.record.Load().ChangeTime)
	meta.TouchDirectory(&t.Operation, n.getDirectoryKeys().touch, now, t.session.Client.GetRevision())
	if t.touched = append(t.touched, n); !t.isDeferred && t.delaysOtherCalls(n) {
		t.Expedite()
	}
}

// delaysOtherCalls reports whether enough calls may wait for the kernel's lock of directory to justify another packet.
func (t *transaction) delaysOtherCalls(directory *inode) bool {
	if t.session.Client.IsCongested() {
		return directory.lookups.Load().hasWaiters(minCongestedWaiterCount)
	}
	return t.now-directory.lastTouch.Load() < int64(busyDirectoryWindow) || directory.lookups.Load().hasWaiters(1)
}

// setDirectoryTime writes the times in the edited record of a directory.
func (t *transaction) setDirectoryTime(directory *inode, record *meta.Inode) {
	meta.PutDirectoryTime(&t.Operation, record)
	t.touched = append(t.touched, directory)
}

// requireTouchable adds the conditions for a write of the times of all touched directories. It finds all the
// leases that need a ticket, or the wait for one would end the ticket of another.
func (t *transaction) requireTouchable() (result error) {
	for _, directory := range t.touched {
		if err := t.requireUnleasedTimes(directory); errors.Is(err, errNeedsTicket) {
			result = err
		} else if err != nil {
			return err
		}
	}
	return result
}

// advanceClockPastEntries makes the next timestamp exceed the times that changes of a directory's entries
// have given it when the attempt commits.
func (t *transaction) advanceClockPastEntries(directory *inode) error {
	s := t.session
	if t.isFresh {
		if version, err := s.readDirectoryTime(t.ctx, directory); err != nil || version.Revision == 0 {
			return err
		}
	}
	margin := int64(minTimeMargin) << min(t.attempt, maxMarginDoublings)
	maxRevision := s.Client.GetRevision() + margin
	if version := directory.times.latest.Load(); version != nil {
		s.fs.clock.observe(version.Base + margin + maxRevision)
	}
	meta.RequireTouchedBefore(&t.Operation, directory.number, s.fs.clock.getNext(), maxRevision)
	return nil
}
