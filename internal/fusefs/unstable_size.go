package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/kernelcall"
)

// From the start of a call that sets a file's size until its thread has run after the reply, some kernels replace the
// size in the reply to a GETATTR with their own copy.

// blockStats marks the size of a file as unstable until the call of header has returned. The result must be called
// before the call's reply.
func (s *Server) blockStats(ctx context.Context, header *fuse.InHeader, node uint64) (finish func()) {
	thread := header.Pid
	barrier := s.sizeBarriers.Add(node, thread, func() {})
	return func() {
		barrier.HasSucceeded.Store(true)
		inspect := s.proc.WatchCall(ctx, thread, requestFunctions[header.Opcode])
		barrier.RemoveWhen(func() bool { return inspect() == kernelcall.Finished })
		barrier.RemoveWhen(func() bool { return s.tryTakeInodeLock(context.Background(), thread, node&^nodeid.MovedBit) })
	}
}

// waitForStableSize precedes the reply to a GETATTR of thread. It returns once the kernel will report a size from after
// the request. It does not rely on the probe of the kernel's lock, which thread may hold.
func (o *operations) waitForStableSize(ctx context.Context, thread uint32, node uint64) error {
	s, inode := o.server, node&^nodeid.MovedBit
	for s.sizeBarriers.HasBarrier(node) {
		limited, cancel := context.WithTimeout(ctx, retry.StallTimeout)
		err := s.sizeBarriers.WaitForRemoval(limited, thread, node)
		if cancel(); err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if o.reportsCurrentSize(ctx, thread, inode) {
			break
		}
	}
	return nil
}

// reportsCurrentSize reports whether a stat by this process returns the size that a file has now. The kernel does not apply
// that size, because a size limit can forbid it until thread has released the kernel's lock.
func (o *operations) reportsCurrentSize(ctx context.Context, thread uint32, inode uint64) bool {
	path, release := o.server.findInodePath(ctx, thread, inode)
	defer release()
	current, err := o.fs.GetAttributes(ctx, inode)
	if err != nil || path == "" {
		return false
	}
	reported, err := runOwnStat(ctx, path, &current)
	return err == nil && reported.inode == inode && reported.size == current.Size
}
