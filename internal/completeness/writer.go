package completeness

import (
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/sqlitewal"
)

// Access describes the open of a writable handle.
type Access struct {
	IsWriteOnly, IsAppend bool
	Creates, Truncates    bool
	// IsDatabase means that the file's name shows a program that recovers it after a crash.
	IsDatabase bool
	// IsRebuilt means that the file's name shows an index that its program rebuilds from a log.
	IsRebuilt bool
	// IsProgram means that the file has an execute permission. Its entry precedes any write, so that no other node runs it.
	IsProgram bool
	// Node identifies the node across its incarnations. It must not be 0 with IsAppend.
	Node uint32
}

// getKind returns the kind of the handle's writes.
func (a Access) getKind() meta.WriterKind {
	switch {
	case a.IsDatabase:
	case a.Truncates, a.IsAppend, a.Creates && a.IsWriteOnly:
		return meta.Output
	case a.Creates:
		return meta.NewFile
	}
	return meta.Update
}

// Writer is the state of one handle, which the mutex of its File guards. The zero value is a read-only handle.
type Writer struct {
	access Access
	// commits needs no mutex.
	commits sqlitewal.CommitDetector
	// isActive is true from File.Open until the handle is closed or fails.
	isActive bool
	// kind is meta.Finished unless the handle is unfinished. A write raises it to writeKind.
	kind, writeKind   meta.WriterKind
	runningCloseCount int
	// closedKind is the kind that the presumed last close has ended. That has returned closedTickCount calls of File.Tick ago.
	closedKind                   meta.WriterKind
	closedTickCount              int
	isReleased, hasWritablePages bool
	// isPresumedClosed means that no write has followed a presumed last close by the only writer. isInherited is from NoteInheritance.
	isPresumedClosed, isInherited bool
	// isEmptiedAndIdle means that no write has followed NoteRemoteEmptying. The descriptor that has emptied the file makes it no shared log.
	isEmptiedAndIdle bool
	// hasOnlyStores means that only NoteWriteback has made the handle unfinished.
	hasOnlyStores bool
	// lastProcess is from NoteWriterProcess. hasSeenData means that stream has seen a write since that has changed.
	lastProcess       uint32
	hasSeenData       bool
	hasSeveralWriters bool
	writeCount        uint64
	// refusedChange, unless it is 0, has got EDQUOT, and no other write has followed.
	refusedChange ChangeID
	stream        HTSStream
	// isUsed means that a change, close, sync or lock request has followed the open.
	isUsed                      bool
	hasWritten, hasUnsavedWrite bool
	hasRequestedLock            bool
	// hasAcceptedWrite is set by NoteWrittenData, and needs no mutex.
	hasAcceptedWrite atomic.Bool
	// refusal, unless it is 0, fails the next close by a writer.
	refusal syscall.Errno
	// unrepeated has the arguments of NoteRepeatableFailure that NoteChange has not seen since. hasUnrepeated is true unless it is empty.
	unrepeated    []ChangeID
	hasUnrepeated atomic.Bool
	hasFailedFill bool
	// hasFailedWithoutMark means that the handle fails every call, and that the file has got no mark for that.
	hasFailedWithoutMark bool
	// hasSeenOtherWriter means that another node had an unfinished handle at the open.
	hasSeenOtherWriter bool
	// hasClosed is set by NoteClose, and isCloseDeferred by TryDeferClose.
	hasClosed, isCloseDeferred bool
	// isRegistering is from NoteRegistration.
	isRegistering bool
	// observer, unless it is nil, has reportedExposure.
	observer         ExposureObserver
	reportedExposure Exposure
	// isLockHolder means that each process that has written through the handle has held an fcntl lock. hasUnlockedWriter is the opposite.
	// Before the first write, only that of a database is presumed to be one.
	isLockHolder, hasUnlockedWriter bool
}

func (w *Writer) noteWrite() {
	w.writeCount++
	w.isEmptiedAndIdle, w.isCloseDeferred = false, false
	w.isUsed, w.hasWritten, w.hasUnsavedWrite, w.isPresumedClosed, w.hasOnlyStores = true, true, true, false, false
	w.kind, w.closedKind = max(w.kind, w.writeKind), meta.Finished
}

func (w *Writer) finish() {
	if w.isUsed = true; len(w.unrepeated) == 0 {
		w.kind, w.closedKind = meta.Finished, meta.Finished
	}
}

// reopen follows evidence that the presumed last close has left a descriptor.
func (w *Writer) reopen() { w.kind, w.closedKind = max(w.kind, w.closedKind), meta.Finished }

func (w *Writer) getKind(record *meta.Inode, incarnation uint64) meta.WriterKind {
	if w.sharesLog(record, incarnation) {
		return min(w.kind, meta.Update)
	}
	return w.kind
}
