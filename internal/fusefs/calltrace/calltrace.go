// Package calltrace stops a thread as it leaves a system call, and then lets that call return, fail or restart.
//
// FUSE cannot do that: fuse_dev_do_write rejects the restart codes, and no request follows the reply to a SETATTR.
// The package uses ptrace(2), which needs the same permission as reading /proc/TID/syscall.
//
// If the tracer dies, the thread gets EIO once it has stopped. Before that, it is killed, unless the call has SurvivesTracer. With a
// Delegate, the tracer is another process, and the death of this one gives EIO at any time.
//
// Each Stop and each Hold has a thread of its own, and the package has no locks.
package calltrace

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// exitPollInterval delays the parent's wait for a thread that is killed during its stop.
const exitPollInterval = 50 * time.Millisecond

// Action is what a stopped call does next.
type Action int

const (
	// Return gives the call its own result.
	Return Action = iota
	// Restart repeats a call that has failed with EINTR or EBUSY. Any other call returns.
	Restart
	// Fail gives the call EIO.
	Fail
	// Interrupt gives EINTR to a call that Restart would repeat. Any other call returns.
	Interrupt
)

var (
	errExited   = errors.New("the thread has exited")
	errReturned = errors.New("the call has returned")
)

var stoppedCount atomic.Int64

// HasStoppedCalls reports whether the exit of this process could fail a call.
func HasStoppedCalls() bool { return stoppedCount.Load() > 0 }

// Call is a system call that waits for a reply from this process.
type Call struct {
	Thread        uint32
	FirstArgument uint64
	Is32Bit       bool
	// SurvivesTracer is for a call that cannot succeed in full without a further reply from this process.
	SurvivesTracer bool
	// IsWaiting reports whether the thread has not left the call. An abort of the connection ends it without a reply.
	IsWaiting func() bool
}

// Stop returns nil if the thread will stop as it leaves call. decide then runs in the background, with a context that ends
// if the thread is killed. Stop fails, and changes no register, if another process traces the thread, the call has returned, or an execve
// of the thread's process blocks the attach. That execve can be waiting for the reply to call.
func Stop(call Call, decide func(context.Context) Action) error {
	attached := make(chan error)
	go traceCall(call, decide, func(err error) { attached <- err })
	return <-attached
}

// traceCall passes the result of Stop to noteAttach, and returns when the thread is no longer a tracee.
func traceCall(call Call, decide func(context.Context) Action, noteAttach func(error)) {
	attachAndRun(call, noteAttach, func() error { return runStop(call, decide) })
}

// attachAndRun calls run on the tracing thread if the next stop is at the end of call. run detaches, or returns an error.
func attachAndRun(call Call, noteAttach func(error), run func() error) {
	stoppedCount.Add(1)
	defer stoppedCount.Add(-1)
	if call.Is32Bit && !supports32BitCalls {
		noteAttach(fmt.Errorf("thread %d runs a 32-bit program", call.Thread))
		return
	} else if !call.IsWaiting() {
		noteAttach(errReturned)
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, options := int(call.Thread), uintptr(unix.PTRACE_O_EXITKILL)
	if call.SurvivesTracer {
		options = 0
	}
	noteFailure := func(err error) { noteAttach(fmt.Errorf("trace thread %d: %w", thread, err)) }
	var err error
	wasBlocked := procinfo.RunBlockingCall(func() { err = runPtrace(unix.PTRACE_SEIZE, thread, options) }, func() { noteFailure(procinfo.ErrBlocked) })
	if err != nil {
		if !wasBlocked {
			noteFailure(err)
		}
		return
	}
	err = unix.PtraceInterrupt(thread)
	if err == nil && (wasBlocked || !call.IsWaiting()) { // Otherwise the next stop is at the end of this call.
		err = errReturned
	}
	if !wasBlocked {
		noteAttach(err)
	}
	if err == nil {
		err = run()
	}
	// Only SIGKILL can make a request to a stopped tracee fail. Its parent sees the exit after the tracer has.
	for err != nil && !errors.Is(err, errExited) {
		var signal unix.Signal
		if signal, err = waitForThread(thread, 0); err == nil {
			err = runPtrace(unix.PTRACE_DETACH, thread, uintptr(signal))
		}
	}
}

// runStop relies on get_signal, which reports the trap of PTRACE_INTERRUPT before it dequeues a signal.
func runStop(call Call, decide func(context.Context) Action) error {
	thread := int(call.Thread)
	if signal, err := waitForThread(thread, 0); err != nil {
		return err
	} else if signal != 0 { // The call has ended before the interrupt.
		return runPtrace(unix.PTRACE_DETACH, thread, uintptr(signal))
	}
	result, err := readResult(thread)
	if err != nil {
		return err
	} else if err := writeResult(thread, -int64(unix.EIO)); err != nil {
		return err
	} else if err := unix.PtraceSetOptions(thread, 0); err != nil {
		return err
	}
	isRestartable := result == -int64(unix.EINTR) || result == -int64(unix.EBUSY)
	switch action, waitErr := waitForAction(thread, decide); {
	case waitErr != nil:
		return waitErr
	case action == Restart && isRestartable:
		err = restartCall(call)
	case action == Interrupt && isRestartable:
		err = writeResult(thread, -int64(unix.EINTR))
	case action != Fail:
		err = writeResult(thread, result)
	}
	if err != nil {
		return err
	}
	return unix.PtraceDetach(thread)
}

func waitForAction(thread int, decide func(context.Context) Action) (Action, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	actions := make(chan Action, 1)
	go func() { actions <- decide(ctx) }()
	for {
		select {
		case action := <-actions:
			return action, nil
		case <-time.After(exitPollInterval):
			if _, err := waitForThread(thread, unix.WNOHANG); err != nil {
				return Fail, err
			}
		}
	}
}

// waitForThread returns after a stop of thread, or at once with WNOHANG, and with errExited if it is no longer a tracee.
// dequeued is the signal whose delivery the stop has delayed, or 0.
func waitForThread(thread, flags int) (dequeued unix.Signal, _ error) {
	for {
		var status unix.WaitStatus
		switch id, err := unix.Wait4(thread, &status, flags|unix.WALL, nil); {
		case errors.Is(err, unix.EINTR):
		case err != nil || (id == thread && !status.Stopped()):
			return 0, errExited
		case id != thread || status>>16 == unix.PTRACE_EVENT_STOP:
			return 0, nil
		default:
			return status.StopSignal(), nil
		}
	}
}

func runPtrace(request, thread int, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), 0, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
