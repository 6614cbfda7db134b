package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/watchdog"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
)

const (
	// maxBlockingRunTime is far more CPU time than a thread needs to block again after an interrupt.
	maxBlockingRunTime = 20 * time.Millisecond
	signalPollInterval = 100 * time.Millisecond
	// restartLifetime ends the record of a restart whose request does not arrive. A later request is restarted again.
	restartLifetime = 5 * time.Second
)

// requestFunctions has the kernel function that applies the reply to each request which changes the size under the lock of a file.
var requestFunctions = map[uint32]string{
	transport.OpSetAttributes: "fuse_setattr", transport.OpLink: "fuse_link", transport.OpFallocate: "fuse_file_fallocate",
}

// watchCall precedes the reply to a request in requestFunctions, for inode.
func (s *Server) watchCall(ctx context.Context, header *fuse.InHeader, inode uint64) {
	thread, opcode, unique := header.Pid, header.Opcode, header.Unique
	s.operations.fs.GetKernelCopies().WatchCall(inode, func() kernelcall.Inspector {
		inspect := s.proc.WatchCall(ctx, thread, requestFunctions[opcode])
		isLaterRequest := func(other uint64) bool {
			caller, _, isRunning := s.device.FindCaller(other)
			return isRunning && caller == thread && other > unique
		}
		return func() kernelcall.Progress {
			if slices.ContainsFunc(s.device.ListRequests(opcode), isLaterRequest) {
				return kernelcall.Finished
			}
			return inspect()
		}
	})
}

// restartedCall is a call that has been restarted for a request on inode.
type restartedCall struct {
	call  procinfo.Call
	inode uint64
}

// restartedCalls is keyed by thread.
var restartedCalls sparse.Map[uint32, *restartedCall]

// callControl implements kernelcall.Control for one request. Only the goroutine of its handler may use it.
type callControl struct {
	fs   *vfs.FileSystem
	proc *procinfo.Reader
	// watchdog is nil in tests.
	watchdog *watchdog.Watchdog
	repairs  *dentryRepairs
	thread   uint32
	inode    uint64
	// isLookup means that thread cannot leave its call before the reply, because the kernel sends no asynchronous LOOKUP.
	isLookup bool
	// isRequestPending reports false once the kernel may have ended the request without its handler's reply.
	isRequestPending func() bool
	// outcomes is nil until the first stop, and then holds one list. That is complete before the reply, and so before the thread stops.
	outcomes chan []<-chan error
	restarts bool
	// ignoresHandledSignals means that only a fatal signal ends the stop early.
	ignoresHandledSignals bool
	// onStop, unless it is nil, runs once the thread has stopped.
	onStop func()
}

func (o *operations) newCallControl(ctx context.Context, header *fuse.InHeader) *callControl {
	isPending := func() bool { return ctx.Err() == nil && !o.server.device.HasEnded() }
	return &callControl{
		fs: o.fs, proc: o.server.proc, watchdog: o.server.watchdog, repairs: &o.dentryRepairs, thread: header.Pid, inode: header.NodeId,
		isLookup: header.Opcode == transport.OpLookup, isRequestPending: isPending,
	}
}

// takeRestart reports whether the request repeats one whose TryRestartAfter has seen a successful outcome.
func (c *callControl) takeRestart(ctx context.Context) bool {
	restarted := restartedCalls.Get(c.thread)
	if restarted == nil {
		return false
	}
	restartedCalls.Remove(c.thread, restarted)
	call, _ := c.proc.ReadCall(ctx, c.thread)
	return *restarted == restartedCall{call, c.inode}
}

// TryRestartAfter implements kernelcall.Control.
func (c *callControl) TryRestartAfter(outcome <-chan error) bool { return c.tryStop(outcome, true) }

// TryReturnAfter implements kernelcall.Control.
func (c *callControl) TryReturnAfter(outcome <-chan error) bool { return c.tryStop(outcome, false) }

// tryReturnAfterTask is TryReturnAfter for a task that must not start before the end of the call.
func (c *callControl) tryReturnAfterTask(task func() error) bool {
	outcome := make(chan error, 1)
	c.onStop = func() { outcome <- task() }
	return c.TryReturnAfter(outcome)
}

func (c *callControl) tryStop(outcome <-chan error, restarts bool) bool {
	if c.outcomes != nil {
		c.outcomes <- append(<-c.outcomes, outcome)
		return true
	}
	// The result of these two calls is not that of the request.
	call, isKnown := c.readCall()
	if !isKnown || call.Number == unix.SYS_IO_URING_ENTER || call.Number == unix.SYS_IO_SUBMIT || c.proc.MayHoldCredentialMutex(call) {
		return false
	}
	c.outcomes, c.restarts = make(chan []<-chan error, 1), restarts
	c.outcomes <- []<-chan error{outcome}
	isWaiting := func() bool {
		current, isKnown := c.readCall()
		return isKnown && current == call
	}
	// A call that restarts has failed, and a write that is stopped has a further piece.
	stopped := calltrace.Call{
		Thread: c.thread, FirstArgument: call.Arguments[0], Is32Bit: call.Is32Bit, SurvivesTracer: restarts || call.IsWrite(), IsWaiting: isWaiting,
	}
	err := c.watchdog.StopCall(stopped, func(ctx context.Context) calltrace.Action { return c.selectAction(ctx, call) })
	if err != nil {
		slog.Debug("cannot stop a caller", "inode", c.inode, "error", err)
		c.outcomes = nil
	} else {
		hook.Pause(hook.AfterCallerAttach)
	}
	return err == nil
}

// readCall returns the call that waits for the request. A thread that keeps running has left it, unless isLookup: the CPU time
// of a thread in a virtual machine can include the time for which its virtual CPU was preempted.
func (c *callControl) readCall() (call procinfo.Call, isKnown bool) {
	for c.isRequestPending() {
		call, state := c.proc.PollCall(context.Background(), c.thread, maxBlockingRunTime)
		if state != procinfo.StillRunning || !c.isLookup {
			return call, state == procinfo.BlockedInCall && c.isRequestPending()
		}
	}
	return procinfo.Call{}, false
}

func (c *callControl) selectAction(ctx context.Context, call procinfo.Call) calltrace.Action {
	if c.onStop != nil {
		go c.onStop()
	}
	outcomes := <-c.outcomes
	if c.restarts { // The restarted call can return without reaching a dentry that the reply has unhashed.
		outcomes = append(outcomes, c.repairs.listOutcomes(c.thread)...)
	}
	for _, outcome := range outcomes {
		if err := c.waitForOutcome(ctx, outcome); c.restarts && errors.Is(err, errInterrupted) {
			return calltrace.Interrupt
		} else if err != nil {
			return calltrace.Fail
		}
	}
	if !c.restarts {
		return calltrace.Return
	}
	restarted := &restartedCall{call, c.inode}
	restartedCalls.Set(c.thread, restarted)
	time.AfterFunc(restartLifetime, func() { restartedCalls.Remove(c.thread, restarted) })
	return calltrace.Restart
}

// waitForOutcome treats a signal like forwardInterrupt.
func (c *callControl) waitForOutcome(ctx context.Context, outcome <-chan error) error {
	for pendingTime, unhealthyTime := time.Duration(0), time.Duration(0); pendingTime < healthyInterruptDelay && unhealthyTime < interruptDelay; {
		select {
		case err := <-outcome:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(signalPollInterval):
		}
		if pendingTime += signalPollInterval; !c.proc.HasPendingSignal(c.thread) || (c.ignoresHandledSignals && !c.proc.StoppedThreadHasFatalSignal(c.thread)) {
			pendingTime = 0
		}
		if unhealthyTime += signalPollInterval; pendingTime == 0 || c.fs.CheckHealth() == nil {
			unhealthyTime = 0
		}
	}
	return errInterrupted
}
