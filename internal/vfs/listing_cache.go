package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// cachedListing has all entries of a small directory at revision. It is current under a time lease whose
// times are not newer, because every change of an entry's name or inode increases them.
type cachedListing struct {
	page     listingPage
	revision int64
}

// cacheListing takes all entries of a directory whose children lock is held. An empty one is not cached, because it
// can be removed without a recall of its time lease.
func (n *inode) cacheListing(entries []meta.Entry, revision int64) {
	if len(entries) > 0 && len(entries) <= minReadAheadEntries {
		n.times.listing.Store(&cachedListing{newListingPage(entries), revision})
	}
}

// findCachedListing returns the entries, without their records, that a directory had at an instant of the call, or nil.
func (s *session) findCachedListing(ctx context.Context, directory *inode) (entries []meta.Entry) {
	cached := directory.times.listing.Load()
	if cached == nil || s.fs.table.findHeldChildrenLock(directory.number) == nil { // Without that lock, a scan needs the records.
		return nil
	}
	lease := s.findTimeLease(directory.number)
	if lease == nil || lease.times.Revision > cached.revision {
		return nil
	}
	if _, err := s.getRecord(ctx, directory); err != nil || s.Now() >= lease.getValidUntil(s) { // The record has the inode of "..".
		return nil
	}
	cached.page.visitEntries(0, func(entry DirectoryEntry) bool {
		entries = append(entries, meta.Entry{Name: entry.Name, Number: entry.Inode, Type: entry.Type})
		return true
	})
	return entries
}
