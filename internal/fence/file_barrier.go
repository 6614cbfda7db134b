package fence

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// checkBarrierSupport fails unless device is a regular file on a local file system whose
// synchronous writes hold the inode lock from before they pin their source pages until completion.
//
// An AIO write drops that lock once it is submitted. drainsAIO reports whether fallocate then waits
// for all of the file's direct I/O. Btrfs waits only for the writes within the given range.
func checkBarrierSupport(device *disk.Device) (drainsAIO bool, err error) {
	if device.IsBlockDevice() {
		return false, fmt.Errorf("the file fence needs a regular file, but disk %q is a block device", device.Path())
	}
	var status unix.Statfs_t
	if err := unix.Fstatfs(device.Descriptor(), &status); err != nil {
		return false, fmt.Errorf("get the file system type of disk %q: %w", device.Path(), err)
	}
	switch status.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC:
		return true, drainWrites(device)
	case unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return false, drainWrites(device)
	default:
		return false, fmt.Errorf("the file fence needs ext4, XFS, Btrfs, tmpfs or overlayfs, but disk %q is on a file system of type %#x: use a fence agent",
			device.Path(), status.Type)
	}
}

// drainWrites waits for the writes to device that are in flight in any process. It changes no data.
func drainWrites(device *disk.Device) error {
	// fallocate takes the inode lock exclusively. Block 0 is the superblock, so it needs no space.
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(device.Descriptor(), unix.FALLOC_FL_KEEP_SIZE, 0, disk.BlockSize)
	}
	if err != nil {
		return fmt.Errorf("drain writes to disk %q with fallocate: %w", device.Path(), err)
	}
	return nil
}
