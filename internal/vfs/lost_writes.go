package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
)

// A file that has lost buffered writes carries meta.LostWrites until it is truncated to size 0, or until
// meta.LostWritesXattr is removed. Meanwhile it gets no new name.
//
// Writes are buffered under the exclusive lock, and no other node can miss their loss: the commit that
// releases the lock carries the mark, and a lock that was never released counts as one. For shared
// appends, the appender key has the role of the lock.

// ErrIncompleteFile fails a rename, link or Sync of a file that is marked with meta.LostWrites.
var ErrIncompleteFile = errors.New("the file may have lost buffered writes (see 'leasefs lost-writes --help')")

// bufferOutcome is what a node knows about the end of its buffered writes, and has not yet stored.
type bufferOutcome struct {
	writer uint64
	isLost bool
	// heldLock means that writer had the exclusive lock, so that the record shows whether the outcome still applies.
	heldLock bool
}

// applyTo accepts a nil receiver.
func (o *bufferOutcome) applyTo(record *meta.Inode) {
	switch mark := &record.LostWrites; {
	case o == nil:
	case !o.isLost && *mark == meta.LostWrites{State: meta.PossibleLoss, Writer: o.writer}:
		*mark = meta.LostWrites{}
	case o.isLost && (!o.heldLock || record.Writer == o.writer || mark.State != meta.NoLoss):
		mark.Add(meta.ConfirmedLoss, o.writer)
	}
}

// updateLostWrites brings the mark up to date in a copy of the record of an inode that no other member has locked
// exclusively. It returns the outcome that a commit of record stores.
func (n *inode) updateLostWrites(record *meta.Inode) *bufferOutcome {
	if n.getMode() != exclusive {
		record.RemoveRevokedWriter()
	}
	outcome := n.unstoredOutcome.Load()
	outcome.applyTo(record)
	return outcome
}

// reportLostWrites marks the file and fails its writers.
func (s *session) reportLostWrites(n *inode, cause error) {
	n.unstoredOutcome.Store(&bufferOutcome{writer: s.ID, isLost: true, heldLock: n.getMode() == exclusive})
	reportFailedPublication(n, cause)
}

func reportFailedPublication(n *inode, cause error) {
	slog.Warn("buffered writes were not published", "inode", n.number, "error", cause)
	metrics.FailedPublication.Inc()
	n.failWriters(cause)
}

// noteLostLock lets the next session remove the mark that a lost exclusive lock leaves, unless writes were lost too.
func (s *session) noteLostLock(n *inode) {
	if n.getMode() == exclusive {
		n.unstoredOutcome.CompareAndSwap(nil, &bufferOutcome{writer: s.ID, heldLock: true})
	}
}

// storeOutcome commits n.unstoredOutcome. After a failure, maintainInodes calls it again.
func (s *session) storeOutcome(ctx context.Context, n *inode) {
	if n.unstoredOutcome.Load() == nil {
		return
	}
	err := s.transact(ctx, func(t *transaction) error {
		_, err := t.edit(n)
		return err
	})
	if isGone(err) {
		n.unstoredOutcome.Store(nil)
	}
}

// requireComplete fails if an edited record, which is about to get a new name, is marked.
func (t *transaction) requireComplete(record *meta.Inode) error {
	switch {
	case record.LostWrites.State == meta.NoLoss || hook.IsSet(hook.SkipLostWritesCheck):
		return nil
	case t.isFresh:
		return newIncompleteFileError(record)
	}
	return kv.ErrConflict
}

func newIncompleteFileError(record *meta.Inode) error {
	return fmt.Errorf("inode %d: %w", record.Number, ErrIncompleteFile)
}

// checkOtherWriters is the Sync of a handle that has changed nothing, and so asks about the writes of other handles.
//
// A handle that has changed the file gets the outcome of its own changes, and a writable one ignores a PossibleLoss.
// Otherwise no database could recover after the crash of a node.
func (h *Handle) checkOtherWriters(ctx context.Context) error {
	s, err := h.getSession(ctx)
	if err != nil {
		return err
	}
	if err := s.waitForAppenders(ctx, h.inode.number, func() bool { return false }); err != nil {
		return err
	}
	record, err := s.getRecordWithLostWrites(ctx, h.inode)
	if err != nil {
		return err
	} else if state := record.LostWrites.State; state == meta.ConfirmedLoss || (state == meta.PossibleLoss && !h.options.IsWritable) {
		return newIncompleteFileError(record)
	}
	return nil
}

// getRecordWithLostWrites recalls another node's exclusive lock, which makes that node publish its buffer or mark the file.
func (s *session) getRecordWithLostWrites(ctx context.Context, n *inode) (*meta.Inode, error) {
	outcome := n.unstoredOutcome.Load() // It may be stored after the read of the record.
	record, err := s.getRecord(ctx, n)
	if err != nil {
		return nil, err
	} else if record.Writer == 0 {
		record = record.Clone()
		cmp.Or(n.unstoredOutcome.Load(), outcome).applyTo(record)
		return record, nil
	}
	if err := s.lockShared(ctx, n); err != nil {
		return nil, err
	}
	defer n.mutex.Unlock()
	record = n.record.Load().Clone()
	n.updateLostWrites(record)
	return record, nil
}

func acceptLostWrites(record *meta.Inode) error {
	if record.LostWrites.State == meta.NoLoss {
		return syscall.ENODATA
	}
	record.LostWrites = meta.LostWrites{}
	return nil
}
