package completeness

import "github.com/leasefs/leasefs/internal/meta"

// An fsync shows that its program manages durability and recovers the file, so later writes are updates. That holds neither for
// the next program that writes through an inherited descriptor, nor for an HTSStream.

func (w *Writer) isWriteOnlyOutput() bool {
	return w.access.IsWriteOnly && w.access.getKind() == meta.Output
}

// NoteWriterProcess precedes the first write of process since its last close. It ignores 0.
func (f *File) NoteWriterProcess(w *Writer, process uint32) {
	f.update(w, func() {
		if process == 0 || process == w.lastProcess {
			return
		} else if w.lastProcess != 0 && w.isWriteOnlyOutput() {
			w.writeKind, w.hasSeenData = meta.Output, false
		}
		w.lastProcess, w.hasSeveralWriters = process, w.lastProcess != 0
	})
}

// NoteData precedes the NoteWrite of a program's write.
func (f *File) NoteData(w *Writer, offset uint64, data []byte) {
	f.update(w, func() {
		if w.refusedChange != 0 && w.refusedChange != IdentifyWrite(data) {
			f.noteIgnoredQuota(w)
		}
		if w.access.getKind() == meta.Output {
			w.stream.noteWrite(offset, data, !w.hasSeenData, w.access.IsAppend)
			w.hasSeenData = true
		}
	})
}

// continuesAfterClose reports whether a close that is not the last makes w unfinished again: samtools syncs before it exits, and the
// next program of the shell adds to its output. The other formats have an end marker.
func (w *Writer) continuesAfterClose() bool {
	return w.stream.Format == formatSAM && w.writeKind == meta.Output
}
