package procinfo

import (
	"context"
	"strings"
)

// IsRevalidating reports whether thread is known to wait for the LOOKUP of a dentry that the kernel already has.
// Only root can read a kernel stack, and only that of a blocked thread is reliable.
func (r *Reader) IsRevalidating(ctx context.Context, thread uint32) bool {
	if _, isBlocked := r.ReadCall(ctx, thread); !isBlocked {
		return false
	}
	stack, _ := r.readThreadFile(thread, "stack")
	return strings.Contains(stack, " fuse_dentry_revalidate+")
}

// ReadDirectWrite returns the call of thread if that is a write or writev, or a positional one, which is known to be blocked
// in the transfer to a FUSE file. It has the limits of IsRevalidating. thread need not be waiting for a reply.
func (r *Reader) ReadDirectWrite(ctx context.Context, thread uint32) (call Call, isTransferring bool) {
	call, state := r.PollCall(ctx, thread, ShortRunTime)
	if state != BlockedInCall {
		return Call{}, false
	}
	stack, _ := r.readThreadFile(thread, "stack")
	if !strings.Contains(stack, " fuse_direct_io+") || !strings.Contains(stack, " vfs_write") {
		return Call{}, false
	}
	current, state := r.sampleCall(ctx, thread, false)
	return call, state == BlockedInCall && current == call
}
