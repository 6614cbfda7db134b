package mountstate

import (
	"errors"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	hostDirectory = "/run"
	// sharedDirectory is writable for all users, who can therefore fill it. Releases up to 0.6 used only this one.
	sharedDirectory = "/dev/shm"
)

// getDirectory returns the directory for new states. A state must not outlive a boot, nor make a store wait for a disk, so it needs
// a tmpfs. In most containers hostDirectory is none.
var getDirectory = sync.OnceValue(func() string {
	var status unix.Statfs_t
	if unix.Statfs(hostDirectory, &status) == nil && status.Type == unix.TMPFS_MAGIC && unix.Access(hostDirectory, unix.W_OK) == nil {
		return hostDirectory
	}
	return sharedDirectory
})

// listPaths returns the files that have the name of a state.
func listPaths() ([]string, error) {
	paths, err := filepath.Glob(filepath.Join(sharedDirectory, commonPrefix+"*"))
	if getDirectory() == sharedDirectory {
		return paths, err
	}
	hostPaths, hostErr := filepath.Glob(filepath.Join(hostDirectory, commonPrefix+"*"))
	return append(paths, hostPaths...), errors.Join(err, hostErr)
}
