package vfs

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
)

// Only a writer finishes its file. This file keeps its entry through the calls of other programs.

// NoteWriteback precedes WritePages. Until then only meta.Inode.WriterHasPages stands for the stores, and any recall clears that.
func (h *Handle) NoteWriteback() {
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
func (s *session) requestEntries(n *inode, writers []uint64) {
	_ = s.locks.RequestEntries(s.Lifetime, n.GetNumber(), writers) // After a failure, the next write restores the entry.
}

// restoreEntry serves requestEntries.
func (s *session) restoreEntry(ctx context.Context, n *inode) error {
	if n.open.countWriters() == 0 {
		return nil
	} else if _, err := s.getRecord(ctx, n); err != nil {
		return err
	}
	return s.storeCompleteness(ctx, n, filedata.KeepLock)
}
