package kernelcopy

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// Until the reply to a truncation, the kernel suspends the file's writeback, and so the release of its lock. The nodes for which the
// truncation waits can need that release: an appender to publish, and a subscriber for a fill whose page its refresh must lock.
// So a wait that blocks a drop of pages continues after the reply, while kernelcall.Control stops the caller.
//
//	Wait                          The call then   If its caller cannot be stopped
//	For other nodes' appends      restarts        EBUSY, without an effect
//	For subscribers, size limits  returns         The wait goes on; see StartTruncationRequest

// TruncationCall is one truncating SETATTR.
type TruncationCall struct {
	manager *Manager
	file    *File
	// control is nil if the kernel does not suspend writeback for the call.
	control kernelcall.Control
}

func (c TruncationCall) blocksDrop() bool {
	return c.control != nil && c.file.truncationWaiterCount.Load() > 0
}

// PrepareChange has no effect on the file. The appends that are buffered at the restart of a call have overlapped it.
func (c TruncationCall) PrepareChange(ctx context.Context, isRestarted bool) error {
	if !isRestarted {
		if err := c.waitForEarlierAppends(ctx); err != nil {
			return err
		}
	}
	return c.confirmKernelSize(ctx)
}

// waitForEarlierAppends returns nil once other nodes have published the appends that they had buffered before the call.
func (c TruncationCall) waitForEarlierAppends(ctx context.Context) error {
	m, n := c.manager, c.file
	if n.inode.Mutex.TryLock() { // Otherwise the lock's release may have committed, although its reply has not arrived.
		hasCreationLock := n.inode.HasCreationLock()
		if n.inode.Mutex.Unlock(); hasCreationLock {
			return nil // The file has never been in shared append mode.
		}
	}
	if err := m.config.AppendLog.WaitForAppenders(ctx, n.inode.GetNumber(), c.blocksDrop); !errors.Is(err, txn.ErrStalled) {
		return err
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	published := c.manager.StartWait(c.file, func(ctx context.Context) error {
		return m.config.AppendLog.WaitForAppenders(ctx, n.inode.GetNumber(), func() bool { return false })
	})
	if c.control.TryRestartAfter(published) {
		return syscall.EINTR
	}
	return syscall.EBUSY
}

// confirmKernelSize precedes the change, so that an extension rarely has to drop the last page; see NoteTruncation.
func (c TruncationCall) confirmKernelSize(ctx context.Context) error {
	m, n := c.manager, c.file
	if !n.MayHaveDirtyPages() || n.size.confirmed.Load() != 0 {
		return nil
	}
	file, err := m.files.GetAttributesForRefresh(ctx, n.inode)
	if err == nil {
		_, err = m.SetKernelSize(ctx, n, &file, false)
	}
	return err
}

// NotifySubscribers returns nil only if the call cannot return successfully before all kernels have the size.
func (c TruncationCall) NotifySubscribers(ctx context.Context) error {
	if !c.file.subscription.IsNotificationDue() {
		return nil
	}
	stallTime := c.manager.incarnation.Now() + kernelcall.DataStallTimeout
	mayDeadlock := func() bool { return c.blocksDrop() || (c.control != nil && c.manager.incarnation.Now() >= stallTime) }
	return c.waitBeforeReturn(ctx, mayDeadlock, func(ctx context.Context) error {
		return c.manager.config.Subscriptions.NotifyAfterChange(ctx, c.file.subscription)
	})
}

// RemoveSizeLimits keeps a store that follows the call from being beyond a limit. The end of any limit can need writeback.
func (c TruncationCall) RemoveSizeLimits(ctx context.Context, size uint64) error {
	m, n := c.manager, c.file
	if n.getSizeLimit() >= size {
		return nil
	}
	if c.control != nil { // Otherwise the wait blocks no writeback.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, blockedWritebackTimeout)
		defer cancel()
	}
	return c.waitBeforeReturn(ctx, func() bool { return c.control != nil }, func(ctx context.Context) error {
		file := metacache.Attributes{Size: size}
		err := m.lockWithoutSizeLimit(ctx, n, &file, false)
		if err == nil {
			n.inode.Mutex.Unlock()
		}
		return err
	})
}

// waitBeforeReturn runs task for a call that has taken effect. Once mayDeadlock, it leaves the wait to the stopped caller.
func (c TruncationCall) waitBeforeReturn(ctx context.Context, mayDeadlock func() bool, task func(context.Context) error) error {
	outcome := c.manager.StartWait(c.file, task)
	for mayStop := true; ; {
		select {
		case err := <-outcome:
			return err
		case <-ctx.Done():
			return subscription.ErrNotificationPending
		case <-time.After(blockingPollInterval):
		}
		if mayStop && ctx.Err() == nil && mayDeadlock() {
			if mayStop = false; c.control.TryReturnAfter(outcome) {
				return nil
			}
		}
	}
}

// NewTruncationCall takes a nil control if the kernel does not suspend writeback for the call.
func (m *Manager) NewTruncationCall(n *File, control kernelcall.Control) TruncationCall {
	return TruncationCall{m, n, control}
}

// StartWait runs task, which outlasts the request, and returns its outcome.
func (m *Manager) StartWait(n *File, task func(context.Context) error) <-chan error {
	outcome, lifetime := make(chan error, 1), m.incarnation.Lifetime
	m.config.Table.Retain(n.inode)
	m.config.Tasks.Go(func() {
		defer m.config.Table.Release(n.inode)
		if err := task(lifetime); err != nil && lifetime.Err() != nil {
			outcome <- kv.ErrFenced
		} else {
			outcome <- err
		}
	})
	return outcome
}
