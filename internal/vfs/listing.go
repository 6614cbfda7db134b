package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/vfs/namespace"
)

// listingMemoryShare is the inverse of the share of the memory limit that the pages of idle listings can take.
const listingMemoryShare = 8

// Listing is an open directory.
type Listing struct {
	fs        *FileSystem
	directory *inode
	entries   *namespace.Listing
}

// OpenListing opens a directory. The caller must Close it.
func (fs *FileSystem) OpenListing(number uint64) *Listing {
	directory := fs.table.acquire(number)
	return &Listing{fs: fs, directory: directory, entries: fs.listings.Open(&directory.Inode)}
}

// Read is namespace.Listing.Read.
func (l *Listing) Read(ctx context.Context, offset uint64, add func(DirectoryEntry) bool) error {
	s, err := l.fs.getSession(ctx)
	if err != nil {
		return err
	}
	return l.entries.Read(ctx, s.metadata, offset, add)
}

// Close releases the listing.
func (l *Listing) Close() {
	l.entries.Close()
	l.fs.table.release(l.directory)
}
