package watchdog

import (
	"context"
	"os"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// openSyncAbortFile returns the file for the child's syncAbortDescriptor.
func openSyncAbortFile(device *transport.Device) (*os.File, error) {
	file := device.GetSyncAbortFile()
	if file == nil {
		return os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	}
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	return os.NewFile(uintptr(descriptor), file.Name()), os.NewSyscallError("duplicate the abort file", err)
}

// abortSyncs fails the syncs that wait for the node, once it has ended, or is silent after umount -f.
func (c *child) abortSyncs(nodeLifetime context.Context) {
	for !c.HasEnded() || wait.GetBootTime() < c.state.GetValidUntil() {
		if wait.Sleep(nodeLifetime, validityPollInterval) != nil {
			break
		}
	}
	if c.state.TryReclaim() {
		_, _ = unix.Write(syncAbortDescriptor, []byte{'1'}) // The write to an abort file cannot fail.
	}
}
