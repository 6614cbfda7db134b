package vfs

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/kv"
)

// Until the reply to a truncation, the kernel suspends the file's writeback, and so the release of its lock. The nodes for which the
// truncation waits can need that release: an appender to publish, and a subscriber for a fill whose page its refresh must lock.
// So a wait that blocks a drop of pages continues after the reply, while kernelcall.Control stops the caller.
//
//	Wait                          The call then   If its caller cannot be stopped
//	For other nodes' appends      restarts        EBUSY, without an effect
//	For subscribers, size limits  returns         The wait goes on; see StartTruncationRequest

// truncationCall is one truncating SETATTR.
type truncationCall struct {
	session *session
	inode   *inode
	// control is nil if the kernel does not suspend writeback for the call.
	control kernelcall.Control
}

func (c truncationCall) blocksDrop() bool {
	return c.control != nil && c.inode.kernel.truncationWaiterCount.Load() > 0
}

// startWait runs task, which outlasts the request, and returns its outcome.
func (c truncationCall) startWait(task func(context.Context) error) <-chan error {
	s, outcome := c.session, make(chan error, 1)
	s.fs.table.retain(c.inode)
	s.tasks.Go(func() {
		defer s.fs.table.release(c.inode)
		if err := task(s.Lifetime); err != nil && s.Lifetime.Err() != nil {
			outcome <- kv.ErrFenced
		} else {
			outcome <- err
		}
	})
	return outcome
}

// prepareChange has no effect on the file. The appends that are buffered at the restart of a call have overlapped it.
func (c truncationCall) prepareChange(ctx context.Context, isRestarted bool) error {
	if !isRestarted {
		if err := c.waitForEarlierAppends(ctx); err != nil {
			return err
		}
	}
	return c.confirmKernelSize(ctx)
}

// waitForEarlierAppends returns nil once other nodes have published the appends that they had buffered before the call.
func (c truncationCall) waitForEarlierAppends(ctx context.Context) error {
	s, n := c.session, c.inode
	if n.mutex.TryLock() { // Otherwise the lock's release may have committed, although its reply has not arrived.
		hasCreationLock := n.hasCreationLock.Load()
		if n.mutex.Unlock(); hasCreationLock {
			return nil // The file has never been in shared append mode.
		}
	}
	if err := s.waitForAppenders(ctx, n.number, c.blocksDrop); !errors.Is(err, ErrStalled) {
		return err
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	published := c.startWait(func(ctx context.Context) error {
		return s.waitForAppenders(ctx, n.number, func() bool { return false })
	})
	if c.control.TryRestartAfter(published) {
		return syscall.EINTR
	}
	return syscall.EBUSY
}

// confirmKernelSize precedes the change, so that an extension rarely has to drop the last page; see noteTruncation.
func (c truncationCall) confirmKernelSize(ctx context.Context) error {
	s, n := c.session, c.inode
	if !n.mayHaveDirtyPages() || n.kernel.size.confirmed.Load() != 0 {
		return nil
	}
	file, err := s.getAttributesForRefresh(ctx, n)
	if err == nil {
		_, err = s.setKernelSize(ctx, n, &file, false)
	}
	return err
}

// notifySubscribers returns nil only if the call cannot return successfully before all kernels have the size.
func (c truncationCall) notifySubscribers(ctx context.Context) error {
	if !c.inode.kernel.notifier.isDue() {
		return nil
	}
	return c.waitBeforeReturn(ctx, c.blocksDrop, func(ctx context.Context) error { return c.session.notifyAfterChange(ctx, c.inode) })
}

// removeSizeLimits keeps a store that follows the call from being beyond a limit. The end of any limit can need writeback.
func (c truncationCall) removeSizeLimits(ctx context.Context, size uint64) error {
	s, n := c.session, c.inode
	if n.getSizeLimit() >= size {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, blockedWritebackTimeout)
	defer cancel()
	return c.waitBeforeReturn(ctx, func() bool { return c.control != nil }, func(ctx context.Context) error {
		file := Attributes{Size: size}
		err := s.lockWithoutSizeLimit(ctx, n, &file, false)
		if err == nil {
			n.mutex.Unlock()
		}
		return err
	})
}

// waitBeforeReturn runs task for a call that has taken effect. Once mayDeadlock, it leaves the wait to the stopped caller.
func (c truncationCall) waitBeforeReturn(ctx context.Context, mayDeadlock func() bool, task func(context.Context) error) error {
	outcome := c.startWait(task)
	for mayStop := true; ; {
		select {
		case err := <-outcome:
			return err
		case <-ctx.Done():
			return ErrNotificationPending
		case <-time.After(blockingPollInterval):
		}
		if mayStop && ctx.Err() == nil && mayDeadlock() {
			if mayStop = false; c.control.TryReturnAfter(outcome) {
				return nil
			}
		}
	}
}
