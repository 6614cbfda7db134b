package fence

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// checkBarrierSupport fails unless device is a regular file on a local file system whose
// synchronous writes hold the inode lock from before they pin their source pages until completion.
func checkBarrierSupport(device *disk.Device) error {
	if device.IsBlockDevice() {
		return fmt.Errorf("the file fence needs a regular file, but disk %q is a block device", device.Path())
	}
	var status unix.Statfs_t
	if err := unix.Fstatfs(device.Descriptor(), &status); err != nil {
		return fmt.Errorf("get the file system type of disk %q: %w", device.Path(), err)
	}
	switch status.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return drainWrites(device)
	default:
		return fmt.Errorf("the file fence needs ext4, XFS, Btrfs, tmpfs or overlayfs, but disk %q is on a file system of type %#x: use a fence agent",
			device.Path(), status.Type)
	}
}

// drainWrites waits for the writes to device that are in flight in any process. It changes no data.
func drainWrites(device *disk.Device) error {
	// fallocate takes the inode lock exclusively and waits for direct I/O. Block 0 is the superblock,
	// so it needs no space.
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(device.Descriptor(), unix.FALLOC_FL_KEEP_SIZE, 0, disk.BlockSize)
	}
	if err != nil {
		return fmt.Errorf("drain writes to disk %q with fallocate: %w", device.Path(), err)
	}
	return nil
}
