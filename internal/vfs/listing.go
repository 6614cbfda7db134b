package vfs

import (
	"context"
	"log/slog"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	entriesPerRead = 1024
	dotEntryCount  = 2
	// unknownInode is the number of no inode. It is not 0, which makes readdir(3) skip the entry.
	unknownInode = 1<<32 - 1
)

// DirectoryEntry is one result of a Listing.
type DirectoryEntry struct {
	Name  string
	Inode uint64
	Type  uint32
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
	names      listedNames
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
	l.fs.table.release(l.directory)
}

// Read passes the entries from offset on to add, until it returns false or a page ends. Offset 0
// starts afresh, and each entry advances the offset by 1.
func (l *Listing) Read(ctx context.Context, offset uint64, add func(DirectoryEntry) bool) error {
	s, err := l.fs.getSession(ctx)
	if err != nil {
		return err
	}
	if err := l.mutex.Lock(ctx); err != nil {
		return err
	}
	defer l.mutex.Unlock()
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
	if err := l.seek(ctx, offset); err != nil {
		return err
	}
	l.page.visitEntries(offset-l.pageOffset, add)
	return nil
}

func (l *Listing) loadFirstPage(ctx context.Context, s *session) error {
	l.names = listedNames{}
	if entries := s.findCachedListing(ctx, l.directory); entries != nil {
		l.setPage(dotEntryCount, entries, true)
		s.noteListing(l.directory, entries, 0)
		return nil
	}
	entries, revision, err := l.readPage(ctx, dotEntryCount)
	if err == nil {
		s.noteListing(l.directory, entries, revision)
	}
	if err == nil && l.isLastPage && l.fs.table.findHeldChildrenLock(l.directory.number) != nil {
		l.directory.cacheListing(entries, revision)
	}
	return err
}

func (l *Listing) setPage(offset uint64, entries []meta.Entry, isLast bool) {
	l.names.addPage(offset-dotEntryCount, entries)
	l.page, l.pageOffset, l.isLastPage = newListingPage(entries), offset, isLast
}

func (l *Listing) getDotEntries() [dotEntryCount]DirectoryEntry {
	parent := l.directory.number
	if record := l.directory.record.Load(); record != nil && record.Parent != 0 {
		parent = record.Parent
	}
	return [...]DirectoryEntry{{".", l.directory.number, syscall.S_IFDIR}, {"..", parent, syscall.S_IFDIR}}
}

// seek loads the page that holds offset, or the last page.
func (l *Listing) seek(ctx context.Context, offset uint64) error {
	for {
		start := l.pageOffset + l.page.entryCount
		if offset < l.pageOffset {
			for start = offset; start > dotEntryCount && l.findPreviousName(start) == ""; {
				start--
			}
		} else if offset < start || l.isLastPage {
			return nil
		}
		if _, _, err := l.readPage(ctx, start); err != nil {
			return err
		}
	}
}

func (l *Listing) readPage(ctx context.Context, offset uint64) (entries []meta.Entry, revision int64, err error) {
	number := l.directory.number
	remaining := kv.Prefix(meta.ClassEntry.Key(number)).After(meta.EntryKey(number, l.findPreviousName(offset)))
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

// findPreviousName returns the name of the entry before offset, or "" if that is unknown or a dot entry.
func (l *Listing) findPreviousName(offset uint64) string {
	if offset <= dotEntryCount {
		return ""
	}
	return l.names.findName(offset - dotEntryCount - 1)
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
