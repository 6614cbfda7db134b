package fusefs

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel locks a directory during a change of its entries or attributes, and for some renames the whole
// mount, so a wait for a dead node would stall unrelated calls. On ESTALE it drops its locks and repeats the
// call from the start of the path, but only once. The retry's first request holds no lock, and waits instead.

const (
	// stallTimeout is how long a change waits for another node under the kernel's locks.
	stallTimeout = 50 * time.Millisecond
	// reservationTimeout is how long the kernel has to repeat a change. It may not, or it may first need
	// a kernel lock of a call that waits behind the reservation.
	reservationTimeout = 250 * time.Millisecond
)

// change is a request that edits existing inodes.
type change struct {
	header *fuse.InHeader
	scope  vfs.Scope
	// directory is the last one whose permissions the kernel checks before it takes a lock, even if the
	// path has no component to look up.
	directory uint64
	// hasRetry reports whether the kernel repeats the system call. It is nil if every call with this request is repeated.
	hasRetry func(procinfo.Call) bool
	// victim is set if the change can remove a name.
	victim *victimState
}

// pendingRetry is a change that was answered with ESTALE. The kernel's retry can fail before it repeats
// the request, so a later call of the thread may be taken for the retry. That must be harmless.
type pendingRetry struct {
	opcode    uint32
	scope     vfs.Scope
	victim    *victimState
	isStalled bool
	// allowCaching ends the time in which the kernel gets no timeout for the change's directory.
	allowCaching func()
	// finish removes the pendingRetry, and expiry calls it.
	finish      func()
	expiry      *time.Timer
	isAwaited   atomic.Bool
	reservation atomic.Pointer[vfs.Reservation]
}

// runChange calls apply, whose retry is nil unless the kernel has used up its retry.
func (o *operations) runChange(cancel <-chan struct{}, c change, apply func(ctx context.Context, retry *pendingRetry) error) error {
	defer o.runningChanges.remove(o.runningChanges.add())
	ctx, thread := interruption(cancel), c.header.Pid
	if thread == 0 { // It stands for any caller outside this process's PID namespace.
		return apply(ctx, nil)
	}
	isRetriable := func() bool {
		if c.hasRetry == nil {
			return true
		}
		call, isKnown := procinfo.Host.ReadCall(ctx, thread)
		return isKnown && c.hasRetry(call)
	}
	if retry := o.pendingRetries.get(thread); retry != nil {
		retry.expiry.Stop()
		if retry.finish(); retry.opcode == c.header.Opcode && retry.scope.Target.Name == c.scope.Target.Name {
			err := apply(vfs.WithStallPolicy(ctx, &vfs.StallPolicy{Reservation: retry.reservation.Load()}), retry)
			if errors.Is(err, syscall.ESTALE) && isRetriable() {
				return syscall.ENOENT // As on a local file system, if the inode is removed after the lookup.
			}
			return err
		}
	}
	err := apply(vfs.WithStallPolicy(ctx, &vfs.StallPolicy{Timeout: stallTimeout, IsRetriable: isRetriable}), nil)
	if isStalled := errors.Is(err, vfs.ErrStalled); isStalled || errors.Is(err, vfs.ErrRebound) || errors.Is(err, syscall.ESTALE) {
		o.expectRetry(c, isStalled)
		return syscall.ESTALE
	}
	return err
}

// changeInode is runChange for the attributes of the request's inode.
func (o *operations) changeInode(cancel <-chan struct{}, header *fuse.InHeader, hasRetry func(procinfo.Call) bool, apply func(ctx context.Context, inode uint64) error) fuse.Status {
	inode := o.getInode(header.NodeId)
	if o.server.directories.hasNode(header.NodeId) {
		// The kernel would cache an ACL that it reads between the withdrawal and the commit.
		defer o.server.xattrBarriers.add(inode, 0, func() {}).remove()
		defer o.server.uncacheAttributes(inode)()
	}
	c := change{header: header, scope: vfs.Scope{Inode: inode}, directory: inode, hasRetry: hasRetry}
	return toStatus(o.runChange(cancel, c, func(ctx context.Context, _ *pendingRetry) error { return apply(ctx, inode) }))
}

// expectRetry makes sure that the retry of a stalled change sends a request before it locks anything,
// and that no removal by the thread takes its victim from the kernel's cache.
func (o *operations) expectRetry(c change, isStalled bool) {
	forbidCaching := func(isNeeded bool, entry entryName) (allow func()) {
		if !isNeeded {
			return func() {}
		}
		return o.server.grants.forbid(entry)
	}
	thread, allowVictim := c.header.Pid, forbidCaching(c.victim != nil, entryName{c.scope.Target.Parent, c.scope.Target.Name})
	retry := &pendingRetry{
		opcode: c.header.Opcode, scope: c.scope, victim: c.victim, isStalled: isStalled,
		allowCaching: forbidCaching(isStalled, entryName{parent: c.directory}),
	}
	retry.finish = func() {
		o.pendingRetries.remove(thread, retry)
		retry.allowCaching()
		allowVictim()
	}
	retry.expiry = time.AfterFunc(conflictMemory, retry.finish)
	if o.pendingRetries.set(thread, retry); isStalled {
		o.server.invalidateAttributes(c.directory)
	}
}

// waitForStalledChange blocks the first request of a thread's retry until the change needs no recall.
// It fails only after an interrupt. After any other failure the change runs without a reservation.
func (o *operations) waitForStalledChange(ctx context.Context, thread uint32) error {
	retry := o.pendingRetries.get(thread)
	if retry == nil || !retry.isStalled || !retry.isAwaited.CompareAndSwap(false, true) {
		return nil
	}
	retry.allowCaching()
	retry.expiry.Stop()
	reservation, err := o.fs.Reserve(ctx, retry.scope)
	if errors.Is(err, errInterrupted) {
		retry.finish()
		return err
	}
	if retry.expiry.Reset(conflictMemory); err == nil {
		retry.reservation.Store(reservation)
		time.AfterFunc(reservationTimeout, reservation.Release)
	}
	return nil
}
