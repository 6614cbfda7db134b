package completeness

import (
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
)

// A node has one entry or appender key for all its handles of a shared log. So while another handle is unfinished, the mark does not depend
// on whether a close is the last. Such a close is deferred: it counts as not the last, and the release of its handle corrects that. The
// call that finishes the last other handle waits for that release before its commit.

// keepsMark reports whether w is unfinished, and a call of its program must finish it.
func (w *Writer) keepsMark() bool {
	return w.kind != meta.Finished && !w.isCloseDeferred && !w.isReleased
}

func (f *File) hasOtherWriterKeepingMark(w *Writer) bool {
	return slices.ContainsFunc(f.writers, func(other *Writer) bool { return other != w && other.keepsMark() })
}

// MayDeferClose precedes NoteClose, and reports whether TryDeferClose may follow it. Only a first close after a write qualifies, because any
// other is often not the last. In a log without a read limit, isLast changes nothing but the entry of such a handle.
func (f *File) MayDeferClose(w *Writer, record *meta.Inode) (mayDefer bool) {
	f.update(w, func() {
		isPlainAppender := w.access.IsAppend && w.access.IsWriteOnly && w.refusal == 0 && len(w.unrepeated) == 0 && w.stream.Format == 0
		mayDefer = isPlainAppender && w.hasWritten && !w.hasClosed && record != nil && record.IsSharedLog && !MayLimitReads(record) &&
			f.hasOtherWriterKeepingMark(w)
	})
	return mayDefer
}

// TryDeferClose follows a flush without isLast, right before the reply. If it reports false, the caller must find out whether the close
// is the last, and repeat the flush. The next write or close through w ends the deferral.
func (f *File) TryDeferClose(w *Writer) (isDeferred bool) {
	f.update(w, func() {
		isDeferred = f.hasOtherWriterKeepingMark(w)
		w.isCloseDeferred = isDeferred
	})
	return isDeferred
}

// AwaitsRelease reports whether the mark depends on a deferred close whose handle has had no NoteRelease.
func (f *File) AwaitsRelease() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.writers, func(w *Writer) bool { return w.isCloseDeferred && w.kind != meta.Finished }) && !f.hasOtherWriterKeepingMark(nil)
}

// EndDeferredCloses takes each deferred close for one that was not the last.
func (f *File) EndDeferredCloses() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.writers {
		w.isCloseDeferred = false
	}
}
