package vfs

import (
	"fmt"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// A database announces its writes to other files by stores to a mapped file that it has locked, and syncs neither.
// So those stores are published after the earlier writes of the locks' owners, and before the end of an exclusive lock.

// PublishEarlierWrites precedes WritePages. It omits shared appends, whose publication can need
// a lock of the node that waits for this writeback. A loss that the owner has not seen fails one writeback.
func (h *Handle) PublishEarlierWrites() error {
	s, owners := h.fs.session.Load(), h.inode.open.locks.GetRangeLockOwners()
	if len(owners) == 0 {
		return nil
	}
	for _, owned := range s.writeOwners.ListHandles() {
		other := owned.Handle
		if other.inode == h.inode || !owned.MayBelongTo(owners) {
			continue
		}
		// A loss fails the handle, or has ended the session.
		_ = other.inode.data.WaitForPublication(s.Lifetime, func() error { return s.data.SyncBuffer(s.Lifetime, &other.inode.data, filedata.KeepLock) })
		if err := other.getFailure(); err != nil && !other.reportsFailure.Load() && s.writeOwners.RemoveWriters(other, owners) {
			err = fmt.Errorf("stores to a mapping follow lost writes to inode %d: %w", other.inode.GetNumber(), err)
			s.reportLostWrites(h.inode, err)
			return err
		}
	}
	return nil
}

// writeBackLockedStores precedes a request that releases or downgrades a range. The kernel does the same before a Flush.
func (s *session) writeBackLockedStores(n *inode, request meta.AdvisoryLock) {
	if n.GetMode() != metacache.Exclusive || !n.kernel.HasPages() || !n.open.locks.HasExclusiveRange(request) {
		return
	}
	if s.kernel.LockInodeWithoutAnyPages(&n.kernel) == nil { // A failure has ended the session, and with it the lock.
		n.Mutex.Unlock()
	}
}

// StartWrite is writeowner.Table.StartWrite.
func (h *Handle) StartWrite(owner uint64) (finish func()) {
	h.inode.completeness.NoteWritingProcess(&h.writer, h.fs.session.Load().processLocks.HasLock(owner))
	return h.fs.session.Load().writeOwners.StartWrite(h, owner)
}

// IdentifyWriter is writeowner.Table.IdentifyWriter.
func (h *Handle) IdentifyWriter(owner uint64, readProcessID func() uint32) {
	h.fs.session.Load().writeOwners.IdentifyWriter(h, owner, func() uint32 {
		process := readProcessID()
		h.writerProcess.Store(process)
		h.inode.completeness.NoteWriterProcess(&h.writer, process)
		return process
	})
}
