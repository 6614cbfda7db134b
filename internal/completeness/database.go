package completeness

import "github.com/leasefs/leasefs/internal/sqlitewal"

// NoteName sets IsDatabase and IsRebuilt from the file's name, which may be empty.
func (a *Access) NoteName(name string) {
	a.IsDatabase = !a.IsWriteOnly && sqlitewal.IsJournalName(name)
	a.IsRebuilt = sqlitewal.IsIndexName(name)
}

// MustBeSynchronous reports whether the program takes a write at offset for durable without a later call that could report its loss.
func (w *Writer) MustBeSynchronous(offset uint64) bool { return w.commits.IsCommit(offset) }

// NoteWrittenData follows each successful write to the file name.
func (w *Writer) NoteWrittenData(name string, offset uint64, data []byte) {
	w.hasAcceptedWrite.Store(true)
	w.commits.NoteWrite(name, offset, data)
}
