package harness

import (
	"strings"
	"testing"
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
