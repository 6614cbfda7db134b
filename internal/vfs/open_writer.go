package vfs

import (
	"errors"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The exclusive lock tells a snapshot or backup that a file is being written. If a recall ends that lock before the
// writer's close, a meta.ClassOpenWriter key takes over that role.

func (o *openState) hasUnflushedHandle() bool {
	return o.hasHandle(func(h *Handle) bool { return h.isUnflushed.Load() && !h.isClosing })
}

// planOpenWriterKey reports whether it has added the key to operation, which releases the exclusive lock. The caller
// holds the inode's mutex, and then sets writerKeyRevision, or clears writerKeySession if the commit has failed.
func (s *session) planOpenWriterKey(n *inode, operation *kv.Operation) bool {
	if !n.open.hasUnflushedHandle() || n.open.writerKeySession.Swap(s) == s {
		return false
	} else if !n.open.hasUnflushedHandle() { // A concurrent removeOpenWriterKey may have missed the swap.
		n.open.writerKeySession.Store(nil)
		return false
	}
	operation.Put(meta.ClassOpenWriter.Key(n.number, s.ID), nil)
	return true
}

// removeOpenWriterKey follows startClosingWriter.
func (n *inode) removeOpenWriterKey() {
	s := n.open.writerKeySession.Load()
	if s == nil || s.lockInode(s.Lifetime, n) != nil {
		return
	}
	revision := n.open.writerKeyRevision
	isUnused := !n.open.hasUnflushedHandle() && n.open.writerKeySession.CompareAndSwap(s, nil)
	if n.mutex.Unlock(); !isUnused {
		return
	}
	key := meta.ClassOpenWriter.Key(n.number, s.ID)
	var operation kv.Operation
	operation.RequireRevision(key, revision) // A later release may have written it again.
	operation.Delete(key)
	if _, err := s.Committer.Commit(operation.Clone()); errors.Is(err, kv.ErrStoreFull) {
		s.Committer.DeferRelease(&operation)
	}
}
