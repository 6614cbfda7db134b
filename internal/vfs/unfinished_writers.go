package vfs

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// This file stores the decisions of package completeness, which each publication and each edit of a record includes. lost_writes.go
// has the calls that they fail.

// writerProbes lets concurrent callers of probeWriters share a round.
type writerProbes struct {
	requestCount atomic.Int64
	rounds       wait.SharedTask
}

// NoteRelease announces Close, which later requests can overtake. It does not block.
func (h *Handle) NoteRelease() {
	h.isReleased.Store(true)
	h.inode.completeness.NoteRelease(&h.writer)
}

// DependsOnLastClose reports whether Flush and FlushDuplicate would differ, or EndWritablePages can have an effect.
func (h *Handle) DependsOnLastClose() bool {
	return h.inode.completeness.DependsOnLastClose(&h.writer) || (h.allowsWritableMapping() && h.inode.kernel.HasRequestedFill())
}

// openWriter precedes the first commit for h. name is that of the file, and may be empty.
func (h *Handle) openWriter(s *session, name string, creates bool) {
	if options := h.options; options.IsWritable {
		access := completeness.Access{
			IsWriteOnly: options.IsWriteOnly, IsAppend: options.IsAppend, Creates: creates, Truncates: options.Truncates,
			IsProgram: h.inode.isProgram(),
		}
		if access.NoteName(name); options.IsAppend {
			access.Node = max(crc32.ChecksumIEEE([]byte(s.NodeName)), 1)
		}
		h.inode.completeness.Open(&h.writer, access, options.IsAppend && len(h.inode.listOtherWriters(s, meta.Update)) > 0)
	}
}

func (n *inode) isProgram() bool {
	record := n.GetRecord()
	return record != nil && record.Mode&0o111 != 0
}

// noteEmptyingWithoutHandle applies O_TRUNC to the latest handle of thread, unless isByPath. Without ATOMIC_O_TRUNC, the kernel sends
// that flag after the OPEN, as a SETATTR without a handle.
func (n *inode) noteEmptyingWithoutHandle(thread uint32, isByPath bool) {
	n.open.mutex.Lock()
	defer n.open.mutex.Unlock()
	var latestSequence uint64
	for _, h := range n.open.handles {
		if h.options.PID == thread {
			latestSequence = max(latestSequence, h.openSequence)
		}
	}
	for _, h := range n.open.handles {
		switch {
		case h.options.PID != thread:
		case h.openSequence == latestSequence && !isByPath:
			n.completeness.NoteTruncatingOpen(&h.writer)
		default:
			n.completeness.NoteTruncationByOpener(&h.writer)
		}
	}
}

// announceAppender stores the entry of an open with O_APPEND, in the commit that its first write would need anyway.
func (h *Handle) announceAppender(ctx context.Context, s *session) error {
	n := h.inode
	err := appendlog.ErrSharedAppend
	if record := n.GetRecord(); !n.completeness.NeedsEntry(record, s.ID) {
		return nil
	} else if !n.appends.IsPreferred() {
		if err = s.inodeLocks.LockExclusive(ctx, &n.lock, !appendlog.IsTooLargeToShare(record)); err == nil {
			defer n.Mutex.Unlock()
			return s.data.AdmitBufferedWrite(&n.data)
		}
	}
	if !errors.Is(err, appendlog.ErrSharedAppend) {
		return err
	}
	n.completeness.NoteRegistration(&h.writer, true)
	err = s.appender.Register(ctx, &n.appends)
	if n.completeness.NoteRegistration(&h.writer, false); err != nil {
		return err
	}
	return s.storeCompleteness(ctx, n, filedata.KeepLock)
}

// admitOutputFill requires the inode's mutex and a lock. The record's WriterHasPages stands only for an entry of meta.Update.
func (h *Handle) admitOutputFill(s *session) error {
	n := h.inode
	if !h.allowsWritableMapping() || n.GetRecord().GetMappedWriter() != s.ID {
		return nil
	}
	n.completeness.NoteWritableFill(&h.writer)
	return s.data.AdmitBufferedWrite(&n.data)
}

func (n *inode) isCompletenessDue(s *session) bool {
	record := n.GetRecord()
	if record == nil {
		return n.completeness.HasLoss()
	}
	// The key of an idle appender gives way to an entry, which needs no renewal.
	hasAppenderKey := s.appender.IsRegistered(&n.appends) && !n.appends.IsIdle()
	return n.completeness.IsDue(record, s.ID, hasAppenderKey)
}

// storeCompleteness commits what the record lacks, and continues after ctx has ended. After a failure, maintainInodes calls it again.
func (s *session) storeCompleteness(ctx context.Context, n *inode, release filedata.LockRelease) error {
	if !n.isCompletenessDue(s) {
		return nil
	}
	return s.runDetached(ctx, n, func() error {
		if isHeld, err := s.inodeLocks.LockIfExclusive(s.Lifetime, &n.lock); err != nil {
			return err
		} else if isHeld {
			defer n.Mutex.Unlock()
			if !n.isCompletenessDue(s) {
				return nil
			}
			return s.data.PublishBuffer(&n.data, release)
		}
		err := s.transactions.Run(s.Lifetime, func(t *txn.Transaction) error {
			t.TicketRequest.IsSatisfied = func() bool { return n.GetMode() == metacache.Exclusive }
			return s.planCompleteness(t, n)
		})
		if errors.Is(err, errCompletenessStored) {
			return nil
		} else if metacache.IsGone(err) {
			n.completeness.Discard()
			return nil
		}
		return err
	})
}

var errCompletenessStored = errors.New("the record already has the state of this node's writers")

// planCompleteness returns errCompletenessStored if no commit is due any more, as after a wait behind the write whose lock has stored
// the entry. An edit would publish that write early. In shared append mode it competes with the compaction, and can store the
// entry of another handle, whose removal then takes one more.
func (s *session) planCompleteness(t *txn.Transaction, n *inode) error {
	if err := t.LockInodes(&n.Inode); err != nil {
		return err
	}
	if record := n.GetRecord(); record != nil && record.SharedAppend {
		if t.IsFresh() { // Another node can have made the file a shared log.
			if _, err := s.fs.table.ReadPartialView(t.Context(), &n.Inode, 0, 0, false); err != nil {
				return err
			}
		}
		n.completeness.NoteCurrentRecord(n.GetRecord(), s.ID)
	}
	if !n.isCompletenessDue(s) {
		return errCompletenessStored
	}
	_, err := t.EditLocked(&n.Inode)
	return err
}

// waitForCompleteness is storeCompleteness for a close, fsync or unlock. Like their publication, it outlasts a full store.
func (n *inode) waitForCompleteness(ctx context.Context, s *session, release filedata.LockRelease) error {
	for {
		err := n.data.WaitForPublication(ctx, func() error { return s.storeCompleteness(ctx, n, release) })
		if !errors.Is(err, kv.ErrStoreFull) {
			return err
		} else if n.data.IsUnlinked() {
			return nil // No rename or open can depend on its entry.
		} else if err := wait.Sleep(ctx, kv.StoreFullRetryDelay); err != nil {
			return err
		}
	}
}

// storeLoss is storeCompleteness if the node has a loss to store.
func (n *inode) storeLoss(ctx context.Context, s *session) {
	if n.completeness.HasLoss() {
		_ = s.storeCompleteness(ctx, n, filedata.KeepLock) // maintainInodes repeats it.
	}
}

// storeRelease removes the entry of released handles before a new name that this node's edit of the record does not accompany.
func (n *inode) storeRelease(ctx context.Context, s *session) error {
	// Close removes the writer before its commit, so the handle is the evidence.
	if !n.open.hasHandle(func(h *Handle) bool { return h.options.IsWritable && h.isReleased.Load() }) {
		return nil
	}
	n.completeness.FinishReleased()
	return s.storeCompleteness(ctx, n, filedata.KeepLock)
}

// failUnfinishedHandles follows the end of s, whose revocation marks the file. Nobody else can use a file without a name, so its handles keep working.
func (n *inode) failUnfinishedHandles(s *session) {
	record := n.GetRecord()
	isListed := s.appender.IsRegistered(&n.appends) ||
		(record != nil && (completeness.GetEntry(record, s.ID) != meta.Finished || record.GetMappedWriter() == s.ID))
	if isListed {
		s.fs.retained.AddLoss(n.GetNumber(), s.ID)
	}
	isTemporary := record != nil && record.Links == 0 && !n.open.isLinkable.Load()
	n.open.mutex.Lock()
	defer n.open.mutex.Unlock()
	if isTemporary && slices.ContainsFunc(n.open.handles, (*Handle).isIntactWriter) && !n.completeness.HasLoss() && !completeness.IsMarked(record) {
		n.open.temporaryWriter.Store(s.ID)
	}
	failed := n.completeness.EndIncarnation(isListed, isTemporary)
	for _, h := range n.open.handles {
		if slices.Contains(failed, &h.writer) {
			h.fail(kv.ErrFenced)
		}
	}
}

// listOtherWriters returns the other members that have an entry of at least minimumKind in the remembered record.
func (n *inode) listOtherWriters(s *session, minimumKind meta.WriterKind) []uint64 {
	return listOtherWritersOf(s, n.GetRecord(), minimumKind)
}

func listOtherWritersOf(s *session, record *meta.Inode, minimumKind meta.WriterKind) []uint64 {
	if record == nil {
		return nil
	}
	return slices.DeleteFunc(completeness.ListWriters(record, minimumKind), func(id uint64) bool { return !s.transactions.IsOtherMember(id) })
}

// probeWriters does nothing unless another member has an entry of at least minimumKind. It then returns once each other writer has
// acknowledged a probe or is known to be revoked, and the remembered record has the losses that preceded the call. Otherwise the output of
// a dead node would pass for that of a running one until the fence.
func (n *inode) probeWriters(ctx context.Context, s *session, minimumKind meta.WriterKind) error {
	if len(n.listOtherWriters(s, minimumKind)) == 0 {
		return nil
	}
	p := &n.open.writerProbes
	return p.rounds.RunUntil(ctx, p.requestCount.Add(1), func() (int64, error) {
		requestCount := p.requestCount.Load()
		err := s.locks.ProbeWriters(ctx, n.GetNumber(), n.listOtherWriters(s, meta.Update))
		if err == nil {
			_, err = s.fs.table.ReadPartialView(ctx, &n.Inode, 0, 0, false)
		}
		return requestCount, err
	})
}

// serveWriterProbe acknowledges only if the store has each loss of the file. After the end of the FUSE connection, writes fail unseen.
func serveWriterProbe(s *session, probe kv.Pair) {
	n := s.fs.table.acquire(meta.GetKeyNumber(probe.Key, 1))
	defer s.fs.table.release(n)
	_ = n.storeRelease(s.Lifetime, s) // After a failure the entry stays, as for an open file.
	switch lock.WriterEvent(probe.Value) {
	case lock.EntryRemoved:
		if err := s.restoreEntry(s.Lifetime, n); err != nil && !metacache.IsGone(err) {
			return
		}
	case lock.AppenderAdded:
		_ = s.joinSharedLog(s.Lifetime, n) // After a failure the entries stay those of outputs.
	}
	n.subscription.NoteProbe()
	n.data.NoteProbe()
	if n.storeLoss(s.Lifetime, s); !n.completeness.HasLoss() && !s.fs.config.Kernel.HasConnectionEnded() {
		var operation kv.Operation
		lock.PlanAcknowledgement(&operation, probe)
		_, _ = s.Committer.Commit(&operation) // After a failure, the key is reported again.
	}
}

// CheckNoOtherWriter returns syscall.ETXTBSY if a handle on another node is unfinished. It follows StartExecution, and a writer repeats
// CheckNotExecuting after its Open, so at most one of them succeeds.
func (h *Handle) CheckNoOtherWriter(ctx context.Context) error {
	s, err := h.getSession(ctx)
	if err == nil {
		_, err = s.getRecord(ctx, h.inode)
	}
	if err == nil {
		err = h.inode.probeWriters(ctx, s, meta.Update)
	}
	if err == nil && len(h.inode.listOtherWriters(s, meta.Update)) > 0 {
		return syscall.ETXTBSY
	}
	return err
}
