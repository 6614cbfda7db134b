package vfs

import (
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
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
	// recallCount is guarded by inode.open.mutex.
	recallCount int32
}

func (s *session) serveAdvisoryRecall(number uint64, recall kv.Pair) {
	n := s.fs.table.acquire(number)
	defer s.fs.table.release(n)
	if s.getAdvisory(n).ServeRecall(recall); n.open.changingLocks.Lock(s.Lifetime) != nil {
		return
	}
	defer n.open.changingLocks.Unlock()
	if marked := n.open.markDescriptors(); len(marked) > 0 {
		_ = s.getAdvisory(n).MarkDescriptors(s.Lifetime, marked) // The next recall tries again.
	}
}

// markDescriptors counts a recall, and returns the locks that may have HasDescriptor. It requires changingLocks.
func (o *openState) markDescriptors() (marked meta.AdvisoryLocks) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, handles := range o.lockingHandles {
		for _, h := range handles {
			d := &h.descriptor
			if d.recallCount++; d.recallCount < recallsBeforeMark || d.isFlushed.Load() || h.lockedRanges[0].IsProcessOwned {
				continue
			}
			if d.isMarked.Store(true); !d.isFlushed.Load() {
				marked = append(marked, h.lockedRanges...)
			}
		}
	}
	return marked
}

func (h *Handle) unmarkDescriptor() error {
	if h.descriptor.isFlushed.Store(true); !h.descriptor.isMarked.Load() {
		return nil
	}
	h.inode.open.changingLocks.MustLock()
	defer h.inode.open.changingLocks.Unlock()
	s := h.fs.session.Load()
	err := s.getAdvisory(h.inode).MarkDescriptors(s.Lifetime, nil)
	h.descriptor.isMarked.Store(err != nil)
	return err
}
