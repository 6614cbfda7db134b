package watchdog

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/isolation"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// maxTracerCount bounds the threads of processTracers. Further processes get SIGSTOP.
const maxTracerCount = 1024

var tracerSlots = make(chan struct{}, maxTracerCount)

// processTracer keeps the threads of one process stopped. It has a thread of its own, because PTRACE_SEIZE waits for an execve of that
// process, which can be waiting for the paused node.
type processTracer struct {
	process, node uint32
	// isSeen has the threads that were seized, or that could not be. Only the tracer's thread uses it.
	isSeen map[uint32]bool
	// signalStop stops the process with SIGSTOP.
	signalStop func()
}

// freezeProcess keeps process stopped, and returns once that has exited or ctx has ended.
func freezeProcess(ctx context.Context, process, node uint32) {
	pidfd, err := unix.PidfdOpen(int(process), 0)
	if err != nil { // The next pass repeats it.
		return
	}
	defer unix.Close(pidfd)
	stopRequests, exited := make(chan struct{}, 1), make(chan struct{})
	t := processTracer{process: process, node: node, isSeen: map[uint32]bool{}, signalStop: func() { wait.Signal(stopRequests) }}
	select {
	case tracerSlots <- struct{}{}:
		isolation.RunOnDisposableThread(func() { // The end of the thread resumes all its tracees.
			defer close(exited)
			defer func() { <-tracerSlots }()
			t.traceThreads(ctx)
		})
	default:
		t.signalStop()
	}
	select {
	case <-stopRequests:
		// A signal to the process would wait for its main thread, which can be blocked.
		threads, _ := procinfo.Host.ListThreads(process)
		for _, thread := range threads {
			_ = unix.Tgkill(int(process), int(thread), unix.SIGSTOP) // It fails only if the thread has exited.
		}
		<-ctx.Done()
		_ = unix.PidfdSendSignal(pidfd, unix.SIGCONT, nil, 0) // The process may have exited.
	case <-exited:
	case <-ctx.Done():
	}
}

func (t *processTracer) traceThreads(ctx context.Context) {
	for ctx.Err() == nil && t.seizeThreads() {
		t.releaseEndingThreads()
		_ = wait.Sleep(ctx, freezePollInterval)
	}
}

// seizeThreads lists the threads until no new one appears. It reports false if the process has exited.
func (t *processTracer) seizeThreads() (isAlive bool) {
	for hasNewThread := true; hasNewThread; {
		hasNewThread = false
		threads, err := procinfo.Host.ListThreads(t.process)
		if len(threads) == 0 {
			return err != nil
		}
		for _, thread := range threads {
			if t.isSeen[thread] {
				continue
			}
			err := t.seizeThread(thread, threads)
			if err == nil {
				_ = unix.PtraceInterrupt(int(thread)) // It fails only if the thread has exited.
			} else if tracer := procinfo.Host.ReadTracerProcess(thread); tracer == t.node || int(tracer) == os.Getpid() {
				continue // Package calltrace traces a thread only to stop it. The next pass repeats the attempt.
			} else if errors.Is(err, unix.EPERM) && tracer != 0 {
				t.signalStop()
			}
			t.isSeen[thread], hasNewThread = true, true
		}
	}
	return true
}

// seizeThread waits for an execve of the process, whose other threads keep running unless they get SIGSTOP.
func (t *processTracer) seizeThread(thread uint32, threads []uint32) (err error) {
	var hasReturned atomic.Bool
	defer hasReturned.Store(true)
	procinfo.RunBlockingCall(func() { err = unix.PtraceSeize(int(thread)) }, func() {
		if len(threads) > 1 {
			t.signalStop()
		}
		// The execve kills the other threads, and waits until their tracer has reaped them.
		for ; !hasReturned.Load(); time.Sleep(freezePollInterval) {
			for _, other := range threads {
				reapIfZombie(other)
			}
		}
	})
	return err
}

// releaseEndingThreads lets a fatal signal take effect, and a parent see an exit. The calls fail for a thread that is no stopped tracee.
func (t *processTracer) releaseEndingThreads() {
	for thread := range t.isSeen {
		if reapIfZombie(thread); procinfo.Host.HasFatalSignal(thread) {
			_ = unix.PtraceDetach(int(thread))
		}
	}
}

func reapIfZombie(thread uint32) {
	if procinfo.Host.IsZombie(thread) {
		_, _ = unix.Wait4(int(thread), nil, unix.WNOHANG|unix.WALL, nil)
	}
}
