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
	Refusal                                                                      syscall.Errno
	Unrepeated                                                                   []ChangeID
	HasRequestedLock, HasFailedFill, HasFailedWithoutMark                        bool
	IsPresumedClosed, IsInherited, HasSeenData, HasOnlyStores, HasSeveralWriters bool
	HasAcceptedWrite                                                             bool
	RefusedChange                                                                ChangeID
	LastProcess                                                                  uint32
	Stream                                                                       HTSStream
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
		IsPresumedClosed: w.isPresumedClosed, IsInherited: w.isInherited, HasSeenData: w.hasSeenData, LastProcess: w.lastProcess, Stream: w.stream,
		HasOnlyStores: w.hasOnlyStores, HasSeveralWriters: w.hasSeveralWriters, RefusedChange: w.refusedChange,
		HasAcceptedWrite: w.hasAcceptedWrite.Load(),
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
		w.isPresumedClosed, w.isInherited, w.hasSeenData = state.IsPresumedClosed, state.IsInherited, state.HasSeenData
		w.lastProcess, w.stream, w.hasOnlyStores = state.LastProcess, state.Stream, state.HasOnlyStores
		w.hasSeveralWriters, w.refusedChange = state.HasSeveralWriters, state.RefusedChange
		w.hasAcceptedWrite.Store(state.HasAcceptedWrite)
		w.hasUnrepeated.Store(len(w.unrepeated) > 0)
		w.isLockHolder, w.hasUnlockedWriter = state.IsLockHolder, state.HasUnlockedWriter
	})
}

// inheritance is a reload, in which heir imports the handles of predecessor.
type inheritance struct{ predecessor, heir uint64 }

// SetPredecessor names the incarnation whose handles heir imports, which has published all its writes. 0 ends that.
func (f *File) SetPredecessor(predecessor, heir uint64) {
	f.inheritance.Store(&inheritance{predecessor, heir})
}

// Inherit gives the predecessor's entry to incarnation if that is its heir. It precedes MarkRevokedWriters. For any later
// incarnation the handles have failed, and the entry is their mark.
func (f *File) Inherit(record *meta.Inode, incarnation uint64) {
	reload := f.inheritance.Load()
	if reload == nil || reload.heir != incarnation {
		return
	}
	if entry := findEntry(record, reload.predecessor); entry.Kind != meta.Finished {
		setEntry(record, incarnation, max(entry.Kind, GetEntry(record, incarnation)), entry.IsLockHolder)
		removeEntry(record, reload.predecessor)
	}
}
