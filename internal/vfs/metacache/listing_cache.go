package metacache

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/dirpage"
)

// cachedListing has all entries of a small directory at revision. It is current under a time lease whose
// times are not newer, because every change of an entry's name or inode increases them.
type cachedListing struct {
	page     dirpage.Page
	revision int64
}

// cacheListing takes all entries of a directory whose children lock is held. An empty one is not cached, because it
// can be removed without a recall of its time lease.
func (n *Inode) cacheListing(entries []meta.Entry, revision int64) {
	if len(entries) > 0 && len(entries) <= minReadAheadEntries {
		n.times.listing.Store(&cachedListing{dirpage.NewPage(entries), revision})
	}
}

// FindCachedListing returns the entries, without their records, that a directory had at an instant of the call, or nil.
func (c *Cache) FindCachedListing(ctx context.Context, directory *Inode) (entries []meta.Entry) {
	cached := directory.times.listing.Load()
	if cached == nil || c.table.findHeldChildrenLock(directory.number) == nil { // Without that lock, a scan needs the records.
		return nil
	}
	lease := c.FindTimeLease(directory.number)
	if lease == nil || lease.times.Revision > cached.revision {
		return nil
	}
	if err := c.confirmRecord(ctx, directory); err != nil || c.incarnation.Now() >= lease.getValidUntil(c) { // The record has the inode of "..".
		return nil
	}
	cached.page.VisitEntries(0, func(entry dirpage.Entry) bool {
		entries = append(entries, meta.Entry{Name: entry.Name, Number: entry.Inode, Type: entry.Type})
		return true
	})
	return entries
}

// NoteCompleteListing follows NoteListing if entries, which were read at revision, are all that directory has.
func (c *Cache) NoteCompleteListing(directory *Inode, entries []meta.Entry, revision int64) {
	if c.table.findHeldChildrenLock(directory.number) != nil {
		directory.cacheListing(entries, revision)
	}
}

// confirmRecord returns once the remembered record of directory has been current at an instant of the call.
func (c *Cache) confirmRecord(ctx context.Context, directory *Inode) error {
	isCached, err := c.LockIfCached(ctx, directory)
	if isCached {
		directory.Mutex.Unlock()
	} else if err == nil {
		_, err = c.GetUnlockedRecord(ctx, directory)
	}
	return err
}
