package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// lockDirectory takes the exclusive lock of a cluster directory, and returns its canonical path.
func lockDirectory(ctx context.Context, directory string) (canonicalPath string, unlock func(), err error) {
	file, err := os.OpenFile(directory, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return "", nil, err
	}
	unlock = func() { _ = file.Close() }
	err = pollUntil(ctx, func() (bool, error) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return false, nil
		}
		return true, err
	})
	if err == nil {
		canonicalPath, err = filepath.Abs(directory)
	}
	if err == nil {
		canonicalPath, err = filepath.EvalSymlinks(canonicalPath)
	}
	if err != nil {
		unlock()
		return "", nil, fmt.Errorf("lock %q: %w", directory, err)
	}
	return canonicalPath, unlock, nil
}

// readOwnState is ReadState for a command that starts or stops processes. In a copy of a running cluster's
// directory, the recorded processes belong to the original.
func readOwnState(directory string) (*State, error) {
	state, err := ReadState(directory)
	if err != nil {
		return nil, err
	}
	for index := range state.Nodes {
		if err := state.Nodes[index].followReloads(); err != nil {
			return nil, err
		}
	}
	if original := filepath.Dir(state.Disk); original != directory && state.IsRunning() {
		if _, err := os.Stat(state.Disk); err == nil {
			return nil, fmt.Errorf("%q is a copy of the running cluster in %q; stop that cluster first", directory, original)
		}
	}
	state.setPaths(directory)
	return state, nil
}
