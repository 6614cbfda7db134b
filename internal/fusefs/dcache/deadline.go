package dcache

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

// A kernel timeout counts from the reply, so a process that is paused between its last look at the
// clock and the write would grant caching past its lease. runWithDeadline closes that gap with a
// timer whose signal goes to the writing thread. The kernel runs the handler before the thread
// executes another instruction, and the handler zeroes the timeouts in the reply. Go's own handlers
// only wake a goroutine, so this one is a few lines of assembly.

const (
	deadlineSignal  = 60
	signalSetBytes  = 8
	notifyThreadID  = 4                                             // SIGEV_THREAD_ID
	signalFlags     = 0x4 | 0x0800_0000 | 0x1000_0000 | 0x0400_0000 // SA_SIGINFO, SA_ONSTACK, SA_RESTART, SA_RESTORER
	deadlineSetMask = 1 << (deadlineSignal - 1)
)

// getDeadlineHandler returns the addresses of a signal handler that zeroes the 8 bytes at a timer's
// si_value, and of the code that returns from it.
func getDeadlineHandler() (handler, restorer uintptr)

// Only the kernel calls these.
func handleDeadlineSignal() //nolint:unused // Declared for go vet.
func returnFromSignal()     //nolint:unused // Declared for go vet.

type signalAction struct {
	handler, flags, restorer uintptr
	mask                     uint64
}

type signalEvent struct {
	value                  *uint64
	signal, notify, thread int32
	_                      [44]byte
}

var installDeadlineHandler = sync.OnceValue(func() error {
	action := signalAction{flags: signalFlags, mask: ^uint64(0)}
	action.handler, action.restorer = getDeadlineHandler()
	if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, deadlineSignal, uintptr(unsafe.Pointer(&action)), 0, signalSetBytes, 0, 0); errno != 0 {
		return errno
	}
	return nil
})

// runWithDeadline calls run. No instruction of it that executes after the boot time deadline sees a
// value other than 0 in timeouts, which must be on the heap.
func runWithDeadline(deadline time.Duration, timeouts *uint64, run func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	event := signalEvent{value: timeouts, signal: deadlineSignal, notify: notifyThreadID, thread: int32(unix.Gettid())}
	var timer int32
	_, _, errno := unix.RawSyscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer)))
	if errno == 0 {
		defer unix.RawSyscall(unix.SYS_TIMER_DELETE, uintptr(timer), 0, 0) //nolint:errcheck // The timer exists.
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline))}
		_, _, errno = unix.RawSyscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
	}
	// A parent process may have left the signal blocked.
	unblocked := unix.Sigset_t{Val: [16]uint64{deadlineSetMask}}
	if errno != 0 || unix.PthreadSigmask(unix.SIG_UNBLOCK, &unblocked, nil) != nil || wait.GetBootTime() >= deadline {
		*timeouts = 0
	}
	run()
	runtime.KeepAlive(timeouts)
}
