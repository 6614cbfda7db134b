package vfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
)

// A file that has lost buffered writes carries meta.LostWrites until it is truncated to size 0, or until
// meta.LostWritesXattr is removed. Meanwhile neither it nor a directory above it gets a new name.
//
// Writes are buffered under the exclusive lock, and no other node can miss their loss: the commit that
// releases the lock carries the mark, and a lock that was never released counts as one, unless its record has
// WriterIsClean. For shared appends, the appender key has the role of the lock.
//
// Programs drop the errors of write calls, as exit(3) does for stdio's last buffer. So a writer is clean only while a program
// has synced every write that was issued. A publication in the background does not count, and neither does a refusal.

// ErrIncompleteFile fails a rename, link or Sync of a file that is marked with meta.LostWrites.
var ErrIncompleteFile = errors.New("the file may have lost buffered writes (see 'leasefs lost-writes --help')")

// bufferOutcome is what a node knows about the end of its buffered writes, and has not yet stored.
type bufferOutcome struct {
	writer uint64
	// state is meta.PossibleLoss only for an output that is open at a clean stop.
	state meta.LossState
	// heldLock means that writer had the exclusive lock, so that the record shows whether the outcome still applies.
	heldLock bool
	// heldAppenderKey means that the revocation of writer marks the file, unless the outcome is stored before it.
	heldAppenderKey bool
	// expectedRecord, if not nil, limits the outcome to a file whose data has not changed since that record.
	expectedRecord *meta.Inode
}

// applyTo accepts a nil receiver. Once writer is not currentIncarnation, the mark of its appender key may have been cleared.
func (o *bufferOutcome) applyTo(record *meta.Inode, currentIncarnation uint64) {
	switch mark := &record.LostWrites; {
	case o == nil:
	case o.expectedRecord != nil && (record.SharedAppend || record.ModifyTime != o.expectedRecord.ModifyTime):
	case o.heldAppenderKey && !o.heldLock && o.writer != currentIncarnation && mark.State == meta.NoLoss:
	case o.state == meta.NoLoss && mark.State == meta.PossibleLoss && mark.Writer == o.writer:
		*mark = meta.LostWrites{}
	case o.state != meta.NoLoss && (!o.heldLock || record.Writer == o.writer || mark.State != meta.NoLoss):
		mark.Add(o.state, o.writer)
	}
}

// updateLostWrites brings the mark up to date in a copy of the record of an inode that no other member has locked
// exclusively. It returns the outcome that a commit of record stores.
func (s *session) updateLostWrites(n *inode, record *meta.Inode) *bufferOutcome {
	if n.getMode() != exclusive {
		record.RemoveRevokedWriter(&s.fs.config.Volume)
	}
	outcome := n.unstoredOutcome.Load()
	outcome.applyTo(record, s.ID)
	return outcome
}

// reportLostWrites marks the file and fails its writers.
func (s *session) reportLostWrites(n *inode, cause error) {
	state := meta.UnreportedLoss
	if s.Lifetime.Err() != nil {
		state = meta.FencedLoss
	} else if n.open.hasFailingSync() {
		state = meta.ConfirmedLoss
	}
	n.unstoredOutcome.Store(&bufferOutcome{writer: s.ID, state: state, heldLock: n.getMode() == exclusive, heldAppenderKey: n.appends.registeredSession.Load() == s})
	if pages := n.kernelPages.Load(); pages != nil {
		pages.isRecoveringSQLite.Store(false)
	}
	s.fs.lostBufferCount.Add(1)
	reportFailedPublication(n, cause)
}

// isFenceError reports whether the end of s has caused err, which a call with ctx returns.
func (s *session) isFenceError(ctx context.Context, err error) bool {
	if errors.Is(err, kv.ErrFenced) {
		return true
	}
	var errno syscall.Errno
	return s.Lifetime.Err() != nil && !errors.Is(err, ErrAmbiguousOffset) && !errors.Is(err, ctx.Err()) && !errors.As(err, &errno)
}

// addOutcome keeps an unstored loss, unless only that has an expectedRecord.
func (n *inode) addOutcome(outcome *bufferOutcome) {
	for {
		previous := n.unstoredOutcome.Load()
		keepsPrevious := previous != nil && previous.state != meta.NoLoss && (previous.expectedRecord == nil || outcome.expectedRecord != nil)
		if keepsPrevious || n.unstoredOutcome.CompareAndSwap(previous, outcome) {
			return
		}
	}
}

// reportRefusedWrite treats a write that the end of s has failed as if it had been buffered and lost. It fails h, whose later
// writes would follow a gap, and marks the file. Another node's change of the file does not show that the gap is gone.
func (s *session) reportRefusedWrite(h *Handle) {
	n, record := h.inode, h.inode.record.Load()
	n.unstoredOutcome.Store(&bufferOutcome{
		writer: s.ID, state: meta.FencedLoss, heldAppenderKey: n.appends.registeredSession.Load() == s,
		heldLock: record != nil && record.Writer == s.ID && !record.WriterIsClean,
	})
	if s.fs.session.Load() != s { // The next session may have removed the mark of the lock.
		n.unstoredOutcome.Store(&bufferOutcome{writer: s.ID, state: meta.FencedLoss})
	}
	h.fail(kv.ErrFenced)
}

// ReportUnadmittedWrite follows an unsynchronized write at offset whose admission has failed with err. If a fence
// is the cause, it has the effect of a Write that the fence has failed. syscall.EIO means that the caller has lost an advisory lock.
func (h *Handle) ReportUnadmittedWrite(offset uint64, err error) {
	switch s := h.fs.session.Load(); {
	case h.getFailure() != nil || h.completesSQLiteCommit(offset):
	case errors.Is(err, kv.ErrFenced):
		s.reportRefusedWrite(h)
	case errors.Is(err, syscall.EIO) && !h.inode.open.hasSQLiteLock(): // SQLite rolls back, and takes a failed read for corruption.
		s.reportWriteAfterLostLock(h)
	}
}

// reportWriteAfterLostLock fails h, whose later writes would follow a gap. It marks only a file that the open of h has created
// or truncated or that had unsynced writes of h at the fence, and whose data has not changed since the fence, because the lock's next holder may use any other.
func (s *session) reportWriteAfterLostLock(h *Handle) {
	if record := h.outputRecordAtFence.Load(); record != nil && !isSQLiteJournalName(record.Name) {
		h.inode.addOutcome(&bufferOutcome{writer: s.ID, state: meta.FencedLoss, expectedRecord: record})
	}
	h.fail(errAdvisoryLockLost)
}

// hasFailingSync reports whether the Sync of a writer has reported the loss of the current buffer, or is about to.
func (o *openState) hasFailingSync() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(o.handles, func(h *Handle) bool { return h.reportsFailure.Load() && h.getFailure() == nil })
}

func reportFailedPublication(n *inode, cause error) {
	slog.Warn("buffered writes were not published", "inode", n.number, "error", cause)
	metrics.FailedPublication.Inc()
	n.failWriters(cause)
}

// noteLostLock lets the next session remove the mark that a lost exclusive lock leaves, unless writes were lost too,
// or the loss of an advisory lock is about to fail a handle that has changed the file.
func (s *session) noteLostLock(n *inode) {
	isFailingWriter := func(h *Handle) bool { return h.hasChangedFile.Load() && len(n.open.lockingHandles) > 0 }
	if n.getMode() == exclusive && !n.open.hasHandle(isFailingWriter) {
		n.unstoredOutcome.CompareAndSwap(nil, &bufferOutcome{writer: s.ID, heldLock: true})
	}
}

// admitBufferedWrite requires the inode's mutex and the exclusive lock. It precedes a write that returns before its publication.
func (s *session) admitBufferedWrite(n *inode) error {
	if record := n.record.Load(); !record.WriterIsClean || record.WriterHasPages {
		return nil
	}
	return s.commitWriterState(n, func(record *meta.Inode) { record.WriterIsClean = false })
}

// markWriterClean follows a Sync or Flush, which may have had no write to publish. It keeps the lock, because a shell's
// redirection causes a Flush before the first write.
// It fails if the store refuses the commit, because a crash or stop then marks the file. After a fence, noteLostLock applies.
func (s *session) markWriterClean(ctx context.Context, n *inode) error {
	isDue := func() bool {
		record := n.record.Load()
		return n.getMode() == exclusive && !record.WriterIsClean && !record.WriterHasPages && !n.hasUnpublishedWrites() && n.unstoredOutcome.Load() == nil
	}
	if !isDue() {
		return nil
	}
	return s.runDetached(ctx, n, func() error {
		if s.lockInode(s.Lifetime, n) != nil {
			return nil
		}
		defer n.mutex.Unlock()
		if !isDue() {
			return nil
		} else if err := s.commitWriterState(n, func(record *meta.Inode) { record.WriterIsClean = true }); !errors.Is(err, kv.ErrFenced) {
			return err
		}
		return nil
	})
}

// storeOutcome commits n.unstoredOutcome. After a failure, maintainInodes calls it again.
func (s *session) storeOutcome(ctx context.Context, n *inode) {
	outcome := n.unstoredOutcome.Load()
	if outcome == nil {
		return
	} else if outcome.heldAppenderKey && outcome.writer != s.ID && s.markIfAppenderRevoked(ctx, meta.ClassAppender.Key(n.number, outcome.writer)) != nil {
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
	return fmt.Errorf("inode %d %q: %w", record.Number, record.Name, ErrIncompleteFile)
}

// syncChanges is the Sync of a handle that has changed the file. It fails if its own changes are lost, and once for a
// loss that has failed no Sync or Write yet, as on a local file system. If it always failed, no database could recover.
func (h *Handle) syncChanges(ctx context.Context) error {
	if err := h.syncOwnChanges(ctx); err != nil {
		return err
	}
	return h.fs.session.Load().takeUnreportedLoss(ctx, h.inode)
}

func (h *Handle) syncOwnChanges(ctx context.Context) error {
	h.reportsFailure.Store(true)
	h.inode.runningSyncCount.Add(1)
	err := h.publishWrites(ctx)
	h.inode.runningSyncCount.Add(-1)
	h.reportsFailure.Store(err != nil && ctx.Err() == nil)
	if err != nil {
		return err
	}
	return h.fs.session.Load().markWriterClean(ctx, h.inode)
}

// takeUnreportedLoss returns an error if the remembered record has a meta.UnreportedLoss, and stores that it is reported.
func (s *session) takeUnreportedLoss(ctx context.Context, n *inode) error {
	record := n.record.Load()
	if record == nil || record.LostWrites.State != meta.UnreportedLoss {
		return nil
	}
	return cmp.Or(s.transact(ctx, func(t *transaction) error {
		records, err := t.edit(n)
		if err == nil && records[0].LostWrites == record.LostWrites {
			records[0].LostWrites.State = meta.ConfirmedLoss
		}
		return err
	}), newIncompleteFileError(record))
}

// checkOtherWriters is the Sync of a handle that has changed nothing, and so asks about the writes of other handles.
func (h *Handle) checkOtherWriters(ctx context.Context) error {
	s, err := h.getSession(ctx)
	if err != nil {
		return err
	}
	record, err := s.getRecordWithLostWrites(ctx, h.inode)
	if err != nil {
		return err
	}
	switch mark := record.LostWrites; {
	case mark.State == meta.NoLoss:
	case !h.options.IsWritable || !h.mayBeRecovery(ctx, record):
		return newIncompleteFileError(record)
	case mark.State == meta.UnreportedLoss:
		return cmp.Or(s.takeUnreportedLoss(ctx, h.inode), newIncompleteFileError(record))
	}
	return s.propagateSize(ctx, h.inode)
}

// LockFinder reports whether the caller of a Sync holds an advisory lock that matches, on any file.
type LockFinder func(matches func(meta.AdvisoryLock) bool) bool

type lockFinderKey struct{}

// WithLockFinder returns the context for a Sync whose caller may hold advisory locks.
func WithLockFinder(ctx context.Context, hasLock LockFinder) context.Context {
	return context.WithValue(ctx, lockFinderKey{}, hasLock)
}

// mayBeRecovery reports whether the Sync of a writable handle may succeed in spite of the mark in record. After a crash,
// any database may be recovering. Once the loss is confirmed, only SQLite may, which syncs a hot journal before it writes.
func (h *Handle) mayBeRecovery(ctx context.Context, record *meta.Inode) bool {
	if record.LostWrites.State == meta.PossibleLoss {
		return true
	}
	hasLock, isSet := ctx.Value(lockFinderKey{}).(LockFinder)
	return isSet && (isSQLiteJournalName(record.Name) || h.inode.open.hasSQLiteLock()) && hasLock(isSQLiteLock)
}

// getRecordWithLostWrites returns once the other nodes have published their buffers, or the file is marked.
func (s *session) getRecordWithLostWrites(ctx context.Context, n *inode) (*meta.Inode, error) {
	if err := s.waitForAppenders(ctx, n.number, func() bool { return false }); err != nil {
		return nil, err
	}
	outcome := n.unstoredOutcome.Load() // It may be stored after the read of the record.
	record, err := s.getRecord(ctx, n)
	if err != nil {
		return nil, err
	} else if record.Writer == 0 {
		record = record.Clone()
		cmp.Or(n.unstoredOutcome.Load(), outcome).applyTo(record, s.ID)
		return record, nil
	}
	if err := s.lockShared(ctx, n); err != nil {
		return nil, err
	}
	defer n.mutex.Unlock()
	record = n.record.Load().Clone()
	s.updateLostWrites(n, record)
	return record, nil
}

func acceptLostWrites(record *meta.Inode) error {
	if record.LostWrites.State == meta.NoLoss {
		return syscall.ENODATA
	}
	record.LostWrites = meta.LostWrites{}
	return nil
}
