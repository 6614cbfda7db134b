package mountpoint

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const fuseDevicePath = "/dev/fuse"

// CheckDevice returns an error if this user cannot mount a FUSE file system.
func CheckDevice() error {
	if err := unix.Access(fuseDevicePath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("user %d needs read and write access to %s: %w", os.Getuid(), fuseDevicePath, err)
	}
	return nil
}

// Prepare returns the canonical path of a directory on which a node can mount. It detaches the mount of a
// dead daemon there. Unlike the rest of the package, it blocks if a stopped daemon serves path.
func Prepare(path string) (string, error) {
	canonicalPath, err := prepare(path)
	if err != nil {
		return "", fmt.Errorf("mount point %q: %w", path, err)
	}
	return canonicalPath, CheckDevice()
}

func prepare(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	// The kernel never answers statfs from a cache.
	if errors.Is(unix.Statfs(path, new(unix.Statfs_t)), unix.ENOTCONN) {
		slog.Info("detaching the mount of a dead daemon", "path", path)
		if err := Detach(path); err != nil {
			return "", err
		}
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", err
	} else if status.Mode&unix.S_IFMT != unix.S_IFDIR {
		return "", unix.ENOTDIR
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return "", err
	}
	mounts, err := ListUnder(path)
	if slices.Contains(mounts, path) {
		return "", errors.New("a FUSE file system is already mounted there")
	}
	return path, err
}
