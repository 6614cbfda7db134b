package fusefs

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// StartWriteback implements vfs.Kernel. No notification requests a writeback without an invalidation, so it calls
// syncfs(2), which needs neither a path nor an OPEN of the mapped files.
func (s *Server) StartWriteback(ctx context.Context) error {
	defer s.device.SuspendMemoryLimit()()
	exit, err := runOnIsolatedThread(ctx, func() error {
		root, err := unix.Open(s.mountPoint, unix.O_DIRECTORY, 0)
		if err != nil {
			return err
		} else if readKernelCopy(procinfo.Host.GetDescriptorPath(uint32(unix.Gettid()), root)).device != s.device.Number {
			return fmt.Errorf("mount point %q leads to another file system", s.mountPoint)
		}
		_ = unix.Syncfs(root) // It returns the errors of WritePages, which has reported them to the file's writers.
		return nil
	})
	exit()
	return err
}
