package vfs

import (
	"context"
	"log/slog"
	"sort"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	entriesPerRead = 1024
	dotEntryCount  = 2
	// listingMemoryShare is the inverse of the share of the memory limit that the pages of idle listings can take.
	listingMemoryShare = 8
	// unknownInode is the number of no inode. It is not 0, which makes readdir(3) skip the entry.
	unknownInode = 1<<32 - 1
	// removedInode is that of the empty entry in place of a removed name, which keeps the offsets of the later ones.
	removedInode = 0
)

// DirectoryEntry is one result of a Listing.
type DirectoryEntry struct {
	Name  string
	Inode uint64
	Type  uint32
	// NextOffset continues the listing after this entry.
	NextOffset uint64
}

// Listing is an open directory. It returns names in order, and each page is a fresh read, so a name
// that exists throughout appears exactly once.
type Listing struct {
	fs        *FileSystem
	directory *inode
	// handle is set by TrackOwner.
	handle *Handle

	mutex wait.Mutex
	// page holds the entries from pageOffset on.
	page       listingPage
	pageOffset uint64
	isLastPage bool
	// countedBytes is the part of FileSystem.listingBytes that is for page.
	countedBytes int64
	// ranges has the pages since offset 0, except empty ones.
	ranges []listedRange
}

// OpenListing opens a directory. The caller must Close it.
func (fs *FileSystem) OpenListing(number uint64) *Listing {
	return &Listing{fs: fs, directory: fs.table.acquire(number)}
}

// TrackOwner keeps the kernel's copy of the directory's owner and ACLs current until Close.
func (l *Listing) TrackOwner(ctx context.Context) error {
	s, err := l.fs.getSession(ctx)
	if err != nil {
		return err
	}
	h := &Handle{fs: l.fs, inode: l.directory}
	if err := s.addHandle(ctx, h); isGone(err) {
		return nil
	} else if err != nil {
		return err
	}
	l.handle = h
	return s.trackOwner(ctx, l.directory)
}

// Close releases the listing.
func (l *Listing) Close() {
	if l.handle != nil {
		l.fs.removeHandle(l.handle)
		l.directory.cancelPinIfClosed()
	}
	l.fs.listingBytes.Add(-l.countedBytes)
	l.fs.table.release(l.directory)
}

// Read passes the entries from offset on to add, until it returns false or a page ends. Offset 0
// starts afresh.
func (l *Listing) Read(ctx context.Context, offset uint64, add func(DirectoryEntry) bool) error {
	s, err := l.fs.getSession(ctx)
	if err != nil {
		return err
	}
	if err := l.mutex.Lock(ctx); err != nil {
		return err
	}
	defer l.mutex.Unlock()
	defer l.limitPageMemory()
	if offset == 0 || l.pageOffset == 0 {
		if err := l.loadFirstPage(ctx, s); err != nil {
			return err
		}
	}
	for dots := l.getDotEntries(); offset < dotEntryCount; offset++ {
		if !add(dots[offset]) {
			return nil
		}
	}
	for hasEntry := false; ; offset = l.pageOffset + l.page.entryCount {
		if err := l.seek(ctx, offset); err != nil {
			return err
		}
		l.page.visitEntries(offset-l.pageOffset, func(entry DirectoryEntry) bool {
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
	var pageBytes int64
	if l.page.entryCount > 0 {
		pageBytes = int64(len(l.page.packed.Value()))
	}
	if l.fs.listingBytes.Add(pageBytes-l.countedBytes) > l.fs.config.MemoryLimit/listingMemoryShare && pageBytes > 0 {
		l.fs.listingBytes.Add(-pageBytes)
		l.page, l.isLastPage, pageBytes = newListingPage(nil), false, 0
	}
	l.countedBytes = pageBytes
}

func (l *Listing) loadFirstPage(ctx context.Context, s *session) error {
	l.ranges, l.pageOffset = nil, 0
	if err := l.fs.creations.waitInDirectory(ctx, l.directory.number); err != nil {
		return err
	}
	if entries := s.findCachedListing(ctx, l.directory); entries != nil {
		l.setPage(dotEntryCount, entries, true)
		s.noteListing(l.directory, entries, 0)
		return nil
	}
	entries, revision, err := l.readPage(ctx)
	if err == nil {
		s.noteListing(l.directory, entries, revision)
	}
	if err == nil && l.isLastPage && l.fs.table.findHeldChildrenLock(l.directory.number) != nil {
		l.directory.cacheListing(entries, revision)
	}
	return err
}

func (l *Listing) setPage(offset uint64, entries []meta.Entry, isLast bool) {
	if len(entries) > 0 {
		l.ranges = append(l.ranges, newListedRange(offset, entries))
	}
	l.page, l.pageOffset, l.isLastPage = newListingPage(entries), offset, isLast
}

func (l *Listing) getDotEntries() [dotEntryCount]DirectoryEntry {
	parent := l.directory.number
	if record := l.directory.record.Load(); record != nil && record.Parent != 0 {
		parent = record.Parent
	}
	return [...]DirectoryEntry{{".", l.directory.number, syscall.S_IFDIR, 1}, {"..", parent, syscall.S_IFDIR, dotEntryCount}}
}

// seek loads the page that holds offset, or the last page.
func (l *Listing) seek(ctx context.Context, offset uint64) (err error) {
	for err == nil && (offset < l.pageOffset || (offset >= l.pageOffset+l.page.entryCount && !l.isLastPage)) {
		if index := sort.Search(len(l.ranges), func(index int) bool { return l.ranges[index].endOffset > offset }); index < len(l.ranges) {
			err = l.rereadPage(ctx, index)
		} else {
			_, _, err = l.readPage(ctx)
		}
	}
	return err
}

// getRangeStart returns the offset of the range at index, and the keys from there to the end of the directory.
func (l *Listing) getRangeStart(index int) (offset uint64, remaining kv.Span) {
	previous, number := listedRange{endOffset: dotEntryCount}, l.directory.number
	if index > 0 {
		previous = l.ranges[index-1]
	}
	return previous.endOffset, kv.Prefix(meta.ClassEntry.Key(number)).After(meta.EntryKey(number, previous.lastName))
}

// rereadPage loads the page of the range at index.
func (l *Listing) rereadPage(ctx context.Context, index int) error {
	listed := l.ranges[index]
	offset, span := l.getRangeStart(index)
	span.End = meta.EntryKey(l.directory.number, listed.lastName) + "\x00"
	for entries := make([]meta.Entry, listed.countEntries()); ; {
		snapshot, err := l.fs.client.Read(ctx, kv.Query{Span: span, Limit: entriesPerRead})
		if err != nil {
			return err
		}
		result := snapshot.Results[0]
		if listed.placeEntries(entries, decodeEntries(result.Pairs)); !result.More {
			l.page, l.pageOffset, l.isLastPage = newListingPage(entries), offset, false
			return nil
		}
		span = span.After(result.Pairs[len(result.Pairs)-1].Key)
	}
}

// readPage loads the page after the last range.
func (l *Listing) readPage(ctx context.Context) (entries []meta.Entry, revision int64, err error) {
	number := l.directory.number
	offset, remaining := l.getRangeStart(len(l.ranges))
	snapshot, err := l.fs.client.Read(ctx, kv.Get(meta.ClassInode.Key(number)), kv.Query{Span: remaining, Limit: entriesPerRead})
	if err != nil {
		return nil, 0, err
	}
	record, err := decodeLiveInode(snapshot.Results[0].GetFirst())
	if isGone(err) {
		return nil, 0, syscall.ENOENT
	} else if err != nil {
		return nil, 0, err
	}
	l.fs.observe(l.directory, record, snapshot.Revision)
	entries = decodeEntries(snapshot.Results[1].Pairs)
	l.setPage(offset, entries, !snapshot.Results[1].More)
	return entries, snapshot.Revision, nil
}

// decodeEntries returns only the name of a corrupt entry, whose lookup reports the error.
func decodeEntries(pairs []kv.Pair) []meta.Entry {
	entries := make([]meta.Entry, len(pairs))
	for index, pair := range pairs {
		var err error
		if entries[index], err = meta.DecodeEntry(pair); err != nil {
			slog.Warn("a directory has a corrupt entry; run leasefs fsck", "error", err)
			entries[index] = meta.Entry{Name: meta.GetEntryName(pair.Key), Number: unknownInode}
		}
	}
	return entries
}
