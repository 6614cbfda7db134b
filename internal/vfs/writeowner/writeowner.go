// Package writeowner remembers which lock owners have written through each open handle. That decides which files an unlock or a
// writeback publishes first, and whose call fails after a loss.
//
// Processes share a handle, as with an inherited stdout. Its lost writes fail the unlock or writeback only of an owner that has
// written through it since that owner's last Flush. Each exit sends a Flush, after which the kernel reuses the owner's id.
//
// The mutex of a Table is a leaf.
package writeowner

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/meta"
)

// anyOwner stands for several owners of one handle's writes.
const anyOwner = 0

// Table has the owner of each open handle that has been written through in one incarnation.
type Table[H comparable] struct {
	mutex    sync.Mutex
	byHandle map[H]OwnedHandle[H]
	// handleCount is the number of handles that have been added.
	handleCount uint64
	// writers decides whose call fails after a loss, whereas byHandle selects the handles to publish.
	writers map[H]map[uint64]handleWriter
	// runningWriteCounts counts the unfinished calls of StartWrite.
	runningWriteCounts map[writerKey[H]]int
}

// OwnedHandle is a handle that has been written through.
type OwnedHandle[H comparable] struct {
	Handle       H
	owner, index uint64
}

// Add precedes a write by owner.
func (w *Table[H]) Add(h H, owner uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.setWriter(h, owner, w.writers[h][owner])
	if w.byHandle == nil {
		w.byHandle = map[H]OwnedHandle[H]{}
	}
	owned, exists := w.byHandle[h]
	if !exists {
		owned = OwnedHandle[H]{Handle: h, owner: owner, index: w.handleCount}
		w.handleCount++
	} else if owned.owner != owner {
		owned.owner = anyOwner
	}
	w.byHandle[h] = owned
}

// Remove follows the close of h.
func (w *Table[H]) Remove(h H) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.byHandle, h)
	delete(w.writers, h)
}

// ListHandles returns the handles in the order of their first writes, because that of byHandle depends on addresses,
// with which a simulation would not replay.
func (w *Table[H]) ListHandles() []OwnedHandle[H] {
	w.mutex.Lock()
	handles := slices.Collect(maps.Values(w.byHandle))
	w.mutex.Unlock()
	slices.SortFunc(handles, func(a, b OwnedHandle[H]) int { return cmp.Compare(a.index, b.index) })
	return handles
}

// MayBelongTo reports whether one of owners may have written through the handle.
func (o OwnedHandle[H]) MayBelongTo(owners map[uint64]bool) bool {
	return o.owner == anyOwner || owners[o.owner]
}

// handleWriter is the state of one owner of a handle.
type handleWriter struct {
	// processID is the thread group id, or 0 if that is unknown.
	processID       uint32
	isIdentified    bool
	hasFailedUnlock bool
	// failedLockOwners lists the owners of locks with PID 0 whose unlock has failed for this writer.
	failedLockOwners []uint64
}

type writerKey[H comparable] struct {
	handle H
	owner  uint64
}

// StartWrite precedes IdentifyWriter. Until finish, owner remains a writer of h after its Flush, which can overtake the Write.
// finish must follow the Write or be part of its early acknowledgement, and precede the reply. Further calls have no effect.
func (w *Table[H]) StartWrite(h H, owner uint64) (finish func()) {
	key := writerKey[H]{h, owner}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.runningWriteCounts == nil {
		w.runningWriteCounts = map[writerKey[H]]int{}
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
func (w *Table[H]) IdentifyWriter(h H, owner uint64, readProcessID func() uint32) {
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
func (w *Table[H]) setWriter(h H, owner uint64, writer handleWriter) {
	if w.writers == nil {
		w.writers = map[H]map[uint64]handleWriter{}
	}
	if w.writers[h] == nil {
		w.writers[h] = map[uint64]handleWriter{}
	}
	w.writers[h][owner] = writer
}

// RemoveWriters reports whether one of owners was a writer of h. It keeps those that have a running write.
func (w *Table[H]) RemoveWriters(h H, owners map[uint64]bool) (wasWriter bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.writers[h], func(owner uint64, _ handleWriter) bool {
		wasWriter = wasWriter || owners[owner]
		return owners[owner] && w.runningWriteCounts[writerKey[H]{h, owner}] == 0
	})
	return wasWriter
}

// TakeUnlockFailure reports whether a writer of h holds one of held, and has had no unlock fail for h. A flock or open file description
// lock counts for the process that requested it, and for that of the thread opener, as when a shell runs flock(1) on a descriptor.
// If processID and the lock's PID are both 0, the writer may be the holder, so one unlock of each such lock owner fails.
// The writer remains, because SQLite ignores the error of an unlock, and PublishEarlierWrites must still fail.
func (w *Table[H]) TakeUnlockFailure(h H, held meta.AdvisoryLocks, opener uint32) (isDue bool) {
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
