// Package retry moves a change's wait for another node out from under the kernel's locks.
//
// The kernel locks a directory during a change of its entries or attributes, and for some renames the whole
// mount, so a wait for a dead node would stall unrelated calls. On ESTALE it drops its locks and repeats the
// call from the start of the path, but only once. The retry's first request holds no lock, and waits instead.
//
// Lock order: the package holds no mutex during a call to another.
package retry

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/vfs"
)

const (
	// StallTimeout is how long a change waits for another node under the kernel's locks.
	StallTimeout = 50 * time.Millisecond
	// MaxDelay outlasts the kernel's retry of a call, even across a fence of another node.
	MaxDelay = time.Minute
)

// Change is a request that edits existing inodes.
type Change struct {
	Header *fuse.InHeader
	Scope  vfs.Scope
	// Directory is the last one whose permissions the kernel checks before it takes a lock, even if the
	// path has no component to look up.
	Directory uint64
	// HasRetry reports whether the kernel repeats the system call. It is nil if every call with this request is repeated.
	HasRetry func(procinfo.Call) bool
	// Remove is set if the change can remove a name, and does that.
	Remove func(context.Context, vfs.Scope, vfs.RemovalOptions) error
}

// The states of a Pending, which only advance. It leaves its Table when the change is repeated, or in expireRetry.
const (
	// needsWait means that the thread's next request has to wait for the change's locks.
	needsWait uint32 = iota + 1
	mayRepeat
)

// Pending is a change that was answered with ESTALE. The kernel's retry can fail before it repeats
// the request, so a later call of the thread may be taken for the retry. That must be harmless.
type Pending struct {
	// PrivateNode is the last node id that the thread's lookups have given to a directory for which IsVictim was true.
	PrivateNode atomic.Uint64

	// identity is unknown unless the change is a removal or a rename.
	identity callIdentity

	opcode uint32
	scope  vfs.Scope
	remove func(context.Context, vfs.Scope, vfs.RemovalOptions) error
	state  atomic.Uint32
	// allowCaching ends the time in which the kernel gets no timeout for the change's directory.
	allowCaching func()
	// finish removes the Pending from its Table, and expiry calls it.
	finish func()
	expiry *time.Timer
	// lastDryRun is from the thread's last lookup of the removed name, if that found a directory.
	lastDryRun atomic.Pointer[dryRun]
	// checkedTrees is from WaitForLocks, or nil. hasFoundSource means that the thread has looked scope.Source up since.
	checkedTrees   atomic.Pointer[vfs.CheckedTrees]
	hasFoundSource atomic.Bool
}

// Table has the pending retry of each thread.
type Table struct {
	Proc       *procinfo.Reader
	FileSystem *vfs.FileSystem
	Cache      *dcache.Cache
	byThread   sparse.Map[uint32, *Pending]
}

// RunChange calls apply, whose pending is nil unless the kernel has used up its retry.
func (t *Table) RunChange(ctx context.Context, c Change, apply func(ctx context.Context, pending *Pending) error) error {
	thread := c.Header.Pid
	isRetriable := func() bool {
		if c.HasRetry == nil {
			return true
		}
		call, isKnown := t.Proc.ReadCall(ctx, thread)
		return isKnown && c.HasRetry(call)
	}
	if p := t.byThread.Get(thread); p != nil {
		p.expiry.Stop()
		if p.finish(); p.opcode == c.Header.Opcode && p.scope.Target.Name == c.Scope.Target.Name {
			err := apply(t.addCheckedTrees(ctx, thread, p), p)
			if errors.Is(err, syscall.ESTALE) && isRetriable() {
				return syscall.ENOENT // As on a local file system, if the inode is removed after the lookup.
			}
			return err
		}
	}
	err := apply(vfs.WithStallPolicy(ctx, &vfs.StallPolicy{Timeout: StallTimeout, IsRetriable: isRetriable}), nil)
	if isStalled := errors.Is(err, vfs.ErrStalled); isStalled || errors.Is(err, vfs.ErrRebound) || errors.Is(err, syscall.ESTALE) {
		// The retry cannot stall, so only Reserve waits for the kernels of a file that gets a new name.
		t.expectRetry(ctx, c, isStalled || (c.Scope.Target.Name != "" && c.Scope.Target != c.Scope.Source))
		return syscall.ESTALE
	}
	return err
}

// expectRetry makes sure that the retry of a stalled change sends a request before it locks anything,
// and that no removal by the thread takes its victim from the kernel's cache.
func (t *Table) expectRetry(ctx context.Context, c Change, isStalled bool) {
	thread, allowVictim := c.Header.Pid, func() {}
	p := &Pending{opcode: c.Header.Opcode, scope: c.Scope, remove: c.Remove, allowCaching: func() {}}
	if c.Remove != nil {
		allowVictim = t.Cache.SuspendCaching(nodeid.Entry(c.Scope.Target))
	}
	if c.Scope.Source.Name != "" && c.Directory != 0 { // Import sets no Directory.
		p.identity = t.readCallIdentity(ctx, thread)
	}
	allowSource := func() {}
	if c.Scope.Source.Name != "" && isStalled { // NoteLookup must see the source of a later call.
		allowSource = t.Cache.SuspendCaching(nodeid.Entry(c.Scope.Source))
	}
	if p.state.Store(mayRepeat); isStalled {
		p.state.Store(needsWait)
		p.allowCaching = t.Cache.UncacheAttributes(c.Directory)
	}
	p.finish = func() {
		t.byThread.Remove(thread, p)
		p.allowCaching()
		allowVictim()
		allowSource()
	}
	p.expiry = time.AfterFunc(MaxDelay, func() { t.expireRetry(thread, p) })
	t.byThread.Set(thread, p)
}

// expireRetry keeps p while its thread may still wait for a kernel lock, or the retry could get a second ESTALE.
func (t *Table) expireRetry(thread uint32, p *Pending) {
	call, state := t.Proc.PollCall(context.Background(), thread, time.Millisecond)
	if state == procinfo.BlockedInCall && call.WalksPathWithoutTimes() && t.byThread.Get(thread) == p {
		p.expiry.Reset(MaxDelay)
	} else {
		p.finish()
	}
}

// WaitForLocks blocks the first request of a thread's retry until the change needs no recall.
// It fails only with ctx. After any other failure the change runs without a reservation.
func (t *Table) WaitForLocks(ctx context.Context, thread uint32) error {
	p := t.byThread.Get(thread)
	if p == nil || !p.state.CompareAndSwap(needsWait, mayRepeat) {
		return nil
	}
	p.allowCaching()
	p.expiry.Stop()
	trees := new(vfs.CheckedTrees)
	if t.FileSystem.Reserve(vfs.WithCheckedTrees(ctx, trees), p.scope) != nil && ctx.Err() != nil {
		p.finish()
		return ctx.Err()
	}
	t.keepCheckedTrees(ctx, thread, p, trees)
	p.expiry.Reset(MaxDelay)
	return nil
}
