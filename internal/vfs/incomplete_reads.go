package vfs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

// No reader reaches the end of an incomplete output without an error. The bytes for which a close or fsync has returned stay readable.

const leasePollInterval = 200 * time.Millisecond

func (n *inode) mayLimitReads() bool {
	record := n.GetRecord()
	return record != nil && completeness.MayLimitReads(record)
}

// getReadLimit is completeness.GetReadLimit, except for the mark of an unlinked file whose writers on this node have outlasted their incarnation.
func (n *inode) getReadLimit(record *meta.Inode, isWritable bool) (limit uint64, isLimited bool) {
	if mark := record.LostWrites; mark.State == meta.PossibleLoss && mark.Writer != 0 && mark.Writer == n.open.temporaryWriter.Load() {
		return 0, false
	}
	return completeness.GetReadLimit(record, isWritable)
}

// findReadLimit returns a nil error if the remembered record limits no read of h. The error is for the reads that reach limit.
func (h *Handle) findReadLimit(s *session) (limit uint64, err error) {
	if !h.inode.mayLimitReads() {
		return 0, nil
	}
	record := h.inode.getMarkedRecord(s)
	if limit, isLimited := h.inode.getReadLimit(record, h.options.IsWritable); isLimited {
		return h.reportedEnd.LowerLimit(limit), newIncompleteFileError(record)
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
	case h.inode.kernel.HasPages(): // A copy would splice the pages that were filled before the revocation.
		return s.runDetached(ctx, h.inode, func() error { return s.inodeLocks.Release(&h.inode.lock) })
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
	if err != nil {
		length = int(min(uint64(length), limit-min(limit, offset)))
	}
	if h.reportedEnd.NoteRead(offset, length, requestedLength); length == requestedLength {
		return length, nil
	}
	return length, err
}

// NoteFailedReadCall follows ErrIncompleteFile for a request at offset by a call of the read family. Once that has
// returned the error, the handle can read the bytes that were saved after a stat.
func (h *Handle) NoteFailedReadCall(offset uint64) { h.reportedEnd.NoteFailedCall(offset) }

// HasFailed reports whether every call on h fails, as after the loss of any process's advisory lock of its file.
func (h *Handle) HasFailed() bool { return h.getFailure() != nil }

// IsAtKnownEnd reports whether offset is the size of the last version that this node has seen, and no writer has left that unfinished.
func (h *Handle) IsAtKnownEnd(offset uint64) bool {
	record := h.inode.GetRecord()
	return record != nil && record.Size == offset && !record.SharedAppend && !completeness.MayLimitReads(record)
}

// NoteReportedSize precedes the reply to a stat of inode whose size includes the unreadable byte. No open handle then gets that
// byte before an error, even if another write saves it.
func (fs *FileSystem) NoteReportedSize(inode, size uint64) {
	n := fs.table.acquire(inode)
	defer fs.table.release(n)
	for _, h := range n.listHandles() {
		h.reportedEnd.NoteSize(size)
	}
}

// checkPageFill requires the inode's mutex and a lock. A fill cannot be short, and the kernel sends none for the end of the file, so
// the page with the last readable byte fails too. All handles share the pages, so the lowest of their limits applies.
func (h *Handle) checkPageFill(s *session, offset uint64, length int) error {
	limit, err := h.findReadLimit(s)
	if err == nil {
		return nil
	}
	for _, other := range h.inode.listHandles() {
		limit = other.reportedEnd.LowerLimit(limit)
	}
	if limit = min(limit, h.inode.data.GetWorkingRecord().Size); offset+uint64(max(length, pageset.PageBytes)) < limit {
		return nil
	}
	return err
}

// checkCloseAfterReads reports an incomplete output to a program that has stopped reading at its size, as tar and cp do.
func (h *Handle) checkCloseAfterReads(ctx context.Context) error {
	if h.options.IsWritable || !h.hasReadUnfinishedFile.Load() {
		return nil
	}
	s := h.fs.session.Load()
	_, err := h.findReadLimit(s)
	if err == nil {
		return nil
	}
	// Another node can have accepted the file since the last read. A truncation also removes the mark, but replaces what h has read.
	marked := h.inode.GetRecord()
	if current, readErr := s.getRecord(ctx, h.inode); readErr == nil && current.Size == marked.Size && current.ModifyTime == marked.ModifyTime {
		_, err = h.findReadLimit(s)
	}
	return err
}

// CheckEndOfRead follows a read, and returns ErrIncompleteFile if no byte is readable from end on.
func (h *Handle) CheckEndOfRead(end uint64) error {
	if limit, err := h.findReadLimit(h.fs.session.Load()); err != nil && end >= min(limit, h.inode.GetRecord().Size) {
		return err
	}
	return nil
}

// probeUntilLeaseLoss is probeWriters without the wait for a fence. It returns the writers that have lost their lease, and so will be revoked.
func (n *inode) probeUntilLeaseLoss(ctx context.Context, s *session) (expired []uint64, err error) {
	probeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var polling sync.WaitGroup
	polling.Go(func() {
		for len(expired) == 0 && wait.Sleep(probeContext, leasePollInterval) == nil {
			for _, writer := range n.listOtherWriters(s, meta.Update) {
				if pair, err := s.Client.ReadKey(probeContext, meta.ClassAlive.Key(writer)); err == nil && !pair.Exists() {
					expired = append(expired, writer)
				}
			}
		}
		cancel()
	})
	err = n.probeWriters(probeContext, s, meta.NewFile)
	cancel()
	if polling.Wait(); len(expired) > 0 { // Such a writer can have finished first.
		_, err = s.fs.table.ReadPartialView(ctx, &n.Inode, 0, 0, false)
	}
	return expired, err
}

// listFailedWriters returns the other nodes with an unfinished output whose end or silence the store records. It sends no probe, which
// would fence a node that has only paused.
func (n *inode) listFailedWriters(ctx context.Context, s *session) (failed []uint64, err error) {
	for _, writer := range n.listOtherWriters(s, meta.NewFile) {
		snapshot, err := s.Client.Read(ctx, kv.Get(meta.ClassAlive.Key(writer)), kv.Get(meta.ClassSilence.Key(writer)))
		if err != nil {
			return nil, err
		} else if !snapshot.Results[0].GetFirst().Exists() || meta.IsSilenceConfirmed(snapshot.Results[1].GetFirst()) {
			failed = append(failed, writer)
		}
	}
	if len(failed) > 0 { // Such a writer can have finished first.
		_, err = s.fs.table.ReadPartialView(ctx, &n.Inode, 0, 0, false)
	}
	return failed, err
}

// CheckSeekToEnd returns ErrIncompleteFile in place of the size of an incomplete output. A handle that only writes or that appends gets the size.
func (h *Handle) CheckSeekToEnd(ctx context.Context) error {
	if h.options.IsWriteOnly || h.options.IsAppend {
		return nil
	} else if err := h.getFailure(); err != nil || !h.inode.mayLimitReads() { // The size can lack the handle's lost writes.
		return err
	}
	s := h.fs.session.Load()
	if err := h.inode.probeWriters(ctx, s, meta.NewFile); err != nil {
		return err
	}
	_, err := h.findReadLimit(s)
	return err
}

// SizeUse tells which reads can follow a request for a file's attributes.
type SizeUse int

const (
	// SizeNotForReading is a permission check, or a stat of a write-only descriptor.
	SizeNotForReading SizeUse = iota
	// SizeForReading is a stat of a path or of a read-only descriptor.
	SizeForReading
	// SizeForUpdating is a stat of a descriptor with O_RDWR.
	SizeForUpdating
)

// HasUnreadableByte reports whether the caller of a stat with the result file must be told of one more byte, whose read fails. It calls
// classify only for another node's unfinished output, and for an incomplete one.
func (fs *FileSystem) HasUnreadableByte(ctx context.Context, file *Attributes, classify func() SizeUse) (bool, error) {
	if file.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return false, nil
	}
	s, n := fs.session.Load(), fs.table.acquire(file.Inode)
	defer fs.table.release(n)
	var expired []uint64
	isLimited := func(isWritable bool) bool {
		record := n.getMarkedRecord(s)
		completeness.MarkRevokedWriters(record, &s.fs.config.Volume, func(id uint64) bool { return slices.Contains(expired, id) })
		_, isLimited := n.getReadLimit(record, isWritable)
		return isLimited
	}
	if !n.mayLimitReads() || (len(n.listOtherWriters(s, meta.NewFile)) == 0 && !isLimited(false)) {
		return false, nil
	}
	use := classify()
	if use == SizeNotForReading {
		return false, nil
	}
	var err error
	if file.Size <= n.GetRecord().SavedSize {
		expired, err = n.probeUntilLeaseLoss(ctx, s)
	} else { // The size includes an unsaved byte, and a reader's open probes in time. But rsync opens no file whose size it has.
		expired, err = n.listFailedWriters(ctx, s)
	}
	if errors.Is(err, kv.ErrStoreFull) { // Nothing can show that the writer is alive, and a removal needs the stat.
		return true, nil
	}
	return err == nil && isLimited(use == SizeForUpdating), err
}
