package metacache

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

const (
	// busyDirectoryWindow is how long after a change of its entries a directory is expected to have more callers.
	busyDirectoryWindow     = 40 * time.Millisecond
	minCongestedWaiterCount = 2
)

// directoryTimes is what a node knows about a directory's mtime and ctime. Changes of entries do not recall the
// directory's lock, so the times are current only in a fresh view or under a TimeLease.
type directoryTimes struct {
	// latest is the newest version seen.
	latest atomic.Pointer[meta.DirectoryTimeVersion]
	// ownRevision is that of this node's latest write.
	ownRevision atomic.Int64
	detector    idleDirectoryDetector
	// lease is set in the inode that stands for the lease, before its mode.
	lease   atomic.Pointer[TimeLease]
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

func (n *Inode) getDirectoryKeys() *directoryKeys {
	keys := n.times.keys.Load()
	if keys == nil {
		keys = &directoryKeys{meta.ClassInode.Key(n.number), meta.NewDirectoryTouch(n.number, ListTimeLeaseKeys(n.number).Span)}
		n.times.keys.Store(keys)
	}
	return keys
}

func (t *Table) updateCachedTimes(directory *Inode, version meta.DirectoryTimeVersion) {
	t.clock.AdvanceTo(version.ChangeTime)
	for version.Revision != 0 {
		known := directory.times.latest.Load()
		if (known != nil && known.Revision >= version.Revision) || directory.times.latest.CompareAndSwap(known, new(version)) {
			return
		}
	}
}

// ReadDirectoryTime reads and remembers the current times of directory.
func (c *Cache) ReadDirectoryTime(ctx context.Context, directory *Inode) (meta.DirectoryTimeVersion, error) {
	lease := c.startTimeRead(directory)
	snapshot, err := c.incarnation.Client.Read(ctx, meta.GetDirectoryTimeQueries(directory.number)...)
	var v View
	if err == nil {
		err = v.decodeRelatedKeys(snapshot.Results)
	}
	c.table.updateCachedTimes(directory, v.DirectoryTime)
	lease.finishTimeRead(v.DirectoryTime)
	return v.DirectoryTime, err
}

// ReadDirectoryView is ReadView for a directory, and also updates the times under its time lease.
func (c *Cache) ReadDirectoryView(ctx context.Context, directory *Inode) (*View, error) {
	lease := c.startTimeRead(directory)
	v, err := c.table.ReadView(ctx, directory, 0, 0)
	if err != nil {
		return nil, err
	}
	lease.finishTimeRead(v.DirectoryTime)
	return v, nil
}

// GetLeasedTimes returns the times of directory if lease, which may be nil, keeps them current at this instant. It then extends
// cacheLease to them, or clears it if the directory is busy: the next change would undo a refresh of the kernel's cache.
func (c *Cache) GetLeasedTimes(directory *Inode, lease *TimeLease, cacheLease *CacheLease) (_ meta.DirectoryTime, isCurrent bool) {
	if lease == nil || c.incarnation.Now() >= lease.getValidUntil(c) {
		return meta.DirectoryTime{}, false
	}
	c.table.updateCachedTimes(directory, lease.times)
	if cacheLease.times = lease; c.table.clock.GetAge(directory.lastTouch.Load()).Abs() < busyDirectoryWindow {
		*cacheLease = CacheLease{}
	}
	return lease.times.DirectoryTime, true
}

// GetLatestTimes returns the newest times seen of a directory, or nil.
func (n *Inode) GetLatestTimes() *meta.DirectoryTimeVersion { return n.times.latest.Load() }

// HasTouchedSince reports whether this node has written the times of the directory after version.
func (n *Inode) HasTouchedSince(version *meta.DirectoryTimeVersion) bool {
	return version.Revision < n.times.ownRevision.Load()
}

// GetLastTouch returns the timestamp of this node's latest change to the directory's entries, or 0.
func (n *Inode) GetLastTouch() int64 { return n.lastTouch.Load() }

// NoteTouch follows this node's write of the directory's times.
func (n *Inode) NoteTouch(timestamp, revision int64) {
	monotonic.RaiseTo(&n.lastTouch, timestamp)
	monotonic.RaiseTo(&n.times.ownRevision, revision)
}

// GetDirectoryKeys returns the key of the directory's record, and the touch of its times without a Value.
func (n *Inode) GetDirectoryKeys() (inodeKey string, touch kv.Touch) {
	keys := n.getDirectoryKeys()
	return keys.inode, keys.touch
}

// DelaysOtherCalls reports whether enough calls may wait for a change of directory at timestamp to justify another packet.
func (c *Cache) DelaysOtherCalls(directory *Inode, timestamp int64) bool {
	if c.incarnation.Client.IsCongested() {
		return directory.lookups.Load().hasWaiters(minCongestedWaiterCount)
	}
	return timestamp-directory.lastTouch.Load() < int64(busyDirectoryWindow) || directory.lookups.Load().hasWaiters(1)
}

// ReadRemovedDirectory returns the last attributes of a removed directory whose remembered record is record, which may be nil. It returns
// nil if a later removal has replaced them.
func (t *Table) ReadRemovedDirectory(ctx context.Context, n *Inode, record *meta.Inode) (*meta.Inode, error) {
	last := n.times.atRemoval.Load()
	if record != nil && record.Links == 0 { // This node has removed it.
		last = record
	} else if last == nil {
		pair, err := t.client.ReadKey(ctx, meta.GetRemovedDirectoryKey(n.number))
		if err != nil {
			return nil, err
		} else if last, err = meta.DecodeRemovedDirectory(pair, n.number); err != nil || last == nil {
			return nil, err
		}
	}
	n.times.atRemoval.Store(last)
	t.clock.AdvanceTo(last.ChangeTime)
	return last, nil
}
