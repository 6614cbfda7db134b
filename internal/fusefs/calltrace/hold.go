package calltrace

import (
	"errors"

	"golang.org/x/sys/unix"
)

// HeldCall is a call that gets EIO from its reply, and its real result from the tracer. The death of the tracer therefore kills nobody.
// That suits only a call whose effect in the kernel does not depend on the reply, as for close(2).
type HeldCall struct {
	// Stopped is closed once the thread has left the call or has exited. Its parent sees no exit before Release.
	Stopped <-chan struct{}
	results chan<- unix.Errno
}

// Hold is Stop for a call that reply answers with EIO. Unless it fails, reply has run and Release must follow. This process is the tracer.
// reply runs on the tracing thread, whose wait for the stop would keep the processor from the caller for up to 10 ms.
func Hold(call Call, reply func()) (HeldCall, error) {
	attached, stopped, results := make(chan error, 1), make(chan struct{}), make(chan unix.Errno, 1)
	call.SurvivesTracer = true
	noteAttach := func(err error) {
		if err == nil {
			reply()
		}
		attached <- err
	}
	go attachAndRun(call, noteAttach, func() error {
		waitWithoutReaping(int(call.Thread))
		close(stopped)
		return replaceResult(int(call.Thread), <-results)
	})
	return HeldCall{stopped, results}, <-attached
}

// Release replaces the EIO with errno, of which 0 means success. It does not block, and only its first call is sure to have an effect.
func (h HeldCall) Release(errno unix.Errno) {
	select {
	case h.results <- errno:
	default:
	}
}

// waitWithoutReaping leaves the stop or exit of thread to waitForThread.
func waitWithoutReaping(thread int) {
	for errors.Is(unix.Waitid(unix.P_PID, thread, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT|unix.WALL, nil), unix.EINTR) {
	}
}

// replaceResult detaches from thread. It keeps any result but EIO, such as that of an aborted connection.
func replaceResult(thread int, errno unix.Errno) error {
	signal, err := waitForThread(thread, 0)
	if err != nil {
		return err
	}
	if result, err := readResult(thread); err == nil && signal == 0 && result == -int64(unix.EIO) {
		_ = writeResult(thread, -int64(errno)) // After SIGKILL, the next request fails too.
	}
	return runPtrace(unix.PTRACE_DETACH, thread, uintptr(signal))
}
