package mountpoint

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const fuseDevicePath = "/dev/fuse"

// CheckDevice returns an error unless this process is root and can mount a FUSE file system. Only root can inspect
// the callers of a mount, and replace a dead mount without exposing the directory beneath it.
func CheckDevice() error {
	if os.Geteuid() != 0 {
		return fmt.Errorf("a mount needs root, but this process runs as user %d", os.Geteuid())
	}
	if err := unix.Access(fuseDevicePath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("user %d needs read and write access to %s: %w", os.Getuid(), fuseDevicePath, err)
	}
	return nil
}

// IsDead reports whether path is on the mount of a daemon that has exited. Unlike most of the package, it
// blocks if a stopped daemon serves path.
func IsDead(path string) bool {
	// The kernel never answers statfs from a cache.
	err := unix.Statfs(path, new(unix.Statfs_t))
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

// Prepare returns the canonical path of a directory on which a node can mount. The mount of a dead daemon
// stays there, so that calls fail until the new mount replaces it. It blocks as IsDead does.
func Prepare(path string) (string, error) {
	canonicalPath, err := prepare(path)
	if err != nil {
		return "", fmt.Errorf("mount point %q: %w", path, err)
	}
	return canonicalPath, CheckDevice()
}

func prepare(path string) (string, error) {
	// Unlike lstat, this needs no answer from a dead mount.
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(descriptor)
	if path, err = os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor)); err != nil {
		return "", err
	}
	mounts, err := ListUnder(path)
	if slices.Contains(mounts, path) && !IsDead(path) {
		return "", errors.New("a FUSE file system is already mounted there")
	}
	return path, err
}
