package dcache

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// Barrier delays one kind of request for an inode while thread makes a change that the kernel has not applied.
type Barrier struct {
	inode  uint64
	thread uint32
	// HasSucceeded means that the kernel applies the change before the thread leaves its system call.
	HasSucceeded atomic.Bool
	// Remove closes removed. It may be called more than once.
	Remove  func()
	removed chan struct{}
}

// BarrierSet has the barriers for one kind of request. The zero value is empty.
type BarrierSet struct {
	// mutex serializes the replacements of active, which every request reads.
	mutex  sync.Mutex
	active atomic.Pointer[[]*Barrier]
}

func (w *BarrierSet) list() []*Barrier {
	if active := w.active.Load(); active != nil {
		return *active
	}
	return nil
}

// HasBarrier reports whether inode has a barrier.
func (w *BarrierSet) HasBarrier(inode uint64) bool {
	return slices.ContainsFunc(w.list(), func(barrier *Barrier) bool { return barrier.inode == inode })
}

func (w *BarrierSet) update(edit func([]*Barrier) []*Barrier) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.active.Store(new(edit(slices.Clone(w.list()))))
}

// NoteRequest ignores a READ or WRITE, which can belong to an earlier, asynchronous call of its thread.
func (w *BarrierSet) NoteRequest(header *fuse.InHeader) {
	for _, barrier := range w.list() {
		if header.Pid == barrier.thread && header.Pid != 0 && header.Opcode != transport.OpRead && header.Opcode != transport.OpWrite && barrier.HasSucceeded.Load() {
			barrier.Remove()
		}
	}
}

// WaitForRemoval returns once the present barriers of an inode are gone. A later one belongs
// to a change that had not committed when the call of thread began.
// A thread of this process does not wait, because the change may be waiting for it.
func (w *BarrierSet) WaitForRemoval(ctx context.Context, thread uint32, inode uint64) error {
	for _, barrier := range w.list() {
		if barrier.inode == inode && !IsOwnThread(thread) {
			select {
			case <-barrier.removed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

// IsOwnThread reports whether thread belongs to this process.
func IsOwnThread(thread uint32) bool { return unix.Tgkill(os.Getpid(), int(thread), 0) == nil }

// Add returns a new barrier, whose removal first calls onRemoval.
func (w *BarrierSet) Add(inode uint64, thread uint32, onRemoval func()) *Barrier {
	barrier := &Barrier{inode: inode, thread: thread, removed: make(chan struct{})}
	barrier.Remove = sync.OnceFunc(func() {
		onRemoval()
		w.update(func(active []*Barrier) []*Barrier {
			return slices.DeleteFunc(active, func(other *Barrier) bool { return other == barrier })
		})
		close(barrier.removed)
	})
	w.update(func(active []*Barrier) []*Barrier { return append(active, barrier) })
	return barrier
}

// RemoveWhen polls condition in the background until the barrier is removed.
func (b *Barrier) RemoveWhen(condition func() bool) {
	time.AfterFunc(PollInterval, func() {
		select {
		case <-b.removed:
		default:
			if condition() {
				b.Remove()
			} else {
				b.RemoveWhen(condition)
			}
		}
	})
}

// WatchSystemCall returns a test of whether a thread, which waits for a reply, has left that call.
// It stays false for a thread that computes without blocking.
func (c *Cache) WatchSystemCall(ctx context.Context, thread uint32) (hasReturned func() bool) {
	call, isKnown := c.proc.ReadCall(ctx, thread)
	return func() bool {
		if errors.Is(unix.Kill(int(thread), 0), unix.ESRCH) {
			return true
		}
		poll, cancel := context.WithTimeout(context.Background(), PollInterval)
		defer cancel()
		current, isCurrentKnown := c.proc.ReadLatestCall(poll, thread)
		return isKnown && isCurrentKnown && current != call
	}
}
