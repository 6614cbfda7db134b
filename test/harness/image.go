package harness

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// MountImage mounts a file system image through a new loop device, with additional arguments for mount(8).
//
// "mount -o loop" would reuse the previous device, and with it the previous superblock, while a mount
// namespace of another process still has a copy of the previous mount.
func MountImage(t testing.TB, image, mount string, arguments ...string) {
	t.Helper()
	device := strings.TrimSpace(RunProgram(t, nil, "losetup", "--find", "--show", image).RequireSuccess(t))
	defer RunProgram(t, nil, "losetup", "--detach", device) // It takes effect at the last unmount.
	RunProgram(t, nil, "mount", append(arguments, device, mount)...).RequireSuccess(t)
}

// MountImageCopy replaces image with a copy of itself, and mounts that.
//
// A mount namespace of another process can keep the previous mount and its loop device. That device would later
// write its cached metadata into the image, over newer blocks of the new mount.
func MountImageCopy(t testing.TB, image, mount string, arguments ...string) {
	t.Helper()
	RunProgram(t, nil, "cp", "--sparse=always", image, image+".copy").RequireSuccess(t)
	require.NoError(t, os.Rename(image+".copy", image))
	MountImage(t, image, mount, arguments...)
}

// AttachLoopDevice returns the path of a new loop device for image. The kernel detaches it after its last close, so it does not
// outlast a test process that is killed.
func AttachLoopDevice(t testing.TB, image string) string {
	t.Helper()
	openFile := func(path string) *os.File {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	control, backing := openFile("/dev/loop-control"), openFile(image)
	config := unix.LoopConfig{Fd: uint32(backing.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	for attempt := 1; ; attempt++ {
		index, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		require.NoError(t, err)
		device := openFile(fmt.Sprint("/dev/loop", index))
		// EBUSY means that another process has taken the device.
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); !errors.Is(err, unix.EBUSY) || attempt == 100 {
			require.NoError(t, err)
			return device.Name()
		}
		require.NoError(t, device.Close())
	}
}
