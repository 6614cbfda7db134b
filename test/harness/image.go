package harness

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
