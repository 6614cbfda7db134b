package procinfo

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

var errOutsideNamespace = errors.New("the caller is outside the node's PID namespace")

// CheckRoot returns an error unless r shows the threads of this process's PID namespace and their system calls.
func (r *Reader) CheckRoot() error {
	if r.isForeign {
		return fmt.Errorf("%s belongs to another PID namespace than this process", r.root)
	}
	_, err := os.Stat(r.getThreadPath(uint32(os.Getpid()), "syscall"))
	return err
}

// CheckAccess returns an error if this process may not inspect thread, which must be waiting for a reply. A lack of
// descriptors or memory says nothing about that, and is no error. Like ReadCall, it must not run for a FLUSH.
func (r *Reader) CheckAccess(thread uint32) error {
	if thread == 0 {
		return errOutsideNamespace
	}
	var line [256]byte
	if _, err := r.readCallFile(thread, line[:], true); err != nil && !isResourceError(err) {
		return fmt.Errorf("read the system call of thread %d: %w", thread, err)
	}
	return nil
}

// MayTraceAllUsers reports whether this process has CAP_SYS_PTRACE.
func (r *Reader) MayTraceAllUsers() bool {
	return r.HasCapability(uint32(os.Getpid()), unix.CAP_SYS_PTRACE)
}
