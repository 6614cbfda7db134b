package procinfo

import (
	"context"
	"strings"

	"golang.org/x/sys/unix"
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

// IsCheckingPermission reports whether thread is known to wait for the GETATTR of a permission check, whose times no program sees.
func (r *Reader) IsCheckingPermission(thread uint32) bool {
	frames, _ := r.readBlockedStack(thread)
	return hasFrame(frames, "fuse_permission")
}

// IsWalkingPath reports whether thread is known to wait in the resolution of a path, before the lookup of its last component.
func (r *Reader) IsWalkingPath(thread uint32) bool {
	frames, _ := r.readBlockedStack(thread)
	return hasFrame(frames, "link_path_walk")
}

// MayHoldCredentialMutex reports whether call, which waits for a reply, may hold the cred_guard_mutex that PTRACE_SEIZE needs. Only recent
// kernels open the program of an execve before they take it, and none its interpreter.
func (r *Reader) MayHoldCredentialMutex(call Call) bool {
	if call.Number != unix.SYS_EXECVE && call.Number != unix.SYS_EXECVEAT {
		return false
	}
	frames, _ := r.readBlockedStack(call.Thread)
	return !hasFrame(frames, "alloc_bprm")
}
