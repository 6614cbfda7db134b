package completeness

import (
	"hash/crc32"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
)

// Programs drop errors, so a change that fails marks its file, whatever the errno. journal/decisions/failed-changes.md has the exceptions.

const (
	// comparedPrefixBytes is how much of its data identifies a write. The kernel can cut a repetition into other requests.
	comparedPrefixBytes = 64
	// maxUnrepeatedCount exceeds the depth of the largest io_uring queue. A further failure counts as a refusal.
	maxUnrepeatedCount = 1 << 16
)

// ChangeID is equal for a change and its repetition.
type ChangeID uint64

// IdentifyWrite omits the offset, which differs for the repetition of an append and is equal for the next buffer of stdio.
func IdentifyWrite(data []byte) ChangeID {
	return 1<<63 | ChangeID(crc32.ChecksumIEEE(data[:min(len(data), comparedPrefixBytes)]))
}

// IdentifyTruncation takes the new size, which is below 1<<63.
func IdentifyTruncation(size uint64) ChangeID { return ChangeID(size) }

// IsWrite reports whether c is from IdentifyWrite.
func (c ChangeID) IsWrite() bool { return c>>63 != 0 }

// recoversFromRefusal reports whether w belongs to a database, which rolls its transaction back and keeps using the file.
func (w *Writer) recoversFromRefusal() bool {
	return w.access.IsDatabase || (w.hasRequestedLock && !w.access.IsWriteOnly && w.access.getKind() < meta.Output)
}

// NoteRefusedChange marks the file for a write or truncation through w that fails with errno. A handle that has failed without a
// mark gets one at its first call.
func (f *File) NoteRefusedChange(w *Writer, errno syscall.Errno) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.noteRefusal(w, errno)
}

// NoteQuotaRefusal is NoteRefusedChange for EDQUOT, which programs meet without any fault. The file has no gap yet, so it gets the mark
// of an update: LevelDB takes a log that it cannot read for an empty one. Another write shows that the program ignores the error,
// and a close that the output will not be completed.
func (f *File) NoteQuotaRefusal(w *Writer, change ChangeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	sparesReads := f.unstored.loss == 0 || f.unstored.totalLoss.sparesReads
	if f.noteRefusal(w, syscall.EDQUOT); w.isActive && !w.recoversFromRefusal() {
		w.refusedChange, f.unstored.totalLoss.sparesReads = change, sparesReads
	}
}

// noteIgnoredQuota exempts the holder of an fcntl lock on any file, which is a database with checksums in its log.
func (f *File) noteIgnoredQuota(w *Writer) {
	if w.refusedChange = 0; !w.isLockHolder && w.writeKind > meta.Update && w.refusal != 0 {
		f.addLoss(meta.ConfirmedLoss, w.writeKind)
	}
}

// isUnchangedAppendTarget reports whether the file still has exactly the content that it had before w was opened for appending.
func (w *Writer) isUnchangedAppendTarget() bool {
	return w.access.IsAppend && !w.access.Creates && !w.access.Truncates && !w.hasAcceptedWrite.Load()
}

// ForgetRefusal follows a truncation or an accept that has removed the mark of a refused write.
func (f *File) ForgetRefusal(w *Writer) {
	f.update(w, func() {
		if f.unstored.loss == 0 {
			w.refusal, w.refusedChange = 0, 0
		}
	})
}

func (f *File) noteRefusal(w *Writer, errno syscall.Errno) {
	switch {
	case !w.isActive && !w.hasFailedWithoutMark, w.recoversFromRefusal() && (w.isActive || errno != syscall.EIO):
		return
	case errno == syscall.EIO: // The change may have had its effect.
		f.addLoss(meta.PossibleLoss, w.writeKind)
	default:
		f.addLoss(meta.ConfirmedLoss, w.writeKind)
	}
	if w.hasFailedWithoutMark = false; w.access.getKind() == meta.Output || w.writeKind == meta.NewFile {
		w.refusal = errno
	}
}

// NoteRepeatableFailure is NoteRefusedChange for an errno after which programs or the kernel repeat the change. It marks the
// file at the writer's close, unless NoteChange has seen change again. Meanwhile no fsync finishes w.
func (f *File) NoteRepeatableFailure(w *Writer, change ChangeID, errno syscall.Errno) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !w.isActive || len(w.unrepeated) >= maxUnrepeatedCount {
		f.noteRefusal(w, errno)
	} else if !w.recoversFromRefusal() && !slices.Contains(w.unrepeated, change) {
		w.unrepeated = append(w.unrepeated, change)
		w.hasUnrepeated.Store(true)
	}
}

// AwaitsRepetition reports whether NoteChange can have an effect. It needs no mutex.
func (w *Writer) AwaitsRepetition() bool { return w.hasUnrepeated.Load() }

// NoteChange precedes a write or truncation. If that fails, the caller reports it again.
func (f *File) NoteChange(w *Writer, change ChangeID) {
	f.update(w, func() {
		w.unrepeated = slices.DeleteFunc(w.unrepeated, func(other ChangeID) bool { return other == change })
		w.hasUnrepeated.Store(len(w.unrepeated) > 0)
	})
}

// NoteFailedFill precedes the SIGBUS of an access through w. The exit of that program then marks an unfinished file instead of finishing it.
func (f *File) NoteFailedFill(w *Writer) {
	f.update(w, func() { w.hasFailedFill = !w.access.IsWriteOnly })
}

// markFailedChanges precedes the end of a close by a writer. It returns the errno of that close, which then saves nothing, or 0.
func (f *File) markFailedChanges(w *Writer) (errno syscall.Errno) {
	if w.refusedChange != 0 && !w.isUnchangedAppendTarget() { // Its last write is missing, and the program may have ignored that.
		f.noteIgnoredQuota(w)
	}
	if len(w.unrepeated) > 0 || (w.hasFailedFill && max(w.kind, w.closedKind) != meta.Finished) {
		f.noteRefusal(w, syscall.EIO)
	}
	if errno = w.refusal; errno != 0 {
		w.hasUnsavedWrite = false
	}
	w.forgetFailedChanges()
	return errno
}

func (w *Writer) forgetFailedChanges() {
	w.refusal, w.refusedChange, w.unrepeated, w.hasFailedFill = 0, 0, nil, false
	w.hasUnrepeated.Store(false)
}
