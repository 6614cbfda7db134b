package replica

import (
	"context"
	"sync/atomic"
	"time"
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"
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

// mailbox passes one group of messages at a time to one worker.
//
// A send on a channel wakes two threads, of which the first sleeps once more before it steals the receiver. A
// worker that gets frequent messages therefore keeps its thread and waits on a futex, which costs one wake-up.
type mailbox struct {
	groups chan []*raftpb.Message
	// futex is 1 while the worker may wait on it.
	futex atomic.Uint32
	// lastWait belongs to the worker.
	lastWait time.Duration
}

func newMailbox() *mailbox { return &mailbox{groups: make(chan []*raftpb.Message, 1)} }

// sendGroup does not block if the worker has received the previous group.
func (current *mailbox) sendGroup(messages []*raftpb.Message) {
	if current.groups <- messages; current.futex.Swap(0) == 1 {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&current.futex)), futexWakePrivate, 1)
	}
}

// receiveGroup returns nil once ctx has ended.
func (current *mailbox) receiveGroup(ctx context.Context) (messages []*raftpb.Message) {
	start := wait.GetMonotonicTime()
	if current.lastWait < maxFutexWait {
		rawio.RenewTimeSlice()
		if current.futex.Store(1); len(current.groups) == 0 {
			// After a timeout or a signal, the channel does the waiting.
			timeout := unix.NsecToTimespec(maxFutexWait.Nanoseconds())
			_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&current.futex)), futexWaitPrivate, 1, uintptr(unsafe.Pointer(&timeout)), 0, 0)
		}
		current.futex.Store(0)
	}
	select {
	case <-ctx.Done():
	case messages = <-current.groups:
	}
	current.lastWait = wait.GetMonotonicTime() - start
	return messages
}
