package vfs

import (
	"fmt"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/meta"
)

// A database announces its writes to other files by stores to a mapped file that it has locked, and syncs neither.
// So those stores are published after the earlier writes of the locks' owners, and before the end of an exclusive lock.

// anyOwner stands for several owners of one handle's writes.
const anyOwner = 0

// writeOwners has the WriteOptions.Owner of each open handle that has been written through in one session.
type writeOwners struct {
	mutex    sync.Mutex
	byHandle map[*Handle]uint64
	// writers decides whose call fails after a loss, whereas byHandle selects the handles to publish.
	writers map[*Handle]map[uint64]handleWriter
}

func (w *writeOwners) add(h *Handle, owner uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.setWriter(h, owner, w.writers[h][owner])
	if previous, exists := w.byHandle[h]; exists && previous != owner {
		owner = anyOwner
	} else if w.byHandle == nil {
		w.byHandle = map[*Handle]uint64{}
	}
	w.byHandle[h] = owner
}

func (w *writeOwners) remove(h *Handle) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.byHandle, h)
	delete(w.writers, h)
}

func (w *writeOwners) listHandles(owners map[uint64]bool) (handles []*Handle) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for h, owner := range w.byHandle {
		if owner == anyOwner || owners[owner] {
			handles = append(handles, h)
		}
	}
	return handles
}

func (o *openState) getRangeLockOwners() map[uint64]bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	owners := map[uint64]bool{}
	for owner := range o.lockingHandles {
		if !owner.isFlock {
			owners[owner.id] = true
		}
	}
	return owners
}

// PublishEarlierWrites precedes WritePages. It omits shared appends, whose publication can need
// a lock of the node that waits for this writeback. A loss that the owner has not seen fails one writeback.
func (h *Handle) PublishEarlierWrites() error {
	s, owners := h.fs.session.Load(), h.inode.open.getRangeLockOwners()
	if len(owners) == 0 {
		return nil
	}
	for _, other := range s.writeOwners.listHandles(owners) {
		if other.inode == h.inode {
			continue
		}
		_ = s.syncBuffer(s.Lifetime, other.inode, keepLock) // A failure fails the handle, or has ended the session.
		if err := other.getFailure(); err != nil && !other.reportsFailure.Load() && s.writeOwners.removeWriters(other, owners) {
			err = fmt.Errorf("stores to a mapping follow lost writes to inode %d: %w", other.inode.number, err)
			s.reportLostWrites(h.inode, err)
			return err
		}
	}
	return nil
}

func (o *openState) hasExclusiveRange(request meta.AdvisoryLock) bool {
	return slices.ContainsFunc(o.listHeldRanges(request), func(held meta.AdvisoryLock) bool { return held.IsExclusive })
}

// writeBackLockedStores precedes a request that releases or downgrades a range. The kernel does the same before a Flush.
func (s *session) writeBackLockedStores(n *inode, request meta.AdvisoryLock) {
	if n.getMode() != exclusive || !n.hasKernelPages() || !n.open.hasExclusiveRange(request) {
		return
	}
	if s.lockInodeWithoutAnyPages(n) == nil { // A failure has ended the session, and with it the lock.
		n.mutex.Unlock()
	}
}
