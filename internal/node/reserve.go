package node

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/mountpoint"
)

// ReserveMountPoint makes calls at path fail with ENOTCONN until a node mounts there, as the mount of a dead node does.
// It needs neither the store nor the disk, and its mount outlasts this process.
func ReserveMountPoint(path string) error {
	mountPoint, err := mountpoint.Prepare(path)
	if err != nil || mountpoint.IsDead(mountPoint) {
		return err
	}
	connection, err := transport.MountDescriptor(transport.NodeSubtype, "unavailable", mountPoint, []string{"allow_other"})
	if err != nil {
		return fmt.Errorf("reserve mount point %q: %w", mountPoint, err)
	}
	return unix.Close(connection)
}
