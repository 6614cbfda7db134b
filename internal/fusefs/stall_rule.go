package fusefs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel holds these locks from before a request until after its reply:
//
//	SETATTR, SETXATTR, REMOVEXATTR   the inode
//	WRITE, FALLOCATE, FSYNC          the file
//	CREATE, MKDIR, MKNOD, SYMLINK    the parent
//	LINK                             the new parent and the file
//	UNLINK, RMDIR                    the parent and the victim
//	RENAME                           both parents, source and target; between directories also the mount's rename mutex
//	LOOKUP, READDIR                  the directory, shared; or the locks of the change for which the LOOKUP is sent
//
// Another node can need the same locks in its own kernel to acknowledge a change: it moves a dentry under the parents' locks, and probes
// an inode's lock before a refresh. A rename there can hold one of them while it waits for a second one, and sends no request
// meanwhile. So a change waits for other nodes under these locks for only retry.StallTimeout. Before its commit, package retry
// continues the wait, and restartIfStalled limits that of the retry. After its commit, waitAfterCommit does.
// The calls that change data use kernelcall.DataStallTimeout.

var errUnacknowledgedChange = errors.New("a change has taken effect, but another node has not yet updated its kernel")

// waitAfterCommit returns nil only if the call of header cannot return successfully before outcome has nil. A stalled wait continues
// after the reply, with the caller stopped, and afterStop follows it. isStopped reports that. The close of cancel ends any other wait.
func (o *operations) waitAfterCommit(ctx context.Context, cancel <-chan struct{}, header *fuse.InHeader, outcome <-chan error, afterStop func()) (isStopped bool, _ error) {
	for timeout := retry.StallTimeout; ; timeout = healthyInterruptDelay {
		select {
		case err := <-outcome:
			return false, err
		case <-cancel:
			return false, vfs.ErrNotificationPending
		case <-time.After(timeout):
		}
		if o.newCallControl(ctx, header).tryReturnAfterTask(func() error {
			err := <-outcome
			if err == nil {
				afterStop()
			}
			return err
		}) {
			return true, nil
		} else if timeout == healthyInterruptDelay && o.fs.CheckHealth() == nil {
			return false, errUnacknowledgedChange // Only this ends a deadlock of traced or io_uring callers.
		}
	}
}

// tryDelaySyncReturn is tryReturnAfterTask for a synchronous write or an fsync whose data is saved, so a handled signal must not fail it.
// Other calls are not stopped, because the pending stop would end a loop in the kernel, such as that of sendfile.
func (o *operations) tryDelaySyncReturn(ctx context.Context, header *fuse.InHeader, task func() error) bool {
	control := o.newCallControl(ctx, header)
	control.ignoresHandledSignals = true
	call, isKnown := control.readCall()
	return isKnown && (call.IsWrite() || call.Number == unix.SYS_FSYNC || call.Number == unix.SYS_FDATASYNC) && control.tryReturnAfterTask(task)
}

// addSyncWaiter returns the context for an FSYNC.
func (o *operations) addSyncWaiter(ctx context.Context, header *fuse.InHeader) context.Context {
	return vfs.WithNotificationWaiter(ctx, func(outcome <-chan error) error {
		for stall := time.After(kernelcall.DataStallTimeout); ; {
			select {
			case err := <-outcome:
				return err
			case <-ctx.Done():
				return ctx.Err()
			case <-stall:
			}
			if o.tryDelaySyncReturn(ctx, header, func() error { return <-outcome }) {
				return nil
			}
		}
	})
}

const (
	// firstRetryTimeout exceeds retry.StallTimeout, so that a retry keeps its position in the queue of a contended lock.
	firstRetryTimeout = time.Second
	// retryTimeoutLifetime removes the entry of a thread that has not repeated its request.
	retryTimeoutLifetime = 10 * retry.MaxDelay
)

// retryTimeouts has the timeout for the next retry of each restarted thread. It doubles, so that a call ends however slow the store is.
var retryTimeouts sparse.Map[uint32, *time.Duration]

// restartIfStalled runs a change of names. The kernel repeats a call only once, so a retry that stalls again is restarted through its
// caller. It gets EBUSY for that, which invalidates no dentry. A caller that cannot be stopped keeps waiting.
func (o *operations) restartIfStalled(ctx context.Context, header *fuse.InHeader, isRetry bool, apply func(context.Context) error) (err error) {
	thread, timeout := header.Pid, firstRetryTimeout
	if previous := retryTimeouts.Get(thread); previous != nil {
		timeout = *previous
		defer func() {
			if isRetry || err == nil {
				retryTimeouts.Remove(thread, previous)
			}
		}()
	}
	if !isRetry {
		return apply(ctx)
	}
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(timeout, func() {
		if _, isKnown := o.server.proc.ReadCall(attempt, thread); isKnown && o.server.proc.ReadTracerProcess(thread) == 0 {
			cancel()
		}
	}).Stop()
	if err = apply(attempt); !errors.Is(err, context.Canceled) || attempt.Err() == nil || ctx.Err() != nil {
		return err
	} else if !o.newCallControl(ctx, header).tryRestart() {
		return apply(ctx)
	}
	next := new(2 * timeout)
	retryTimeouts.Set(thread, next)
	time.AfterFunc(retryTimeoutLifetime, func() { retryTimeouts.Remove(thread, next) })
	return syscall.EBUSY
}

// tryRestart is TryRestartAfter without a wait.
func (c *callControl) tryRestart() bool {
	outcome := make(chan error, 1)
	outcome <- nil
	c.inode = 0 // No later request may take this restart for its own.
	return c.TryRestartAfter(outcome)
}
