package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
)

// From the start of a call that sets a file's size until its thread has run after the reply, some kernels lower the
// size in the reply to a GETATTR to their own copy.

// blockStats marks the size of a file as unstable until the call of header has returned. The result must be called
// before the call's reply.
func (s *Server) blockStats(ctx context.Context, header *fuse.InHeader, node uint64) (finish func()) {
	thread := header.Pid
	barrier := s.sizeBarriers.Add(node, thread, s.noteDiscard(node))
	return func() {
		barrier.HasSucceeded.Store(true)
		inspect := s.proc.WatchCall(ctx, thread, requestFunctions[header.Opcode])
		barrier.RemoveWhen(func() bool { return inspect() == kernelcall.Finished })
		barrier.RemoveWhen(func() bool { return s.tryTakeInodeLock(context.Background(), thread, node&^nodeid.MovedBit) })
	}
}

// waitForStableSize precedes the reply with file to a GETATTR of thread. It returns once the kernel will report a size from
// after the request, and may replace file with newer attributes. It does not rely on the probe of the kernel's lock, which thread may hold.
func (o *operations) waitForStableSize(ctx context.Context, thread uint32, node uint64, file *vfs.Attributes) error {
	s, inode := o.server, node&^nodeid.MovedBit
	for s.sizeBarriers.HasBarrier(node) {
		limited, cancel := context.WithTimeout(ctx, retry.StallTimeout)
		err := s.sizeBarriers.WaitForRemoval(limited, thread, node)
		if cancel(); err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		// The kernel can report this size and still lower that of file, so the result applies only to a reply with current.
		if current, err := o.fs.GetAttributes(ctx, inode); err == nil && o.reportsSize(ctx, thread, &current) {
			*file = current
			break
		}
	}
	return nil
}

// reportsSize reports whether a stat by this process returns the size of file, if that is its reply. The kernel applies neither that
// reply nor the pending ones, because a size limit can forbid it until thread has released the kernel's lock.
func (o *operations) reportsSize(ctx context.Context, thread uint32, file *vfs.Attributes) bool {
	path, release := o.server.findInodePath(ctx, thread, file.Inode)
	defer release()
	if path == "" {
		return false
	}
	reported, err := runOwnStat(ctx, path, file)
	return err == nil && reported.inode == file.Inode && reported.size == file.Size
}
