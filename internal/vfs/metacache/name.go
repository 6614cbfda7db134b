package metacache

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

// NameKey is an entry of a directory.
type NameKey struct {
	Parent uint64
	Name   string
}

// GetEntryKey returns the key of the entry in the store.
func (k NameKey) GetEntryKey() string { return meta.EntryKey(k.Parent, k.Name) }

// IsNameOf reports whether record, which may be nil, carries this name.
func (k NameKey) IsNameOf(record *meta.Inode) bool {
	return record != nil && record.Parent == k.Parent && record.Name == k.Name
}

// CheckName returns syscall.ENAMETOOLONG for a name above meta.MaxNameLength.
func CheckName(name string) error {
	if len(name) > meta.MaxNameLength {
		return syscall.ENAMETOOLONG
	}
	return nil
}

// Entry is a name and the inode that it led to at an instant of AcquireEntry.
type Entry struct {
	// Inode is referenced, and the caller must release it.
	Inode *Inode
	read  entryRead
	// recordCopy is nil if the entry has none.
	recordCopy *meta.Inode
	// recordRead is set if ReadMissingRecordCopy has read recordCopy from the inode's key.
	recordRead  *entryRead
	isDirectory bool
}

// AcquireEntry resolves key, or returns syscall.ENOENT. It reads the store unless prefetched has a lease.
func (c *Cache) AcquireEntry(ctx context.Context, key NameKey, prefetched PrefetchedName) (Entry, error) {
	read, err := c.getEntry(ctx, key, prefetched)
	if err != nil {
		return Entry{}, err
	}
	if !read.pair.Exists() {
		c.table.forgetName(key)
		prefetched.noteAbsence()
		return Entry{}, syscall.ENOENT
	}
	entry, err := meta.DecodeEntry(read.pair)
	if err != nil {
		return Entry{}, err
	}
	n := c.table.Acquire(entry.Number)
	c.table.SetName(n, key)
	c.lockAheadOfScan(key, &entry)
	monotonic.RaiseTo(&n.linkedRevision, read.revision)
	return Entry{Inode: n, read: read, recordCopy: entry.Inode, isDirectory: entry.Type == syscall.S_IFDIR}, nil
}

// CacheRecordCopy remembers the entry's copy of the record under its read lease, and returns the current record. It returns nil if
// the entry has no copy, the inode is locked, or the record lacks shared appends.
func (c *Cache) CacheRecordCopy(entry *Entry) *meta.Inode {
	n, read := entry.Inode, &entry.read
	if entry.recordCopy == nil || n.GetMode() != Unlocked {
		return nil
	}
	var link *entryLease
	if entry.recordRead != nil {
		link, read = new(read.entryLease), entry.recordRead
	}
	// A version that this node published during the read is newer than the entry's copy.
	record := c.table.UpdateCachedRecord(n, entry.recordCopy, read.revision)
	if record.SharedAppend {
		return nil
	}
	if read.Duration > 0 && record.Revision == entry.recordCopy.Revision {
		n.leased.Store(&LeasedEntry{View: View{Revision: read.revision, Record: record, IsFromEntry: true}, entryLease: read.entryLease, link: link})
	}
	c.CountFreshRead(n, record)
	return record
}

// IsEntryUnchanged reads the entry again. It reports false after an error.
func (c *Cache) IsEntryUnchanged(ctx context.Context, entry *Entry) bool {
	current, err := c.incarnation.Client.ReadKey(ctx, entry.read.pair.Key)
	return err == nil && current.ModRevision == entry.read.pair.ModRevision
}
