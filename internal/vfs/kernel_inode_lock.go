package vfs

import (
	"context"
	"time"
)

// The kernel holds its lock of a file from a SETATTR until the caller has run again and copied the reply's size over any
// newer one, and from the first piece of an append to the last. The node sees neither end, but a request of the
// lock's next holder proves it. Kernel.ProbeInodeLock causes such a request.

const inodeLockPollInterval = time.Millisecond

// attributeReply is a reply to thread's SETATTR that the kernel may have yet to apply.
type attributeReply struct{ thread uint32 }

var noAttributeReply = &attributeReply{}

// NoteInodeLockHolder must be called during a request that the kernel has sent under its lock of the file.
func (fs *FileSystem) NoteInodeLockHolder(number uint64) {
	n := fs.table.acquire(number)
	defer fs.table.release(n)
	n.noteInodeLockHolder()
}

// NoteInodeLockHolder is that of the FileSystem for the handle's file.
func (h *Handle) NoteInodeLockHolder() { h.inode.noteInodeLockHolder() }

// StartWriteRequest is StartInvalidatingCall for a program's write. That holds the kernel's lock, but can continue an append.
func (h *Handle) StartWriteRequest(thread uint32) {
	h.inode.kernel.lastReply.Store(noAttributeReply)
	h.StartInvalidatingCall(thread)
}

func (n *inode) noteInodeLockHolder() {
	n.kernel.lastReply.Store(noAttributeReply)
	n.open.splitAppend.Store(nil)
}

// startInodeLockProbe returns a channel that is closed after the probe.
func (s *session) startInodeLockProbe(ctx context.Context, n *inode, thread uint32) <-chan struct{} {
	done, number := make(chan struct{}), n.number
	go func() {
		defer close(done)
		s.fs.config.Kernel.ProbeInodeLock(ctx, thread, number)
	}()
	return done
}

// waitForAttributeReply returns once the kernel has applied the replies to SETATTR whose attributes were read before the
// call. It does not wait for the lock's next holder, which may be waiting for a node that waits for the caller.
func (s *session) waitForAttributeReply(ctx context.Context, n *inode, opener uint32) error {
	reply, thread := n.kernel.lastReply.Load(), opener
	if reply == noAttributeReply {
		return nil
	} else if reply != nil && opener == 0 {
		thread = reply.thread
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for done := s.startInodeLockProbe(ctx, n, thread); n.kernel.lastReply.Load() == reply; {
		select {
		case <-done:
			return ctx.Err()
		case <-time.After(inodeLockPollInterval):
		}
	}
	return nil
}
