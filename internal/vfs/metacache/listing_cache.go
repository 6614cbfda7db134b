package metacache

import (
	"context"
	"sync"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/dirpage"
)

// cachedListing has all entries of a directory with one page, at revision. It is current under a time lease whose
// times are not newer, because every change of an entry's name or inode increases them.
type cachedListing struct {
	page     dirpage.Page
	revision int64
}

const (
	// largeListingShare is the inverse of the share of the memory limit for largeListings.
	largeListingShare = 32
	// listingOverheadBytes covers the inode of a directory, which largeListings keeps in memory after its eviction.
	listingOverheadBytes = 2 << 10
)

// largeListings bounds the cached listings with over minReadAheadEntries, and drops the oldest first.
type largeListings struct {
	mutex     sync.Mutex
	queue     []largeListing
	byteCount int64
}

type largeListing struct {
	directory *Inode
	listing   *cachedListing
}

func (l largeListing) countBytes() int64 { return l.listing.page.CountBytes() + listingOverheadBytes }

func (l *largeListings) add(added largeListing, limitBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue, l.byteCount = append(l.queue, added), l.byteCount+added.countBytes()
	for l.byteCount > limitBytes {
		oldest := l.queue[0]
		oldest.directory.times.listing.CompareAndSwap(oldest.listing, nil)
		l.queue[0] = largeListing{}
		l.queue, l.byteCount = l.queue[1:], l.byteCount-oldest.countBytes()
	}
}

// cacheListing takes all entries of a directory whose children lock is held. An empty one is not cached, because it
// can be removed without a recall of its time lease.
func (c *Cache) cacheListing(directory *Inode, entries []meta.Entry, revision int64) {
	if len(entries) == 0 {
		return
	}
	listing := &cachedListing{dirpage.NewPage(entries), revision}
	if directory.times.listing.Store(listing); len(entries) > minReadAheadEntries {
		c.largeListings.add(largeListing{directory, listing}, c.config.MemoryLimit/largeListingShare)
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
		c.cacheListing(directory, entries, revision)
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
