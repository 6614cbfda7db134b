package vfs

import (
	"cmp"
	"fmt"
	"maps"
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
	byHandle map[*Handle]ownedHandle
	// handleCount is the number of handles that have been added.
	handleCount uint64
	// writers decides whose call fails after a loss, whereas byHandle selects the handles to publish.
	writers map[*Handle]map[uint64]handleWriter
	// runningWriteCounts counts the unfinished calls of Handle.StartWrite.
	runningWriteCounts map[writerKey]int
}

type ownedHandle struct {
	handle       *Handle
	owner, index uint64
}

func (w *writeOwners) add(h *Handle, owner uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.setWriter(h, owner, w.writers[h][owner])
	if w.byHandle == nil {
		w.byHandle = map[*Handle]ownedHandle{}
	}
	owned, exists := w.byHandle[h]
	if !exists {
		owned = ownedHandle{handle: h, owner: owner, index: w.handleCount}
		w.handleCount++
	} else if owned.owner != owner {
		owned.owner = anyOwner
	}
	w.byHandle[h] = owned
}

func (w *writeOwners) remove(h *Handle) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.byHandle, h)
	delete(w.writers, h)
}

// listHandles returns the handles in the order of their first writes, because that of byHandle depends on addresses,
// with which a simulation would not replay.
func (w *writeOwners) listHandles() []ownedHandle {
	w.mutex.Lock()
	handles := slices.Collect(maps.Values(w.byHandle))
	w.mutex.Unlock()
	slices.SortFunc(handles, func(a, b ownedHandle) int { return cmp.Compare(a.index, b.index) })
	return handles
}

func (o ownedHandle) mayBelongTo(owners map[uint64]bool) bool {
	return o.owner == anyOwner || owners[o.owner]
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
	for _, owned := range s.writeOwners.listHandles() {
		other := owned.handle
		if other.inode == h.inode || !owned.mayBelongTo(owners) {
			continue
		}
		// A loss fails the handle, or has ended the session.
		_ = other.inode.waitForPublication(s.Lifetime, func() error { return s.syncBuffer(s.Lifetime, other.inode, keepLock) })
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
