package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// Attachment identifies the mount of one FUSE connection. Its path does not: after a lazy unmount, another node can mount there.
type Attachment struct {
	mountPoint   string
	deviceNumber uint64
	// coveredNumber is the device number of the dead mount beneath, or 0.
	coveredNumber uint64
}

// IdentifyAttachment returns the mount that MountDescriptor has just created.
func IdentifyAttachment(mountPoint string) (Attachment, error) {
	deviceNumber, err := readDeviceNumber(unix.AT_FDCWD, mountPoint)
	coveredNumber, coveredErr := findCoveredMount(mountPoint)
	return Attachment{mountPoint, deviceNumber, coveredNumber}, errors.Join(err, coveredErr)
}

// readDeviceNumber sends no request to a FUSE daemon.
func readDeviceNumber(directory int, path string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, 0, &status)
	return unix.Mkdev(status.Dev_major, status.Dev_minor), os.NewSyscallError("statx", err)
}

func (a Attachment) openReference(isCloned bool) (int, error) {
	flags := uint(unix.OPEN_TREE_CLOEXEC | unix.AT_NO_AUTOMOUNT | unix.AT_SYMLINK_NOFOLLOW)
	if isCloned {
		flags |= unix.OPEN_TREE_CLONE
	}
	root, err := unix.OpenTree(unix.AT_FDCWD, a.mountPoint, flags)
	if err != nil {
		return -1, os.NewSyscallError("open_tree", err)
	}
	deviceNumber, err := readDeviceNumber(root, "")
	if err == nil && deviceNumber != a.deviceNumber {
		err = fmt.Errorf("mount point %q leads to another file system", a.mountPoint)
	}
	if err != nil {
		return -1, errors.Join(err, unix.Close(root))
	}
	return root, nil
}

// Detach detaches the mount, even a busy one, if it is still at its mount point. connection is its /dev/fuse descriptor.
func (a Attachment) Detach(connection int) error { return a.detach(connection, unix.MNT_DETACH) }

func (a Attachment) detach(connection, flags int) error {
	return errors.Join(a.detachOwnMount(connection, flags), a.detachCoveredMount())
}

func (a Attachment) detachOwnMount(connection, flags int) error {
	root, err := unix.Open(a.mountPoint, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open the mount point: %w", err)
	}
	defer unix.Close(root)
	deviceNumber, err := readDeviceNumber(root, "")
	if err != nil {
		return err
	}
	// The kernel reuses a device number only after the end of its connection.
	if deviceNumber != a.deviceNumber || hasEnded(connection) {
		slog.Info("the mount point no longer has this process's mount", "mount", a.mountPoint)
		return nil
	}
	return unix.Unmount(fmt.Sprint("/proc/self/fd/", root), flags)
}

func hasEnded(connection int) bool {
	for {
		// Without requested events, only POLLERR is reported.
		if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(connection)}}, 0); !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}
