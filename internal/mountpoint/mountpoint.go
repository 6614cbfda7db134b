// Package mountpoint finds and removes FUSE mounts without sending them a request, so that it also works
// when their daemon is stopped or dead. Paths must be absolute and free of symbolic links.
package mountpoint

import (
	"errors"
	"fmt"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// ListUnder returns the FUSE mounts at or below path. A path with stacked mounts appears once for each.
func ListUnder(path string) ([]string, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(path))
	if err != nil {
		return nil, fmt.Errorf("read the mount table: %w", err)
	}
	var paths []string
	for _, mount := range mounts {
		if strings.HasPrefix(mount.FSType, "fuse") {
			paths = append(paths, mount.Mountpoint)
		}
	}
	return paths, nil
}

// DetachUnder detaches every FUSE mount at or below path, even if files are open in it.
func DetachUnder(path string) error {
	mounts, err := ListUnder(path)
	failures := []error{err}
	for _, mount := range mounts {
		failures = append(failures, Detach(mount))
	}
	return errors.Join(failures...)
}

// Detach detaches the FUSE mount at path, even if files are open in it. It also aborts the requests in flight.
func Detach(path string) error {
	// EINVAL means that the daemon has removed the mount in the meantime.
	if err := unix.Unmount(path, unix.MNT_FORCE|unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil && !errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("unmount %q: %w", path, err)
	}
	return nil
}
