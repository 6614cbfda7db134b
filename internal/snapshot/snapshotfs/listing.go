package snapshotfs

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// listing is an open directory. The server calls one method at a time.
type listing struct {
	directory *node
	// offset counts the entries that precede remaining.
	offset    uint64
	remaining kv.Span
}

func (n *node) startListing() listing {
	return listing{directory: n, remaining: meta.ClassEntry.GetSpan(n.record.Number)}
}

func (n *node) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return new(n.startListing()), 0, 0
}

// Readdirent returns nil after the last entry.
func (l *listing) Readdirent(request context.Context) (*fuse.DirEntry, syscall.Errno) {
	ctx, cancel := l.directory.watchCaller(request)
	defer cancel()
	entry, err := l.readNextEntry(ctx)
	if err != nil {
		return nil, l.directory.reportError(err)
	} else if entry.Name == "" {
		return nil, 0
	}
	l.offset++
	return &fuse.DirEntry{Name: entry.Name, Ino: entry.Number, Mode: entry.Type, Off: l.offset}, 0
}

func (l *listing) readNextEntry(ctx context.Context) (meta.Entry, error) {
	switch record := l.directory.record; l.offset {
	case 0:
		return meta.Entry{Name: ".", Number: record.Number, Type: syscall.S_IFDIR}, nil
	case 1:
		return meta.Entry{Name: "..", Number: max(record.Parent, meta.RootInode), Type: syscall.S_IFDIR}, nil
	}
	for pair, err := range l.directory.reader.Scan(ctx, l.remaining) {
		if err != nil {
			return meta.Entry{}, err
		}
		l.remaining = l.remaining.After(pair.Key)
		return meta.DecodeEntry(pair)
	}
	return meta.Entry{}, nil
}

func (l *listing) Seekdir(ctx context.Context, offset uint64) syscall.Errno {
	if offset < l.offset {
		*l = l.directory.startListing()
	}
	for l.offset < offset {
		if entry, errno := l.Readdirent(ctx); entry == nil {
			return errno
		}
	}
	return 0
}
