package procinfo

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// An execve can wait for this mount while it holds two locks of its process. PTRACE_SEIZE needs cred_guard_mutex, which is held from the
// open of an interpreter. pidfd_getfd and the files syscall, stack, stat and maps need exec_update_lock, which is held while the old
// mappings and descriptors are closed. No signal ends such a wait, so the call keeps its thread, and its user continues without the result.

// blockedSampleInterval is the minimum duration of a sleep that counts as blocked. The detection takes up to twice as long.
const blockedSampleInterval = 100 * time.Millisecond

// ErrBlocked means that the inspection of a process waits for a kernel lock of that process.
var ErrBlocked = errors.New("the inspection waits for a kernel lock of the process")

// RunBlockingCall runs call on the calling goroutine. If call sleeps in one system call throughout blockedSampleInterval, noteBlocked
// runs once on another goroutine, and the result is true. A call that only lacks CPU time is not blocked.
func RunBlockingCall(call, noteBlocked func()) (wasBlocked bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := uint32(unix.Gettid())
	var isDecided atomic.Bool
	defer time.AfterFunc(blockedSampleInterval, func() {
		for !isDecided.Load() {
			before := Host.readSchedulingState(thread)
			current, state := Host.readCallOnce(context.Background(), thread, true) // This process calls no execve.
			time.Sleep(blockedSampleInterval)
			// The runtime parks a thread in futex.
			isAsleep := (before.state == 'S' || before.state == 'D') && state == BlockedInCall && current.Number != unix.SYS_FUTEX
			if isAsleep && Host.readSchedulingState(thread) == before && isDecided.CompareAndSwap(false, true) {
				noteBlocked()
			}
		}
	}).Stop()
	call()
	return !isDecided.CompareAndSwap(false, true)
}

// blockedInspections limits the threads that the repeated inspections of one blocked thread occupy.
type blockedInspections struct {
	// mutex is a leaf.
	mutex          sync.Mutex
	countsByThread map[uint32]int
}

func (b *blockedInspections) addCount(thread uint32, difference int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.countsByThread == nil {
		b.countsByThread = map[uint32]int{}
	}
	if b.countsByThread[thread] += difference; b.countsByThread[thread] == 0 {
		delete(b.countsByThread, thread)
	}
}

func (b *blockedInspections) hasThread(thread uint32) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.countsByThread[thread] > 0
}

// InspectUnlessBlocked runs inspect on another goroutine. It returns ErrBlocked if that, or an earlier inspection of thread, is blocked.
// discard follows an inspect that returns after that error.
func (r *Reader) InspectUnlessBlocked(thread uint32, inspect, discard func()) error {
	if r.blocked.hasThread(thread) {
		return ErrBlocked
	}
	outcome := make(chan error, 1)
	go func() {
		if RunBlockingCall(inspect, func() {
			r.blocked.addCount(thread, 1)
			outcome <- ErrBlocked
		}) {
			r.blocked.addCount(thread, -1)
			discard()
		} else {
			outcome <- nil
		}
	}()
	return <-outcome
}

// inspectUnlessBlocked is Reader.InspectUnlessBlocked for a result that needs no release.
func inspectUnlessBlocked[Result any](r *Reader, thread uint32, inspect func() (Result, error)) (Result, error) {
	var result Result
	var inspectErr error
	if err := r.InspectUnlessBlocked(thread, func() { result, inspectErr = inspect() }, func() {}); err != nil {
		return *new(Result), err
	}
	return result, inspectErr
}

// readLockedFile is for a file of thread whose read takes exec_update_lock.
func (r *Reader) readLockedFile(thread uint32, name string) (string, error) {
	return inspectUnlessBlocked(r, thread, func() (string, error) { return readFile(r.getThreadPath(thread, name)) })
}
