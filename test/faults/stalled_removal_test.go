package faults

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel holds the parent's lock during a removal, and the mount's rename lock during a move.
func TestRemovalThatWaitsForAnotherNodeBlocksNoOtherCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, holder := c.nodes[0], c.nodes[1]
	for name, remove := range map[string]func(directory string) error{
		"unlink": func(directory string) error { return unix.Unlink(directory + "/file") },
		"unlinkat": func(directory string) error {
			descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			return unix.Unlinkat(descriptor, "file", 0)
		},
		"rmdir":   func(directory string) error { return unix.Rmdir(directory + "/directory") },
		"move":    func(directory string) error { return unix.Rename(directory+"/file", a.getPath("moved")) },
		"replace": func(directory string) error { return unix.Rename(directory+"/unlocked", directory+"/file") },
	} {
		directory := a.getPath(name)
		require.NoError(t, os.Mkdir(directory, 0o755))
		require.NoError(t, os.WriteFile(directory+"/unlocked", nil, 0o644))
		require.NoError(t, os.Mkdir(holder.getPath(name, "directory"), 0o755))
		file := c.openWithBufferedData(holder, filepath.Join(name, "file"))
		inUse, endUse := context.WithCancel(t.Context())
		go wait.Repeat(inUse, 10*time.Millisecond, func() { // Idle locks would be released without a recall.
			_, _ = file.Stat()
			_, _ = os.ReadDir(holder.getPath(name, "directory"))
			_, _ = os.Stat(directory)
		})
		answerRecall, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
		require.NoError(t, err)
		removal := startCall(func() error {
			return remove(directory)
		})
		require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder), "recall for %s", name)

		require.NoError(t, os.WriteFile(directory+"/new", nil, 0o644))
		require.NoError(t, unix.Rename(directory+"/new", a.getPath(name+"-new")))
		require.False(t, removal.hasReturned(time.Millisecond), "the other calls waited for the %s", name)
		answerRecall()
		require.NoError(t, removal.wait(), name)
		endUse()
		require.NoError(t, file.Close())
		c.waitForPause(hook.BeforeRecall, 0, holder) // This removes the marker of a repeated recall.
	}
}
