package vfs

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
)

// FindBoundary returns the first offset from offset on that holds data, or if not seeksData that
// lies in a hole or at the end of the file. Holes are whole chunks. It returns syscall.ENXIO if
// there is none.
func (h *Handle) FindBoundary(ctx context.Context, offset uint64, seeksData bool) (uint64, error) {
	s, err := h.getSession(ctx)
	if err != nil {
		return 0, err
	}
	if err := s.inodeLocks.ReleaseIfMapped(&h.inode.lock); err != nil {
		return 0, err
	}
	if err := h.publishWrites(ctx); err != nil {
		return 0, err
	}
	attributes, err := s.getAttributesWithStores(ctx, h.inode)
	if err == nil {
		err = s.WaitUntilValid(ctx) // As in ReadFromView.
	}
	if err != nil {
		return 0, err
	} else if err := h.CheckSeekToEnd(ctx); err != nil { // A copy that skips holes would end without a read.
		return 0, err
	} else if offset >= attributes.Size {
		return 0, syscall.ENXIO
	}
	if record := h.inode.GetRecord(); record.Size == attributes.Size {
		if boundary, err := s.reader.FindBoundary(ctx, record, offset, seeksData); !errors.Is(err, kv.ErrConflict) {
			return boundary, err
		}
	}
	// The file is changing. Reporting all of it as data is always right.
	if seeksData {
		return offset, nil
	}
	return attributes.Size, nil
}
