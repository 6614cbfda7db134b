package kernelcopy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel holds its lock of a file from a SETATTR, LINK, FALLOCATE or WRITE until the caller has run again and copied the reply's size over any
// newer one, and from the first piece of an append to the last. The node sees neither end, but a request of the
// lock's next holder proves it. Kernel.ProbeInodeLock causes such a request. That holder can be blocked before its first request,
// so the node also inspects the call itself.

const (
	// InodeLockPollInterval is the period of the waits for the end of a call.
	InodeLockPollInterval  = time.Millisecond
	callInspectionInterval = 10 * time.Millisecond
)

type replyKind uint8

const (
	// plainReply sets the kernel's size and permissions. So does truncationReply, and the kernel ignores others meanwhile.
	plainReply replyKind = iota
	truncationReply
	// allocationReply and writeReply only raise the size.
	allocationReply
	writeReply
)

// attributeReply is a reply to a request of thread that the kernel may have yet to apply. Its methods accept a nil receiver.
type attributeReply struct {
	thread uint32
	kind   replyKind
	// size is 1 plus the size in the reply, or 0 until that is known.
	size atomic.Uint64
	// inspector is set by WatchCall.
	inspector atomic.Pointer[kernelcall.Inspector]
}

var noAttributeReply = &attributeReply{}

func (r *attributeReply) setSize(size uint64) { r.size.Store(size + 1) }

// getSizeLimit returns the size to which the kernel may truncate the page cache, or noSizeLimit.
func (r *attributeReply) getSizeLimit() uint64 {
	if r == nil || (r.kind != plainReply && r.kind != truncationReply) {
		return noSizeLimit
	}
	return r.size.Load() - 1
}

// mayBeDroppingPages reports whether a kernel whose size is kernelSize can be waiting for a page in a call during which it
// ignores other replies. A truncation drops pages once it has set the size, and on Linux 7.3 an extension also does so before.
func (r *attributeReply) mayBeDroppingPages(kernelSize uint64) bool {
	return r != nil && (r.kind == allocationReply || (r.kind == truncationReply && kernelSize <= r.getSizeLimit()))
}

// FinishWrite is NoteWriteReply for a write that does not hold the inode's mutex. A limit can be newer than its change.
func (m *Manager) FinishWrite(n *File, end uint64, options WriteReply) {
	m.NoteWriteReply(n, end, options)
	for n.getSizeLimit() < end {
		if m.removeSizeLimit(m.incarnation.Lifetime, n, end) != nil {
			return // The incarnation has ended, which fails the handle if the write is lost.
		}
	}
}

// NoteWriteReply precedes the reply to a write, after which the kernel raises its size to end.
func (m *Manager) NoteWriteReply(n *File, end uint64, options WriteReply) {
	if n.size.former.raise(end); options.IsAppend {
		n.appendEnd.Store(end)
	}
	if n.size.confirmed.Load() <= end {
		n.size.confirmed.Store(0)
	}
	if !n.subscription.HasReader() {
		return
	}
	reply := &attributeReply{thread: max(n.invalidator.Load(), 1) - 1, kind: writeReply}
	reply.setSize(end)
	n.lastReply.Store(reply)
	// A refresh does not wait for a write whose publication may be waiting for the node that has truncated the file.
	if record := n.inode.GetRecord(); options.IsSynchronous && record.Size < end {
		if n.mayBeStale.Store(true); !record.SharedAppend {
			m.config.Subscriptions.SubscribeInBackground(n.subscription)
		}
	}
}

// NoteInodeLockHolder must be called during a request that the kernel has sent under its lock of the file.
func (n *File) NoteInodeLockHolder() {
	n.lastReply.Store(noAttributeReply)
	n.zeroing.Store(nil)
	n.content.EndSplitWrite()
}

// StartInodeLockProbe returns a channel that is closed after the probe.
func (m *Manager) StartInodeLockProbe(ctx context.Context, n *File, thread uint32) <-chan struct{} {
	done, number := make(chan struct{}), n.inode.GetNumber()
	go func() {
		defer close(done)
		m.config.Kernel.ProbeInodeLock(ctx, thread, number)
	}()
	return done
}

// waitForAttributeReply returns once the kernel has applied the replies under its lock whose attributes were read before the
// call. It does not wait for the lock's next holder, which may be waiting for a node that waits for the caller.
func (m *Manager) waitForAttributeReply(ctx context.Context, n *File, opener uint32) error {
	return m.watchAttributeReply(ctx, n, opener, func(kernelcall.Progress) error { return nil })
}

// watchAttributeReply is waitForAttributeReply, but passes each progress of the unfinished call to observe, and returns its first error.
func (m *Manager) watchAttributeReply(ctx context.Context, n *File, opener uint32, observe func(kernelcall.Progress) error) error {
	reply, thread := n.lastReply.Load(), opener
	if reply == noAttributeReply {
		return nil
	} else if reply != nil && opener == 0 {
		thread = reply.thread
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probed, inspections := m.StartInodeLockProbe(ctx, n, thread), startInspections(ctx, reply.inspectCall)
	for n.lastReply.Load() == reply {
		select {
		case <-probed:
			if probed = nil; reply == nil || reply.inspector.Load() == nil { // Otherwise the probe cannot reach the file.
				if ctx.Err() == nil {
					n.lastReply.CompareAndSwap(reply, noAttributeReply)
				}
				return ctx.Err()
			}
		case <-ctx.Done():
			return ctx.Err()
		case progress := <-inspections:
			if progress == kernelcall.Finished {
				n.lastReply.CompareAndSwap(reply, noAttributeReply)
			} else if err := observe(progress); err != nil {
				return err
			}
		case <-time.After(InodeLockPollInterval):
		}
	}
	return nil
}

func (r *attributeReply) inspectCall() kernelcall.Progress {
	if r != nil {
		if inspect := r.inspector.Load(); inspect != nil {
			return (*inspect)()
		}
	}
	return kernelcall.Pending
}

// startInspections sends the results of inspect until ctx ends. An inspection can block during an execve, so no caller runs one itself.
func startInspections(ctx context.Context, inspect kernelcall.Inspector) <-chan kernelcall.Progress {
	results := make(chan kernelcall.Progress)
	go func() {
		for wait.Sleep(ctx, callInspectionInterval) == nil {
			select {
			case results <- inspect():
			case <-ctx.Done():
			}
		}
	}()
	return results
}

// StartWriteRequest is StartInvalidatingCall for a program's write. That holds the kernel's lock, but can continue an append.
func (n *File) StartWriteRequest(thread uint32) {
	n.lastReply.Store(noAttributeReply)
	n.StartInvalidatingCall(thread)
}

// WatchCall follows SetAttributes, Link or Allocate for a file, and precedes the reply. It calls watch only if the node may have to
// wait until the kernel has applied that reply.
func (n *File) WatchCall(watch func() kernelcall.Inspector) {
	if reply := n.lastReply.Load(); reply != nil && reply != noAttributeReply && reply.kind != writeReply && reply.inspector.Load() == nil {
		reply.inspector.Store(new(watch()))
	}
}

// WriteReply describes the call of a write.
type WriteReply struct{ IsAppend, IsSynchronous bool }

// SetRunningWriteEnd takes an offset to which a running write will raise the size at least, and 0 at its end.
func (n *File) SetRunningWriteEnd(end uint64) { n.size.runningWriteEnd.Store(end) }

// NoteAppendEnd takes the size that the kernel will assume after an append.
func (n *File) NoteAppendEnd(end uint64) { n.appendEnd.Store(end) }

// HasAppendEnd reports false if RaiseSizeAfterAppend would do nothing.
func (n *File) HasAppendEnd() bool { return n.appendEnd.Load() != 0 }

// PrepareChangeReply returns the attributes for the reply to a SETATTR or LINK of thread, which can be 0.
func (m *Manager) PrepareChangeReply(n *File, thread uint32, isTruncation bool) (metacache.Attributes, error) {
	reply := &attributeReply{thread: thread}
	if isTruncation {
		reply.kind = truncationReply
	}
	return m.prepareAttributeReply(n, reply)
}

// PrepareAllocationReply precedes the reply to a FALLOCATE.
func (m *Manager) PrepareAllocationReply(n *File) error {
	n.size.confirmed.Store(0)
	_, err := m.prepareAttributeReply(n, &attributeReply{kind: allocationReply})
	return err
}
