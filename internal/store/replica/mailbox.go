package replica

import (
	"context"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxFutexWait is below the 10 ms after which the runtime takes the processor from a system call.
	maxFutexWait = 8 * time.Millisecond

	futexWaitPrivate = 128
	futexWakePrivate = 129
)

// mailbox passes one task at a time to one worker.
//
// A send on a channel wakes two threads, of which the first sleeps once more before it steals the receiver. A
// worker that gets frequent tasks therefore keeps its thread and waits on a futex, which costs one wake-up.
type mailbox[T any] struct {
	tasks chan T
	// futex is 1 while the worker may wait on it.
	futex atomic.Uint32
	// lastWait belongs to the worker.
	lastWait time.Duration
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{tasks: make(chan T, 1)} }

// sendTask does not block if the worker has received the previous task.
func (current *mailbox[T]) sendTask(task T) {
	if current.tasks <- task; current.futex.Swap(0) == 1 {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&current.futex)), futexWakePrivate, 1)
	}
}

// receiveTask returns the zero value once ctx has ended.
func (current *mailbox[T]) receiveTask(ctx context.Context) (task T) {
	start := wait.GetMonotonicTime()
	if current.lastWait < maxFutexWait {
		rawio.RenewTimeSlice()
		if current.futex.Store(1); len(current.tasks) == 0 {
			// After a timeout or a signal, the channel does the waiting.
			timeout := unix.NsecToTimespec(maxFutexWait.Nanoseconds())
			_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&current.futex)), futexWaitPrivate, 1, uintptr(unsafe.Pointer(&timeout)), 0, 0)
		}
		current.futex.Store(0)
	}
	select {
	case <-ctx.Done():
	case task = <-current.tasks:
	}
	current.lastWait = wait.GetMonotonicTime() - start
	return task
}
