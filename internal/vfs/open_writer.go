package vfs

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The exclusive lock tells a snapshot or backup that a file is being written. If that lock ends before the last close,
// a meta.ClassOpenWriter key takes over that role in the same commit. In shared append mode, the key precedes the change.
// Only the kernel's RELEASE proves the last close: a FLUSH can be that of a duplicate.

// NoteRelease announces Close, which later requests can overtake. It does not block.
func (h *Handle) NoteRelease() { h.isReleased.Store(true) }

// IsReleased reports whether NoteRelease has been called.
func (h *Handle) IsReleased() bool { return h.isReleased.Load() }

// isOpen requires inode.open.mutex.
func (h *Handle) isOpen() bool { return !h.isClosing && !h.isReleased.Load() }

// isAwaitingOutput requires inode.open.mutex. An advisory lock distinguishes a lock file from an output.
func (h *Handle) isAwaitingOutput() bool {
	return h.hasEmptiedFile && h.options.IsWritable && !h.hasChangedFile.Load() && len(h.lockedRanges) == 0
}

// noteTruncatingOpen sets hasEmptiedFile on the handles that thread has opened. Without ATOMIC_O_TRUNC, the kernel
// sends O_TRUNC after the OPEN, as a SETATTR without a handle.
func (o *openState) noteTruncatingOpen(thread uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, h := range o.handles {
		h.hasEmptiedFile = h.hasEmptiedFile || h.options.PID == thread
	}
}

// hasOutputHandle reports whether a handle has changed the file, or isAwaitingOutput.
func (o *openState) hasOutputHandle() bool {
	return o.hasHandle(func(h *Handle) bool {
		return h.isOpen() && (h.hasChangedFile.Load() || h.hasWrittenPages.Load() || h.isAwaitingOutput())
	})
}

// keepOpenWriterKey is for a file that an earlier maintenance pass has seen open. After a failure, the next pass tries again.
func (s *session) keepOpenWriterKey(n *inode) {
	isDue := func() bool { return n.getMode() != exclusive && n.open.hasOutputHandle() }
	if n.open.writerKeySession.Load() == s {
		if !n.open.hasOutputHandle() { // The handle has taken an advisory lock since.
			s.runInBackground(n, &n.open.isWritingWriterKey, n.removeOpenWriterKey)
		}
		return
	} else if n.open.countWriters() == 0 || !isDue() {
		return
	}
	s.runInBackground(n, &n.open.isWritingWriterKey, func() { _ = s.commitOpenWriterKey(s.Lifetime, n, &kv.Operation{}, isDue) })
}

// commitOpenWriterKey commits operation, which may be empty, after planOpenWriterKey.
func (s *session) commitOpenWriterKey(ctx context.Context, n *inode, operation *kv.Operation, isDue func() bool) error {
	if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	defer n.mutex.Unlock()
	addsKey := s.planOpenWriterKey(n, operation, isDue)
	if operation.GetWidth() == 0 {
		return nil
	}
	revision, err := s.Committer.Commit(operation)
	if addsKey && err == nil {
		n.open.writerKeyRevision = revision
	} else if addsKey {
		n.open.writerKeySession.Store(nil)
	}
	return err
}

// commitKeyForSharedChange precedes a change in shared append mode, which takes no exclusive lock.
func (s *session) commitKeyForSharedChange(ctx context.Context, n *inode, operation *kv.Operation) error {
	return s.commitOpenWriterKey(ctx, n, operation, n.open.hasOutputHandle)
}

// planOpenWriterKey reports whether it has added the key to operation, which it does if isDue. The caller
// holds the inode's mutex, and then sets writerKeyRevision, or clears writerKeySession if the commit has failed.
func (s *session) planOpenWriterKey(n *inode, operation *kv.Operation, isDue func() bool) bool {
	if !isDue() || n.open.writerKeySession.Swap(s) == s {
		return false
	} else if !isDue() { // A concurrent removeOpenWriterKey may have missed the swap.
		n.open.writerKeySession.Store(nil)
		return false
	}
	operation.Put(meta.ClassOpenWriter.Key(n.number, s.ID), nil)
	return true
}

// publishBeforeNewName is publishBeforeChange for a rename or link. It also waits for the deletion of a closed
// file's meta.ClassOpenWriter key, so that no snapshot has that key together with the new name.
func (s *session) publishBeforeNewName(ctx context.Context, n *inode) error {
	if err := s.publishBeforeChange(ctx, n); err != nil {
		return err
	}
	if !s.mayHaveOpenWriterKey(n) || n.open.hasOutputHandle() {
		return nil
	}
	return s.runDetached(ctx, n, func() error {
		n.removeOpenWriterKey()
		return nil
	})
}

// mayHaveOpenWriterKey also reports true during the key's deletion.
func (s *session) mayHaveOpenWriterKey(n *inode) bool {
	if n.open.writerKeySession.Load() == s || !n.open.removingWriterKey.TryLock() {
		return true
	}
	n.open.removingWriterKey.Unlock()
	return false
}

// removeOpenWriterKey deletes the key unless hasOutputHandle. It also waits for a concurrent deletion.
func (n *inode) removeOpenWriterKey() {
	n.open.removingWriterKey.MustLock()
	defer n.open.removingWriterKey.Unlock()
	s := n.open.writerKeySession.Load()
	if s == nil || s.lockInode(s.Lifetime, n) != nil {
		return
	}
	revision := n.open.writerKeyRevision
	isUnused := !n.open.hasOutputHandle() && n.open.writerKeySession.CompareAndSwap(s, nil)
	if n.mutex.Unlock(); !isUnused {
		return
	}
	key := meta.ClassOpenWriter.Key(n.number, s.ID)
	var operation kv.Operation
	operation.RequireRevision(key, revision) // A later release may have written it again.
	operation.Delete(key)
	if _, err := s.Committer.Commit(operation.Clone()); !errors.Is(err, kv.ErrStoreFull) {
		return
	}
	// A full store refuses only transactions with a put, such as that of the committer's sequence key.
	operation.RequirePresent(meta.ClassAlive.Key(s.ID))
	if _, err := s.Client.Apply(s.Lifetime, &operation); errors.Is(err, kv.ErrStoreFull) {
		s.Committer.DeferRelease(&operation)
	}
}
