package fusefs

import (
	"context"
	"errors"
	"path"
	"time"

	"golang.org/x/sys/unix"
)

// lockProbeXattr is in a namespace for which the kernel checks no permission, and which the volume does not store.
const lockProbeXattr = "system.leasefs"

// ProbeInodeLock implements vfs.Kernel.
func (s *Server) ProbeInodeLock(ctx context.Context, thread uint32, inode uint64) {
	defer s.device.SuspendMemoryLimit()()
	done := make(chan struct{}, 2)
	probe := func(thread uint32) {
		if !s.tryTakeInodeLock(ctx, thread, inode) {
			s.takeInodeLockByName(ctx, inode)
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

// tryTakeInodeLock takes and releases the kernel's lock of a file. It returns false if findInodePath cannot reach the file.
func (s *Server) tryTakeInodeLock(ctx context.Context, thread uint32, inode uint64) bool {
	filePath, release := s.findInodePath(ctx, thread, inode)
	defer release()
	return s.setProbeXattr(ctx, filePath, inode)
}

// takeInodeLockByName needs no privilege, but can wait for the locks of directories.
func (s *Server) takeInodeLockByName(ctx context.Context, inode uint64) {
	relativePath, err := s.operations.findDirectoryPath(ctx, inode)
	if err != nil {
		return
	}
	filePath, release := s.openOnIsolatedThread(ctx, inode, func() (int, error) {
		return unix.Open(path.Join(s.mountPoint, relativePath), unix.O_PATH|unix.O_NOFOLLOW, 0)
	})
	defer release()
	s.setProbeXattr(ctx, filePath, inode)
}

// setProbeXattr makes a setxattr(2) that cannot succeed, and reports whether it has taken the lock of inode.
func (s *Server) setProbeXattr(ctx context.Context, filePath string, inode uint64) bool {
	if filePath == "" {
		return false
	}
	exit, err := runOnIsolatedThread(ctx, func() error { return unix.Setxattr(filePath, lockProbeXattr, nil, 0) })
	exit()
	return errors.Is(err, unix.EOPNOTSUPP) && s.isPathOf(filePath, inode) // Other errors, such as EROFS, can precede the lock.
}
