package lockrange

import (
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/meta"
)

// recallsBeforeMark spares a short critical section the two commits that set and clear meta.AdvisoryLock.HasDescriptor.
const recallsBeforeMark = 3

// descriptorState tells whether other nodes may refuse requests that conflict with a handle's locks without a recall.
//
// Until its first Flush, a handle has the descriptor that opened it, so close(2) cannot end its locks unnoticed.
// isMarked is set before isFlushed is read, and Flush does the reverse.
type descriptorState struct {
	isFlushed, isMarked atomic.Bool
	// recallCount is guarded by Table.mutex.
	recallCount int32
}

// MarkDescriptors counts a recall, and returns the locks that may have HasDescriptor. It follows StartChange.
func (t *Table) MarkDescriptors() (marked meta.AdvisoryLocks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, handles := range t.holders {
		for _, h := range handles {
			d := &h.descriptor
			if d.recallCount++; d.recallCount < recallsBeforeMark || d.isFlushed.Load() || h.ranges[0].IsProcessOwned {
				continue
			}
			if d.isMarked.Store(true); !d.isFlushed.Load() {
				marked = append(marked, h.ranges...)
			}
		}
	}
	return marked
}

// NoteFlush reports whether the locks of h may have HasDescriptor, which the caller must then clear.
func (h *Holder) NoteFlush() (isMarked bool) {
	h.descriptor.isFlushed.Store(true)
	return h.descriptor.isMarked.Load()
}

// NoteUnmarked follows that commit, before FinishChange.
func (h *Holder) NoteUnmarked() { h.descriptor.isMarked.Store(false) }
