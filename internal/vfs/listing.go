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
	// exactOffsetLimit is how many offsets keep their own name. Later ones are counted from the
	// start of their page, so a listing of any size takes little memory.
	exactOffsetLimit = 1 << 16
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

	mutex wait.Mutex
	// page holds the entries from pageOffset on.
	page         []meta.Entry
	pageOffset   uint64
	pageRevision int64
	isLastPage   bool
	// previousNames has, for some offsets, the name of the entry before.
	previousNames map[uint64]string
}

// OpenListing opens a directory. The caller must Close it.
func (fs *FileSystem) OpenListing(number uint64) *Listing {
	return &Listing{fs: fs, directory: fs.table.acquire(number)}
}

// Close releases the listing.
func (l *Listing) Close() { l.fs.table.release(l.directory) }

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
	if offset == 0 || l.previousNames == nil {
		l.previousNames = map[uint64]string{}
		if err := l.readPage(ctx, dotEntryCount); err != nil {
			return err
		}
		s.noteListing(l.directory, l.page, l.pageRevision)
	}
	for dots := l.getDotEntries(); offset < dotEntryCount; offset++ {
		if !add(dots[offset]) {
			return nil
		}
	}
	if err := l.seek(ctx, offset); err != nil {
		return err
	}
	for _, entry := range l.page[min(offset-l.pageOffset, uint64(len(l.page))):] {
		if !add(DirectoryEntry{entry.Name, entry.Number, entry.Type}) {
			break
		}
	}
	return nil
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
		start := l.pageOffset + uint64(len(l.page))
		if offset < l.pageOffset {
			for start = offset; start > dotEntryCount && l.previousNames[start] == ""; {
				start--
			}
		} else if offset < start || l.isLastPage {
			return nil
		}
		if err := l.readPage(ctx, start); err != nil {
			return err
		}
	}
}

func (l *Listing) readPage(ctx context.Context, offset uint64) error {
	number := l.directory.number
	remaining := kv.Prefix(meta.ClassEntry.Key(number)).After(meta.EntryKey(number, l.previousNames[offset]))
	snapshot, err := l.fs.client.Read(ctx, kv.Get(meta.ClassInode.Key(number)), kv.Query{Span: remaining, Limit: entriesPerRead})
	if err != nil {
		return err
	}
	record, err := decodeLiveInode(snapshot.Results[0].GetFirst())
	if isGone(err) {
		return syscall.ENOENT
	} else if err != nil {
		return err
	}
	l.fs.observe(l.directory, record, snapshot.Revision)
	page := decodeEntries(snapshot.Results[1].Pairs)
	for index := range page {
		if next := offset + uint64(index) + 1; next < exactOffsetLimit || index == len(page)-1 {
			l.previousNames[next] = page[index].Name
		}
	}
	l.page, l.pageOffset, l.pageRevision, l.isLastPage = page, offset, snapshot.Revision, !snapshot.Results[1].More
	return nil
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
