package completeness

import (
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
)

// AllowsAppenderKey reports whether the revocation of a meta.ClassAppender key would give record the same mark as that of the entry which
// the writers need, and nothing else is due. Unlike the entry of a lock holder, the key makes the next fsync report the loss.
func (f *File) AllowsAppenderKey(record *meta.Inode, incarnation uint64) bool {
	f.mutex.Lock()
	hasLockHolder := slices.ContainsFunc(f.writers, func(w *Writer) bool { return w.isLockHolder })
	f.mutex.Unlock()
	return !hasLockHolder && !f.IsDue(record, incarnation, true)
}

// NoteRegistration brackets the part of the open of w that writes the meta.ClassAppender key. Meanwhile the entry of w is not due, or the
// close of another handle would edit the record for it. The open calls IsDue afterwards.
func (f *File) NoteRegistration(w *Writer, isRegistering bool) {
	f.update(w, func() { w.isRegistering = isRegistering })
}

// areUnfinishedWritersRegistering requires the mutex.
func (f *File) areUnfinishedWritersRegistering() bool {
	return !slices.ContainsFunc(f.writers, func(w *Writer) bool { return w.kind != meta.Finished && !w.isRegistering })
}
