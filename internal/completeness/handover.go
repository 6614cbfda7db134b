package completeness

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
)

// WriterState is a Writer without running calls or unstored events, for another process.
type WriterState struct {
	Access                                                Access
	IsActive                                              bool
	Kind, WriteKind, ClosedKind                           meta.WriterKind
	IsUsed, HasWritten, HasUnsavedWrite                   bool
	HasRefusedWrite, HasSeenOtherWriter, HasWritablePages bool
	IsLockHolder, HasUnlockedWriter                       bool
	CommitOffset                                          uint64
	// Refusal is 0 from a release that knows only ENOSPC.
	Refusal                                               syscall.Errno
	Unrepeated                                            []ChangeID
	HasRequestedLock, HasFailedFill, HasFailedWithoutMark bool
}

// Export returns the state of w.
func (f *File) Export(w *Writer) WriterState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return WriterState{
		Access: w.access, IsActive: w.isActive, Kind: w.kind, WriteKind: w.writeKind, ClosedKind: w.closedKind,
		IsUsed: w.isUsed, HasWritten: w.hasWritten, HasUnsavedWrite: w.hasUnsavedWrite,
		HasRefusedWrite: w.refusal != 0, HasSeenOtherWriter: w.hasSeenOtherWriter, HasWritablePages: w.hasWritablePages,
		IsLockHolder: w.isLockHolder, HasUnlockedWriter: w.hasUnlockedWriter, CommitOffset: w.commits.GetCommitOffset(),
		Refusal: w.refusal, Unrepeated: slices.Clone(w.unrepeated),
		HasRequestedLock: w.hasRequestedLock, HasFailedFill: w.hasFailedFill, HasFailedWithoutMark: w.hasFailedWithoutMark,
	}
}

// Import is Open for a result of Export.
func (f *File) Import(w *Writer, state WriterState) {
	if !state.IsActive {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		w.access, w.writeKind, w.hasRequestedLock, w.hasFailedWithoutMark = state.Access, state.WriteKind, state.HasRequestedLock, state.HasFailedWithoutMark
		return
	}
	f.Open(w, state.Access, state.HasSeenOtherWriter)
	w.commits.SetCommitOffset(state.CommitOffset)
	f.update(w, func() {
		w.kind, w.writeKind, w.closedKind = state.Kind, state.WriteKind, state.ClosedKind
		w.isUsed, w.hasWritten, w.hasUnsavedWrite = state.IsUsed, state.HasWritten, state.HasUnsavedWrite
		w.hasWritablePages, w.hasRequestedLock, w.hasFailedFill = state.HasWritablePages, state.HasRequestedLock, state.HasFailedFill
		if w.unrepeated = state.Unrepeated; state.HasRefusedWrite {
			w.refusal = cmp.Or(state.Refusal, syscall.ENOSPC)
		}
		w.hasUnrepeated.Store(len(w.unrepeated) > 0)
		w.isLockHolder, w.hasUnlockedWriter = state.IsLockHolder, state.HasUnlockedWriter
	})
}

// SetPredecessor names the incarnation whose handles are imported, which has published all its writes. 0 ends that.
func (f *File) SetPredecessor(incarnation uint64) { f.predecessor.Store(incarnation) }

// Inherit gives the predecessor's entry to incarnation. It precedes MarkRevokedWriters.
func (f *File) Inherit(record *meta.Inode, incarnation uint64) {
	predecessor := f.predecessor.Load()
	if entry := findEntry(record, predecessor); entry.Kind != meta.Finished {
		setEntry(record, incarnation, max(entry.Kind, GetEntry(record, incarnation)), entry.IsLockHolder)
		removeEntry(record, predecessor)
	}
}
