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
