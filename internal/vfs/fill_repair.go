package vfs

import (
	"context"
	"io"
	"syscall"
)

const publishedWindowBytes = 1 << 20

// repairFill is kernelcopy.File.RepairFill. It reads published data, because earlier writes are published before the stores that
// announce them. The kernel has locked the pages of data, so a recall may hold the inode's mutex.
func (s *session) repairFill(ctx context.Context, n *inode, data []byte) error {
	record := n.GetRecord()
	var sibling *inode
	err := n.kernel.RepairFill(record.Name, data, s.newPublishedReader(ctx, n), func(name string) (io.ReaderAt, error) {
		if record.Parent == 0 {
			return nil, syscall.ENOENT
		}
		attributes, err := s.fs.Lookup(ctx, record.Parent, name)
		if err != nil {
			return nil, err
		} else if attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
			return nil, syscall.ENOENT
		}
		sibling = s.fs.table.acquire(attributes.Inode)
		return s.newPublishedReader(ctx, sibling), nil
	})
	if sibling != nil {
		s.fs.table.release(sibling)
	}
	return err
}

// publishedReader is an io.ReaderAt for small reads in ascending order. It takes no lock or mutex of its file.
type publishedReader struct {
	readWindow   func(offset uint64, destination []byte) (int, error)
	window       []byte
	windowOffset int64
}

func (s *session) newPublishedReader(ctx context.Context, n *inode) *publishedReader {
	return &publishedReader{window: make([]byte, 0, publishedWindowBytes), readWindow: func(offset uint64, destination []byte) (int, error) {
		defer s.horizon.Release(s.horizon.Acquire())
		return s.readPublished(ctx, n, offset, destination)
	}}
}

func (r *publishedReader) ReadAt(destination []byte, offset int64) (int, error) {
	if offset < r.windowOffset || offset+int64(len(destination)) > r.windowOffset+int64(len(r.window)) {
		length, err := r.readWindow(uint64(offset), r.window[:cap(r.window)])
		if r.window, r.windowOffset = r.window[:length], offset; err != nil {
			return 0, err
		}
	}
	length := copy(destination, r.window[offset-r.windowOffset:])
	if length < len(destination) {
		return length, io.EOF
	}
	return length, nil
}
