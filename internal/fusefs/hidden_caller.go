package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// A request lacks facts that its answer depends on, such as the flags and length of a write, so the node reads them
// from /proc. A caller is hidden if that is impossible: it is outside the node's PID namespace, or the node may not trace it.
// Such a caller can only walk through directories and finish with a descriptor that it has received. Every other
// request of it fails with EACCES before any effect, so no handler has a case for it.

// callerGate refuses the requests of hidden callers.
type callerGate struct {
	proc *procinfo.Reader
	// mayTraceAllUsers means that only a security module can hide a caller that has a thread id. That is checked at each open.
	mayTraceAllUsers bool
	warning          sync.Once
}

// checkRequest precedes the handler of r. isDirectory reports whether a node id is that of a directory.
func (g *callerGate) checkRequest(ctx context.Context, r transport.Request, isDirectory func(nodeID uint64) bool) error {
	header := r.GetHeader()
	switch header.Opcode {
	case transport.OpOpen, transport.OpCreate, transport.OpTemporaryFile:
		return g.checkAccess(ctx, header.Pid)
	case transport.OpLookup: // The handler calls checkThread, unless it finds a directory.
	case transport.OpGetAttributes, transport.OpGetXattr:
		if g.mayBeHidden(header.Pid) && !isDirectory(header.NodeId) {
			return g.checkAccess(ctx, header.Pid)
		}
	case transport.OpRead:
		// The thread that has started a readahead does not wait for it, and can be in execve(2).
		if header.Pid == 0 || transport.CastPrefix[fuse.ReadIn](r).ReadFlags&fuse.READ_LOCKOWNER != 0 {
			return g.checkThread(ctx, header.Pid)
		}
	case transport.OpWrite:
		if !isWriteback(r) {
			return g.checkThread(ctx, header.Pid)
		}
	case transport.OpSetLock, transport.OpSetLockWait:
		if transport.CastPrefix[fuse.LkIn](r).Lk.Typ != syscall.F_UNLCK {
			return g.checkThread(ctx, header.Pid)
		}
	case transport.OpSetAttributes, transport.OpReadLink, transport.OpSymlink, transport.OpMakeNode, transport.OpMakeDirectory,
		transport.OpUnlink, transport.OpRemoveDirectory, transport.OpRename, transport.OpRename2, transport.OpLink,
		transport.OpSetXattr, transport.OpListXattr, transport.OpRemoveXattr, transport.OpOpenDirectory, transport.OpReadDirectory,
		transport.OpGetLock, transport.OpFallocate, transport.OpLseek:
		return g.checkThread(ctx, header.Pid)
	}
	return nil
}

func (g *callerGate) mayBeHidden(thread uint32) bool { return thread == 0 || !g.mayTraceAllUsers }

// checkThread returns EACCES if thread, which waits for a reply, is hidden.
func (g *callerGate) checkThread(ctx context.Context, thread uint32) error {
	if !g.mayBeHidden(thread) {
		return nil
	}
	return g.checkAccess(ctx, thread)
}

func (g *callerGate) checkAccess(ctx context.Context, thread uint32) error {
	err := g.proc.CheckAccess(ctx, thread)
	if err == nil {
		return nil
	} else if errors.Is(err, context.Canceled) {
		return ctx.Err()
	}
	g.warning.Do(func() {
		slog.Warn("refusing the calls of a program that this node cannot inspect; "+
			"run the node with CAP_SYS_PTRACE, in a PID namespace that contains the program's", "error", err)
	})
	return syscall.EACCES
}
