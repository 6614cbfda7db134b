package vfs

import (
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
)

// Only a writer finishes its file. This file keeps its entry through the calls of other programs.

// AnswerWriteback is WritePages for the kernel. It returns nil if the error has failed the writable handles, each of which reports it.
// The kernel would keep that error in the inode, and fail the next read or write of any descriptor without a request, and so without a mark.
func (h *Handle) AnswerWriteback(ctx context.Context, offset uint64, data []byte) error {
	err := h.PublishEarlierWrites()
	if err == nil {
		h.noteWriteback()
		err = h.WritePages(ctx, offset, data)
	}
	if errors.Is(err, errStalePage) || (err != nil && !h.inode.open.hasIntactWriter()) {
		h.fs.hasUnreportedLoss.Store(true) // The kernel cannot report it to syncfs.
		return nil
	}
	return err
}

// noteWriteback makes h unfinished. Until then only meta.Inode.WriterHasPages stands for the stores, and any recall clears that.
func (h *Handle) noteWriteback() {
	hasExclusiveLock := slices.ContainsFunc(h.inode.open.appendLockingHandles(nil), func(held LostLock) bool {
		return slices.ContainsFunc(held.Ranges, func(l meta.AdvisoryLock) bool { return l.IsExclusive })
	})
	h.inode.completeness.NoteWriteback(&h.writer, hasExclusiveLock)
}

// NoteInheritance precedes Flush. isInherited means that a child may keep a descriptor with O_CLOEXEC.
func (h *Handle) NoteInheritance(isInherited bool) {
	h.inode.completeness.NoteInheritance(&h.writer, isInherited)
}

// requestEntries follows a truncation that has removed the entries of writers. It waits for none of them, because they may be dead.
// The appenders of a shared log can have a key in place of an entry.
func (s *session) requestEntries(n *inode, writers []uint64, wasSharedLog bool) {
	if wasSharedLog {
		writers = slices.Compact(slices.Sorted(slices.Values(append(s.listOtherKeyOwners(meta.ClassAppender, n), writers...))))
	}
	_ = s.locks.InformWriters(s.Lifetime, n.GetNumber(), writers, lock.EntryRemoved) // After a failure, the next write restores the entry.
}

// restoreEntry serves requestEntries. An idle writer has nothing left in the file, so its crash must not mark what a retry writes there.
func (s *session) restoreEntry(ctx context.Context, n *inode) error {
	if n.open.countWriters() == 0 {
		return nil
	}
	writeCount := n.completeness.CountWrites()
	isIdle := !n.open.hasHandle(func(h *Handle) bool { return h.runningWriteCount.Load() > 0 }) && !n.data.HasUnpublishedWrites()
	record, err := s.getRecord(ctx, n)
	if err != nil {
		return err
	} else if isIdle && completeness.GetEntry(record, s.ID) == meta.Finished && record.Writer != s.ID && (!record.SharedAppend || !s.appender.IsRegistered(&n.appends)) {
		n.completeness.NoteRemoteEmptying(writeCount)
	}
	return s.storeCompleteness(ctx, n, filedata.KeepLock)
}

// maintainCompleteness is storeCompleteness for a background task, which can see another node's truncation before its request arrives.
func (s *session) maintainCompleteness(ctx context.Context, n *inode) error {
	if record := n.GetRecord(); record != nil && n.open.countWriters() > 0 && n.completeness.HasLostEntry(record, s.ID) {
		return s.restoreEntry(ctx, n)
	}
	return s.storeCompleteness(ctx, n, filedata.KeepLock)
}
