package procinfo

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

var errOutsideNamespace = errors.New("the caller is outside the node's PID namespace")

// CheckRoot returns an error unless r shows the threads of this process's PID namespace with their system calls and memory.
func (r *Reader) CheckRoot() error {
	if r.isForeign {
		return fmt.Errorf("%s belongs to another PID namespace than this process", r.root)
	}
	if _, err := os.Stat(r.getThreadPath(uint32(os.Getpid()), "syscall")); err != nil {
		return err
	}
	_, err := unix.ProcessVMReadv(os.Getpid(), nil, nil, 0) // A seccomp filter can refuse it.
	return os.NewSyscallError("process_vm_readv", err)
}

// CheckAccess returns an error if this process may not inspect thread, which must be waiting for a reply. Like ReadCall, it
// must not run for a FLUSH.
func (r *Reader) CheckAccess(ctx context.Context, thread uint32) error {
	if thread == 0 {
		return errOutsideNamespace
	}
	var line [256]byte
	if _, err := r.readCallFile(ctx, callFileKey{thread, "syscall"}, line[:], ctx.Err() == nil); err != nil {
		return fmt.Errorf("read the system call of thread %d: %w", thread, err)
	}
	return nil
}

// MayTraceAllUsers reports whether this process has CAP_SYS_PTRACE.
func (r *Reader) MayTraceAllUsers() bool {
	return r.HasCapability(uint32(os.Getpid()), unix.CAP_SYS_PTRACE)
}
