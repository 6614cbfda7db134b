package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
)

// No reader reaches the end of an incomplete output without an error. The bytes for which a close or fsync has returned stay readable.

func (n *inode) mayLimitReads() bool {
	record := n.record.Load()
	return record != nil && completeness.MayLimitReads(record)
}

// findReadLimit returns a nil error if the remembered record limits no read of h. The error is for the reads that reach limit.
func (h *Handle) findReadLimit(s *session) (limit uint64, err error) {
	if !h.inode.mayLimitReads() {
		return 0, nil
	}
	record := h.inode.getMarkedRecord(s)
	if limit, isLimited := completeness.GetReadLimit(record, h.options.IsWritable); isLimited {
		return limit, newIncompleteFileError(record)
	}
	return 0, nil
}

// checkOpenForReading fails if no byte is readable, because the kernel answers the reads of an empty file by itself for a mapping or a copy.
// It lets a writable open succeed, whose O_TRUNC arrives later.
func (h *Handle) checkOpenForReading(ctx context.Context, s *session) error {
	if !h.inode.mayLimitReads() {
		return nil
	} else if _, err := s.getRecord(ctx, h.inode); err != nil {
		return err
	} else if err := h.inode.probeWriters(ctx, s, meta.NewFile); err != nil {
		return err
	}
	switch limit, err := h.findReadLimit(s); {
	case err == nil || h.options.IsWritable:
	case limit == 0:
		return err
	case h.inode.hasKernelPages(): // A copy would splice the pages that were filled before the revocation.
		return s.runDetached(ctx, h.inode, func() error { return s.releaseLock(h.inode) })
	}
	return nil
}

// limitRead follows a read that has returned length of requestedLength bytes at offset.
func (h *Handle) limitRead(ctx context.Context, offset uint64, length, requestedLength int) (int, error) {
	if !h.inode.mayLimitReads() {
		return length, nil
	}
	s := h.fs.session.Load()
	if h.hasReadUnfinishedFile.Store(true); length == 0 {
		if err := h.inode.probeWriters(ctx, s, meta.NewFile); err != nil {
			return 0, err
		}
	}
	limit, err := h.findReadLimit(s)
	if err == nil || (length == requestedLength && offset+uint64(length) <= limit) {
		return length, nil
	}
	return int(min(uint64(length), limit-min(limit, offset))), err
}

// checkPageFill requires the inode's mutex and a lock. A fill cannot be short, and the kernel sends none for the end of the file, so
// the page with the last readable byte fails too.
func (h *Handle) checkPageFill(s *session, offset uint64, length int) error {
	limit, err := h.findReadLimit(s)
	if limit = min(limit, h.inode.getWorkingRecord().Size); offset+uint64(max(length, pageset.PageBytes)) < limit {
		return nil
	}
	return err
}

// checkCloseAfterReads reports an incomplete output to a program that has stopped reading at its size, as tar and cp do.
func (h *Handle) checkCloseAfterReads() error {
	if h.options.IsWritable || !h.hasReadUnfinishedFile.Load() {
		return nil
	}
	_, err := h.findReadLimit(h.fs.session.Load())
	return err
}
