package namespace

import (
	"context"
	"sort"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/dirpage"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	entriesPerRead = 1024
	dotEntryCount  = 2
	// removedInode is that of the empty entry in place of a removed name, which keeps the offsets of the later ones.
	removedInode = 0
)

// Listings is what the open directories of a node share. It outlives an incarnation.
type Listings struct {
	Client *kv.Client
	Table  *metacache.Table
	// LimitBytes bounds the pages of idle listings.
	LimitBytes int64
	Creations  *Creations

	byteCount atomic.Int64
}

// Open takes a directory that stays referenced until the listing's Close.
func (listings *Listings) Open(directory *metacache.Inode) *Listing {
	return &Listing{listings: listings, directory: directory}
}

// Close releases the page.
func (l *Listing) Close() { l.listings.byteCount.Add(-l.countedBytes) }

// Listing is an open directory. It returns names in order, and each page is a fresh read, so a name
// that exists throughout appears exactly once.
type Listing struct {
	listings  *Listings
	directory *metacache.Inode

	mutex wait.Mutex
	// page holds the entries from pageOffset on.
	page       dirpage.Page
	pageOffset uint64
	isLastPage bool
	// countedBytes is the part of Listings.byteCount that is for page.
	countedBytes int64
	// ranges has the pages since offset 0, except empty ones.
	ranges []dirpage.Range
}

// Read passes the entries from offset on to add, until it returns false or a page ends. Offset 0
// starts afresh.
func (l *Listing) Read(ctx context.Context, cache *metacache.Cache, offset uint64, add func(dirpage.Entry) bool) error {
	if err := l.mutex.Lock(ctx); err != nil {
		return err
	}
	defer l.mutex.Unlock()
	defer l.limitPageMemory()
	if offset == 0 || l.pageOffset == 0 {
		if err := l.loadFirstPage(ctx, cache); err != nil {
			return err
		}
	}
	for dots := l.getDotEntries(); offset < dotEntryCount; offset++ {
		if !add(dots[offset]) {
			return nil
		}
	}
	for hasEntry := false; ; offset = l.pageOffset + l.page.CountEntries() {
		if err := l.seek(ctx, offset); err != nil {
			return err
		}
		l.page.VisitEntries(offset-l.pageOffset, func(entry dirpage.Entry) bool {
			if offset++; entry.Inode == removedInode {
				return true
			}
			entry.NextOffset, hasEntry = offset, true
			return add(entry)
		})
		if hasEntry || l.isLastPage {
			return nil
		}
	}
}

// limitPageMemory drops the page if all listings together exceed their share. The next Read then loads it again.
func (l *Listing) limitPageMemory() {
	pageBytes := l.page.CountBytes()
	if l.listings.byteCount.Add(pageBytes-l.countedBytes) > l.listings.LimitBytes && pageBytes > 0 {
		l.listings.byteCount.Add(-pageBytes)
		l.page, l.isLastPage, pageBytes = dirpage.NewPage(nil), false, 0
	}
	l.countedBytes = pageBytes
}

func (l *Listing) loadFirstPage(ctx context.Context, cache *metacache.Cache) error {
	l.ranges, l.pageOffset = nil, 0
	if err := l.listings.Creations.waitInDirectory(ctx, l.directory.GetNumber()); err != nil {
		return err
	}
	if entries := cache.FindCachedListing(ctx, l.directory); entries != nil {
		l.setPage(dotEntryCount, entries, true)
		cache.NoteListing(l.directory, entries, 0)
		return nil
	}
	remembersEntries := cache.HasChildrenLock(l.directory)
	entries, revision, err := l.readPage(ctx, remembersEntries)
	if err == nil && remembersEntries {
		cache.NoteListing(l.directory, entries, revision)
	} else if err == nil {
		cache.NoteListing(l.directory, entries, 0)
	}
	if err == nil && l.isLastPage {
		cache.NoteCompleteListing(l.directory, entries, revision)
	}
	return err
}

func (l *Listing) setPage(offset uint64, entries []meta.Entry, isLast bool) {
	if len(entries) > 0 {
		l.ranges = append(l.ranges, dirpage.NewRange(offset, entries))
	}
	l.page, l.pageOffset, l.isLastPage = dirpage.NewPage(entries), offset, isLast
}

func (l *Listing) getDotEntries() [dotEntryCount]dirpage.Entry {
	parent := l.directory.GetNumber()
	if record := l.directory.GetRecord(); record != nil && record.Parent != 0 {
		parent = record.Parent
	}
	return [...]dirpage.Entry{
		{Name: ".", Inode: l.directory.GetNumber(), Type: syscall.S_IFDIR, NextOffset: 1},
		{Name: "..", Inode: parent, Type: syscall.S_IFDIR, NextOffset: dotEntryCount},
	}
}

// seek loads the page that holds offset, or the last page.
func (l *Listing) seek(ctx context.Context, offset uint64) (err error) {
	for err == nil && (offset < l.pageOffset || (offset >= l.pageOffset+l.page.CountEntries() && !l.isLastPage)) {
		if index := sort.Search(len(l.ranges), func(index int) bool { return l.ranges[index].EndOffset > offset }); index < len(l.ranges) {
			err = l.rereadPage(ctx, index)
		} else {
			_, _, err = l.readPage(ctx, false)
		}
	}
	return err
}

// getRangeStart returns the offset of the range at index, and the keys from there to the end of the directory.
func (l *Listing) getRangeStart(index int) (offset uint64, remaining kv.Span) {
	previous, number := dirpage.Range{EndOffset: dotEntryCount}, l.directory.GetNumber()
	if index > 0 {
		previous = l.ranges[index-1]
	}
	return previous.EndOffset, kv.Prefix(meta.ClassEntry.Key(number)).After(meta.EntryKey(number, previous.LastName))
}

// rereadPage loads the page of the range at index.
func (l *Listing) rereadPage(ctx context.Context, index int) error {
	listed := l.ranges[index]
	offset, span := l.getRangeStart(index)
	span.End = meta.EntryKey(l.directory.GetNumber(), listed.LastName) + "\x00"
	for entries := make([]meta.Entry, listed.CountEntries()); ; {
		snapshot, err := l.listings.Client.Read(ctx, kv.Query{Span: span, Limit: entriesPerRead, IsUntracked: true})
		if err != nil {
			return err
		}
		result := snapshot.Results[0]
		if listed.PlaceEntries(entries, dirpage.DecodeEntries(result.Pairs)); !result.More {
			l.page, l.pageOffset, l.isLastPage = dirpage.NewPage(entries), offset, false
			return nil
		}
		span = span.After(result.Pairs[len(result.Pairs)-1].Key)
	}
}

// readPage loads the page after the last range. A listing gives the kernel no inode, so it makes this node a recipient of the broadcasts for
// its entries only with remembersEntries, which lets them answer lookups.
func (l *Listing) readPage(ctx context.Context, remembersEntries bool) (entries []meta.Entry, revision int64, err error) {
	number := l.directory.GetNumber()
	offset, remaining := l.getRangeStart(len(l.ranges))
	snapshot, err := l.listings.Client.Read(ctx, kv.Get(meta.ClassInode.Key(number)), kv.Query{Span: remaining, Limit: entriesPerRead, IsUntracked: !remembersEntries})
	if err != nil {
		return nil, 0, err
	}
	record, err := metacache.DecodeLiveInode(snapshot.Results[0].GetFirst())
	if metacache.IsGone(err) {
		return nil, 0, syscall.ENOENT
	} else if err != nil {
		return nil, 0, err
	}
	l.listings.Table.UpdateCachedRecord(l.directory, record, snapshot.Revision)
	entries = dirpage.DecodeEntries(snapshot.Results[1].Pairs)
	l.setPage(offset, entries, !snapshot.Results[1].More)
	return entries, snapshot.Revision, nil
}
