package mountstate

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// CheckSpace returns an error unless there is memory for a copy of this user's largest state, as a reload needs.
func CheckSpace() error {
	paths, err := listPaths()
	if err != nil {
		return err
	}
	const blockBytes = 512
	byteCount := int64(blockBytes)
	for _, path := range paths {
		var status unix.Stat_t
		if unix.Lstat(path, &status) == nil && int(status.Uid) == os.Geteuid() {
			byteCount = max(byteCount, status.Blocks*blockBytes)
		}
	}
	descriptor, err := unix.Open(getDirectory(), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err == nil {
		err = errors.Join(unix.Fallocate(descriptor, 0, 0, byteCount), unix.Close(descriptor))
	}
	if err != nil {
		return fmt.Errorf("allocate %d bytes for the state of the mount in %s: %w", byteCount, getDirectory(), err)
	}
	return nil
}
