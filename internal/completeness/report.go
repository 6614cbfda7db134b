package completeness

import "github.com/leasefs/leasefs/internal/meta"

// A local file system reports a failed writeback that nobody has seen to the next fsync, through any descriptor, unless the machine
// has crashed since. The loss of an incarnation is such a failure while its process runs, and a crash once that has ended. So a mark
// names the incarnation, and the next fsync asks whether its process may still run. A fence kills the holders of advisory locks,
// so their writes are always lost as in a crash.

// addUnreportedWriter follows the AddLoss for a revoked incarnation.
func addUnreportedWriter(record *meta.Inode, incarnation uint64) {
	if earlier := record.LostWrites.UnreportedWriter; earlier != 0 && earlier != incarnation {
		incarnation = meta.SurvivingWriter
	}
	record.LostWrites.UnreportedWriter = incarnation
}

// NoteSurvivor records that the process of a revoked incarnation has joined again.
func NoteSurvivor(record *meta.Inode, incarnation uint64) {
	if record.LostWrites.UnreportedWriter == incarnation {
		record.LostWrites.UnreportedWriter = meta.SurvivingWriter
	}
}

// MayNeedReport reports whether TakeReport would change record.
func MayNeedReport(record *meta.Inode) bool {
	return record.LostWrites.State == meta.UnreportedLoss || record.LostWrites.UnreportedWriter != 0
}

// TakeReport reports whether the fsync that commits record must fail. No later one fails for the same losses.
// mayRejoin tells whether the process of a revoked incarnation may run and has not called NoteSurvivor.
func TakeReport(record *meta.Inode, mayRejoin func(incarnation uint64) (bool, error)) (isDue bool, err error) {
	mark := &record.LostWrites
	if isDue = mark.State == meta.UnreportedLoss || mark.UnreportedWriter == meta.SurvivingWriter; !isDue && mark.UnreportedWriter != 0 {
		isDue, err = mayRejoin(mark.UnreportedWriter)
	}
	mark.State, mark.UnreportedWriter = min(mark.State, meta.ConfirmedLoss), 0
	return isDue, err
}

// NoteWritingProcess precedes the NoteWrite of a process, which holds an fcntl lock on any file if isLockHolder.
func (f *File) NoteWritingProcess(w *Writer, isLockHolder bool) {
	f.update(w, func() {
		w.hasUnlockedWriter = w.hasUnlockedWriter || !isLockHolder
		w.isLockHolder = !w.hasUnlockedWriter
	})
}

// HasUnlockedWriter reports whether a process without an fcntl lock has written through w, which has never requested a lock itself.
func (f *File) HasUnlockedWriter(w *Writer) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return w.hasUnlockedWriter && !w.hasRequestedLock
}

// hasOnlyLockHolders reports whether a handle is unfinished, and a fence would kill each process that has written through one.
func (f *File) hasOnlyLockHolders() (hasLockHolder bool) {
	for _, w := range f.writers {
		if w.kind == meta.Finished {
			continue
		} else if w.kind > meta.Update || !w.isLockHolder {
			return false
		}
		hasLockHolder = true
	}
	return hasLockHolder
}

// isLockHolderOutdated reports whether the entry of incarnation claims a lock holder for a write that may have none.
func (f *File) isLockHolderOutdated(record *meta.Inode, incarnation uint64) bool {
	return findEntry(record, incarnation).IsLockHolder && !f.hasOnlyLockHolders()
}
