package fusefs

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

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// requestBarrier delays one kind of request for an inode while thread makes a change that the kernel has not applied.
type requestBarrier struct {
	inode  uint64
	thread uint32
	// hasSucceeded means that the kernel applies the change before the thread leaves its system call.
	hasSucceeded atomic.Bool
	// remove closes removed. It may be called more than once.
	remove  func()
	removed chan struct{}
}

type barrierSet struct {
	// mutex serializes the replacements of active, which every request reads.
	mutex  sync.Mutex
	active atomic.Pointer[[]*requestBarrier]
}

func (w *barrierSet) list() []*requestBarrier {
	if active := w.active.Load(); active != nil {
		return *active
	}
	return nil
}

func (w *barrierSet) update(edit func([]*requestBarrier) []*requestBarrier) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.active.Store(new(edit(slices.Clone(w.list()))))
}

// noteRequest ignores a READ or WRITE, which can belong to an earlier, asynchronous call of its thread.
func (w *barrierSet) noteRequest(header *fuse.InHeader) {
	for _, barrier := range w.list() {
		if header.Pid == barrier.thread && header.Pid != 0 && header.Opcode != transport.OpRead && header.Opcode != transport.OpWrite && barrier.hasSucceeded.Load() {
			barrier.remove()
		}
	}
}

// waitForRemoval returns once the present barriers of an inode are gone. A later one belongs
// to a change that had not committed when the call of thread began.
// A thread of this process does not wait, because the change may be waiting for it.
func (w *barrierSet) waitForRemoval(ctx context.Context, thread uint32, inode uint64) error {
	for _, barrier := range w.list() {
		if barrier.inode == inode && !isOwnThread(thread) {
			select {
			case <-barrier.removed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}

func isOwnThread(thread uint32) bool { return unix.Tgkill(os.Getpid(), int(thread), 0) == nil }

func (w *barrierSet) add(inode uint64, thread uint32, onRemoval func()) *requestBarrier {
	barrier := &requestBarrier{inode: inode, thread: thread, removed: make(chan struct{})}
	barrier.remove = sync.OnceFunc(func() {
		onRemoval()
		w.update(func(active []*requestBarrier) []*requestBarrier {
			return slices.DeleteFunc(active, func(other *requestBarrier) bool { return other == barrier })
		})
		close(barrier.removed)
	})
	w.update(func(active []*requestBarrier) []*requestBarrier { return append(active, barrier) })
	return barrier
}

// removeWhen polls condition in the background until the barrier is removed.
func (b *requestBarrier) removeWhen(condition func() bool) {
	time.AfterFunc(grantPoll, func() {
		select {
		case <-b.removed:
		default:
			if condition() {
				b.remove()
			} else {
				b.removeWhen(condition)
			}
		}
	})
}

// watchSystemCall returns a test of whether a thread, which waits for a reply, has left that call.
// It stays false for a thread that computes without blocking, or that lives on and is hidden from this process.
func watchSystemCall(ctx context.Context, thread uint32) (hasReturned func() bool) {
	call, isKnown := procinfo.Host.ReadCall(ctx, thread)
	return func() bool {
		if errors.Is(unix.Kill(int(thread), 0), unix.ESRCH) {
			return true
		}
		poll, cancel := context.WithTimeout(context.Background(), grantPoll)
		defer cancel()
		current, isCurrentKnown := procinfo.Host.ReadCall(poll, thread)
		return isKnown && isCurrentKnown && current != call
	}
}
