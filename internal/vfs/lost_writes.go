package vfs

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// An incomplete file keeps its mark until it is truncated to size 0, or until meta.LostWritesXattr is removed. Meanwhile neither
// it nor a directory above it gets a new name. incomplete_reads.go has the reads that fail.

func newIncompleteFileError(record *meta.Inode) error {
	return fmt.Errorf("inode %d %q: %w", record.Number, record.Name, ErrIncompleteFile)
}

// reportLostWrites marks the file and fails its writers.
func (s *session) reportLostWrites(n *inode, cause error) {
	switch {
	case s.Lifetime.Err() != nil:
		n.completeness.NoteLoss(meta.PossibleLoss)
	case n.open.hasHandle(func(h *Handle) bool { return h.reportsFailure.Load() && h.getFailure() == nil }):
		n.completeness.NoteLoss(meta.ConfirmedLoss)
	default:
		n.completeness.NoteLoss(meta.UnreportedLoss)
	}
	if pages := n.kernel.GetPages(); pages != nil {
		pages.CancelRepair()
	}
	for _, h := range n.listHandles() {
		h.reportLostUpdate()
	}
	s.fs.lostBufferCount.Add(1)
	reportFailedPublication(n, cause)
}

// reportLostUpdate omits the holders of locks: a fence kills them, so their database recovers as after a crash.
func (h *Handle) reportLostUpdate() {
	if h.allowsWritableMapping() && h.HasChangedFile() && h.inode.completeness.HasUnlockedWriter(&h.writer) {
		h.fs.config.Kernel.NoteLostUpdate(h.inode.GetNumber(), []uint32{h.writerProcess.Load(), h.options.PID})
	}
}

// CheckNotMarked returns ErrIncompleteFile if the file is marked.
func (h *Handle) CheckNotMarked(ctx context.Context) error {
	s, err := h.getSession(ctx)
	if err != nil {
		return err
	}
	record, err := s.getRecordWithLostWrites(ctx, h.inode)
	if err == nil && completeness.IsMarked(record) {
		return newIncompleteFileError(record)
	}
	return err
}

func reportFailedPublication(n *inode, cause error) {
	slog.Warn("buffered writes were not published", "inode", n.GetNumber(), "error", cause)
	metrics.FailedPublication.Inc()
	n.failWriters(cause)
}

// syncChanges is the Sync of a handle that has changed the file. It fails if its own changes are lost, and once for a
// loss that has failed no Sync or Write yet, as on a local file system. If it always failed, no database could recover.
// Unless coversOtherNodes, its success says nothing about their writes, so it leaves the loss of a fenced one to a later call.
func (h *Handle) syncChanges(ctx context.Context, coversOtherNodes bool) error {
	if err := h.syncOwnChanges(ctx); err != nil {
		return err
	}
	record := h.inode.GetRecord()
	if record == nil {
		return nil
	}
	isLogAppender := h.options.IsAppend && (record.IsSharedLog || record.SharedAppend)
	if (isLogAppender || !coversOtherNodes) && record.LostWrites.State != meta.UnreportedLoss {
		return nil
	}
	return h.fs.session.Load().takeUnreportedLoss(ctx, h.inode)
}

func (h *Handle) syncOwnChanges(ctx context.Context) error {
	h.reportsFailure.Store(true)
	err := h.publishWrites(ctx)
	h.reportsFailure.Store(err != nil && ctx.Err() == nil)
	return err
}

// takeUnreportedLoss returns an error if the remembered record has a loss that must fail one fsync, and stores that it is reported.
func (s *session) takeUnreportedLoss(ctx context.Context, n *inode) error {
	record := n.GetRecord()
	if record == nil || !completeness.MayBeIncomplete(record) {
		return nil
	} else if record = n.getMarkedRecord(s); !completeness.MayNeedReport(record) {
		return nil
	}
	mayRejoin := func(incarnation uint64) (bool, error) {
		pair, err := s.Client.ReadKey(ctx, meta.RetainedPins.GetKey(incarnation))
		return pair.Exists(), err
	}
	var isDue bool
	err := s.transactions.Run(ctx, func(t *txn.Transaction) error {
		records, err := t.Edit(&n.Inode)
		if err == nil {
			isDue, err = completeness.TakeReport(records[0], mayRejoin)
		}
		return err
	})
	if err == nil && (isDue || record.LostWrites.State == meta.UnreportedLoss) {
		return newIncompleteFileError(record)
	}
	return err
}

// checkOtherWriters is the Sync of a handle that has changed nothing, and so asks about the writes of other handles.
func (h *Handle) checkOtherWriters(ctx context.Context) error {
	s, err := h.getSession(ctx)
	if err != nil {
		return err
	}
	record, err := s.getRecordWithLostWrites(ctx, h.inode)
	if err == nil && h.options.IsWritable {
		err = s.takeUnreportedLoss(ctx, h.inode)
	}
	switch {
	case err != nil:
		return err
	case !completeness.AllowsSync(record, h.options.IsWritable):
		return newIncompleteFileError(record)
	case completeness.HasUnsavedBytes(record) && !completeness.IsMarked(record): // The Sync has published another node's output.
		h.inode.completeness.NoteSave()
		if err := s.storeCompleteness(ctx, h.inode, filedata.KeepLock); err != nil {
			return err
		}
	}
	return s.propagateSize(ctx, h.inode)
}

// getRecordWithLostWrites returns once the other nodes have published their buffers, or the file is marked.
func (s *session) getRecordWithLostWrites(ctx context.Context, n *inode) (*meta.Inode, error) {
	if err := s.appendLog.WaitForAppenders(ctx, n.GetNumber(), func() bool { return false }); err != nil {
		return nil, err
	}
	if _, err := s.getRecord(ctx, n); err != nil {
		return nil, err
	} else if err := n.probeWriters(ctx, s, meta.Update); err != nil {
		return nil, err
	}
	if n.GetRecord().Writer != 0 {
		if err := s.inodeLocks.LockShared(ctx, &n.lock); err != nil {
			return nil, err
		}
		defer n.Mutex.Unlock()
	}
	return n.getMarkedRecord(s), nil
}

// getMarkedRecord returns the remembered record, with the marks of this node's unstored loss and of the writers that are known to be revoked.
func (n *inode) getMarkedRecord(s *session) *meta.Inode {
	loss := n.completeness.GetLoss() // It may be stored after the load of the record.
	record := n.GetRecord().Clone()
	completeness.MarkRevokedWriters(record, &s.fs.config.Volume, s.IsKnownRevoked)
	loss.Mark(record, s.ID)
	return record
}
