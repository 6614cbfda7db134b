package vfs

import (
	"maps"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/meta"
)

// Processes share a handle, as with an inherited stdout. Its lost writes fail the unlock or writeback only of an owner that has
// written through it since that owner's last Flush. Each exit sends a Flush, after which the kernel reuses the owner's id.

// handleWriter is the state of one WriteOptions.Owner of a handle.
type handleWriter struct {
	// processID is the thread group id, or 0 if that is unknown.
	processID       uint32
	isIdentified    bool
	hasFailedUnlock bool
	// failedLockOwners lists the owners of locks with PID 0 whose unlock has failed for this writer.
	failedLockOwners []uint64
}

type writerKey struct {
	handle *Handle
	owner  uint64
}

// StartWrite precedes IdentifyWriter. Until finish, owner remains a writer of h after its Flush, which can overtake the Write.
// finish must follow the Write or be part of its WriteOptions.Acknowledge, and precede the reply. Further calls have no effect.
func (h *Handle) StartWrite(owner uint64) (finish func()) {
	w, key := &h.fs.session.Load().writeOwners, writerKey{h, owner}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.runningWriteCounts == nil {
		w.runningWriteCounts = map[writerKey]int{}
	}
	w.runningWriteCounts[key]++
	return sync.OnceFunc(func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.runningWriteCounts[key]--; w.runningWriteCounts[key] == 0 {
			delete(w.runningWriteCounts, key)
		}
	})
}

// IdentifyWriter precedes a Write by owner. It calls readProcessID only for the first one since a Flush.
func (h *Handle) IdentifyWriter(owner uint64, readProcessID func() uint32) {
	w := &h.fs.session.Load().writeOwners
	w.mutex.Lock()
	isIdentified := w.writers[h][owner].isIdentified
	if w.mutex.Unlock(); isIdentified {
		return
	}
	writer := handleWriter{processID: readProcessID(), isIdentified: true}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.setWriter(h, owner, writer)
}

// setWriter requires mutex.
func (w *writeOwners) setWriter(h *Handle, owner uint64, writer handleWriter) {
	if w.writers == nil {
		w.writers = map[*Handle]map[uint64]handleWriter{}
	}
	if w.writers[h] == nil {
		w.writers[h] = map[uint64]handleWriter{}
	}
	w.writers[h][owner] = writer
}

// removeWriters reports whether one of owners was a writer of h. It keeps those that have a running write.
func (w *writeOwners) removeWriters(h *Handle, owners map[uint64]bool) (wasWriter bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.writers[h], func(owner uint64, _ handleWriter) bool {
		wasWriter = wasWriter || owners[owner]
		return owners[owner] && w.runningWriteCounts[writerKey{h, owner}] == 0
	})
	return wasWriter
}

// takeUnlockFailure reports whether a writer of h holds one of held, and has had no unlock fail for h. A flock or open file description
// lock counts for the process that requested it, and for that of the thread opener, as when a shell runs flock(1) on a descriptor.
// If processID and the lock's PID are both 0, the writer may be the holder, so one unlock of each such lock owner fails.
// The writer remains, because SQLite ignores the error of an unlock, and PublishEarlierWrites must still fail.
func (w *writeOwners) takeUnlockFailure(h *Handle, held meta.AdvisoryLocks, opener uint32) (isDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for owner, writer := range w.writers[h] {
		isHolder := slices.ContainsFunc(held, func(l meta.AdvisoryLock) bool {
			return l.Owner == owner || (!l.IsProcessOwned && writer.processID != 0 && (writer.processID == l.PID || writer.processID == opener))
		})
		if isHolder && !writer.hasFailedUnlock {
			writer.hasFailedUnlock, isDue = true, true
		}
		for _, l := range held {
			if !l.IsProcessOwned && l.PID == 0 && writer.processID == 0 && !slices.Contains(writer.failedLockOwners, l.Owner) {
				writer.failedLockOwners, isDue = append(writer.failedLockOwners, l.Owner), true
			}
		}
		w.writers[h][owner] = writer
	}
	return isDue
}
