package fusefs

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
)

// lockProbeXattr is in a namespace for which the kernel checks no permission, and which the volume does not store.
const lockProbeXattr = "system.leasefs"

// isLockProbe reports whether r sets lockProbeXattr, and so changes nothing.
func isLockProbe(r transport.Request) bool {
	if r.GetHeader().Opcode != transport.OpSetXattr {
		return false
	}
	e := exchange{request: r}
	getArguments[fuse.SetXAttrIn](&e)
	return e.takeName() == lockProbeXattr
}

// ProbeInodeLock implements vfs.Kernel.
func (s *Server) ProbeInodeLock(ctx context.Context, thread uint32, inode uint64) {
	defer s.device.SuspendMemoryLimit()()
	// The probe's wait is uninterruptible, and a writer's page fault can outlast this process.
	if s.waitForSplitWrite(ctx, inode) != nil {
		return
	}
	done := make(chan struct{}, 2)
	probe := func(thread uint32) {
		// A descriptor of thread can be on a read-only mount.
		if !s.tryTakeInodeLock(ctx, thread, inode) && thread != 0 && ctx.Err() == nil {
			s.tryTakeInodeLock(ctx, 0, inode)
		}
		done <- struct{}{}
	}
	go probe(thread)
	// The descriptors of thread are inaccessible during its execve.
	defer time.AfterFunc(openerTimeout, func() { probe(0) }).Stop()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// tryTakeInodeLock takes and releases the kernel's lock of a file, with a setxattr(2) that cannot succeed.
// It returns false if findInodePath cannot reach the file.
func (s *Server) tryTakeInodeLock(ctx context.Context, thread uint32, inode uint64) bool {
	filePath, release := s.findInodePath(ctx, thread, inode)
	defer release()
	if filePath == "" {
		return false
	}
	hook.Pause(hook.BeforeInodeLockProbe)
	err := runOnPath(ctx, filePath, setLockProbeXattr)
	return errors.Is(err, unix.EOPNOTSUPP) // Other errors, such as EROFS, can precede the lock.
}

// setLockProbeXattr requires an isolated thread, whose exit closes its descriptor.
func setLockProbeXattr(path string) error {
	descriptor, err := unix.Open(path, unix.O_PATH, 0) // The child may lack the permission for this process's paths in /proc.
	if err != nil {
		return err
	}
	return childcall.SetEmptyXattr("/proc/thread-self/fd/"+strconv.Itoa(descriptor), lockProbeXattr)
}
