package transport

import (
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/mountpoint"
)

// While a new mount replaces a dead one, no path may resolve to the underlying directory, where a program would miss files or write
// to the local disk. So the new mount is inserted beneath the dead one, which is then removed.
//
// Before Linux 6.5 it can only cover the dead one. That stays until the unmount, and guards the directory during all later
// replacements. So a mount point has two mounts at most.

// moveMountBeneath is MOVE_MOUNT_BENEATH of linux/mount.h.
const moveMountBeneath = 0x200

func canMountBeneath() bool {
	// The kernel checks the flags before the descriptors.
	return !errors.Is(unix.MoveMount(-1, "", -1, "", moveMountBeneath), unix.EINVAL) && !hook.IsSet(hook.HideKernelFeatures)
}

// attachMount moves the mount detached to mountPoint, in place of a dead one.
func attachMount(detached int, mountPoint string) error {
	attach := func(flags int) error {
		return os.NewSyscallError("move_mount", unix.MoveMount(detached, "", unix.AT_FDCWD, mountPoint, unix.MOVE_MOUNT_F_EMPTY_PATH|flags))
	}
	if !mountpoint.IsDead(mountPoint) {
		return attach(0)
	} else if canMountBeneath() {
		if err := attach(moveMountBeneath); err != nil {
			return err
		}
		return detachDeadMount(mountPoint)
	}
	coveredNumber, err := findCoveredMount(mountPoint)
	if err == nil && coveredNumber != 0 {
		err = detachDeadMount(mountPoint)
	}
	if err != nil {
		return err
	}
	return attach(0)
}

func detachDeadMount(mountPoint string) error {
	// An abort would fail the calls that the dead node's watchdog holds. EINVAL means that the mount has been removed meanwhile.
	if err := unix.Unmount(mountPoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); !errors.Is(err, unix.EINVAL) {
		return os.NewSyscallError("umount", err)
	}
	return nil
}

// findCoveredMount returns the device number of the FUSE mount whose root the top mount at mountPoint covers, or 0.
// That one is dead, because mountpoint.Prepare refuses any other.
func findCoveredMount(mountPoint string) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, mountPoint, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status); err != nil {
		return 0, os.NewSyscallError("statx", err)
	}
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (isSkipped, isLast bool) {
		return !strings.HasPrefix(mount.FSType, "fuse"), false
	})
	if topIndex := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return uint64(mount.ID) == status.Mnt_id }); topIndex >= 0 {
		for _, mount := range mounts {
			if top := mounts[topIndex]; mount.ID == top.Parent && mount.Mountpoint == top.Mountpoint {
				return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)), nil
			}
		}
	}
	return 0, err
}

// detachCoveredMount removes the dead mount that a has covered, if nothing covers that any longer.
func (a Attachment) detachCoveredMount() error {
	if a.coveredNumber == 0 {
		return nil
	} else if deviceNumber, err := readDeviceNumber(unix.AT_FDCWD, a.mountPoint); err != nil || deviceNumber != a.coveredNumber || !mountpoint.IsDead(a.mountPoint) {
		return nil //nolint:nilerr // The mount point is gone.
	}
	return detachDeadMount(a.mountPoint)
}
