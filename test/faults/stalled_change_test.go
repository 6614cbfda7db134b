package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel holds a directory's lock during a change of its entries or attributes, and the mount's rename lock during a move.
func TestChangeThatWaitsForAnotherNodeBlocksNoOtherCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, holder := c.nodes[0], c.nodes[1]
	for name, applyChange := range map[string]func(directory string) error{
		"unlink": func(directory string) error { return unix.Unlink(directory + "/file") },
		"unlinkat": func(directory string) error {
			descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			return unix.Unlinkat(descriptor, "file", 0)
		},
		"rmdir":         func(directory string) error { return unix.Rmdir(directory + "/directory") },
		"move":          func(directory string) error { return unix.Rename(directory+"/file", a.getPath("moved")) },
		"replace":       func(directory string) error { return unix.Rename(directory+"/unlocked", directory+"/file") },
		"link":          func(directory string) error { return unix.Link(directory+"/file", directory+"/link") },
		"unlink-linked": func(directory string) error { return unix.Unlink(directory + "/linked") },
		"chmod":         func(directory string) error { return unix.Chmod(directory, 0o775) },
		"chown":         func(directory string) error { return unix.Chown(directory, os.Getuid(), -1) },
		"utimes":        func(directory string) error { return unix.Utimes(directory, nil) },
		"setxattr":      func(directory string) error { return unix.Setxattr(directory, "user.name", []byte("value"), 0) },
	} {
		directory := a.getPath(name)
		require.NoError(t, os.Mkdir(directory, 0o755))
		require.NoError(t, os.WriteFile(directory+"/unlocked", nil, 0o644))
		require.NoError(t, os.Mkdir(holder.getPath(name, "directory"), 0o755))
		file := c.openWithBufferedData(holder, filepath.Join(name, "file"))
		linked := c.openWithBufferedData(holder, filepath.Join(name, "linked"))
		require.NoError(t, unix.Link(holder.getPath(name, "linked"), holder.getPath(name, "second")))
		inUse, endUse := context.WithCancel(t.Context())
		go wait.Repeat(inUse, 10*time.Millisecond, func() { // Idle locks would be released without a recall.
			_, _ = file.Stat()
			_, _ = linked.Stat()
			_, _ = os.ReadDir(holder.getPath(name, "directory"))
			_, _ = os.Stat(directory)
		})
		answerRecall, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
		require.NoError(t, err)
		change := startCall(func() error {
			return applyChange(directory)
		})
		require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder), "recall for %s", name)

		require.NoError(t, os.WriteFile(directory+"/new", nil, 0o644))
		require.NoError(t, unix.Rename(directory+"/new", a.getPath(name+"-new")))
		require.False(t, change.hasReturned(time.Millisecond), "the other calls waited for the %s", name)
		answerRecall()
		require.NoError(t, change.wait(), name)
		endUse()
		require.NoError(t, errors.Join(file.Close(), linked.Close()))
		c.waitForPause(hook.BeforeRecall, 0, holder) // This removes the marker of a repeated recall.
	}
}

func TestChangesUnderAnotherNodesChildrenLockBlockNoOtherCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, holder := c.nodes[0], c.nodes[1]
	require.NoError(t, startScript(t.Context(), a, "mkdir shared; cd shared; touch removed renamed linked changed opened read").wait())
	opened, err := os.Open(a.getPath("shared", "opened"))
	require.NoError(t, err)
	defer opened.Close()
	_, err = c.setHook(holder, hook.LockChildrenEagerly, "")
	require.NoError(t, err)
	go wait.Repeat(t.Context(), 10*time.Millisecond, func() { _, _ = os.Stat(holder.getPath("shared", "read")) })
	answerRecall, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	require.NoError(t, waitUntil("the children lock", waitTimeout, func() bool {
		return strings.Contains(c.runCommand("locks", "/shared/read").RequireSuccess(t), "children")
	}))

	changes := []*pendingCall{
		startCall(func() error { return unix.Unlink(a.getPath("shared", "removed")) }),
		startCall(func() error { return unix.Rename(a.getPath("shared", "renamed"), a.getPath("renamed")) }),
		startCall(func() error { return unix.Link(a.getPath("shared", "linked"), a.getPath("shared", "link")) }),
		startCall(func() error { return unix.Chmod(a.getPath("shared", "changed"), 0o600) }),
		startCall(func() error { return opened.Chmod(0o600) }), // The kernel would not repeat this call.
	}
	require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder))
	// The kernel locks the directory, and then the file whose chmod waits.
	changes = append(changes, startCall(func() error { return unix.Link(a.getPath("shared", "changed"), a.getPath("shared", "second")) }))
	time.Sleep(time.Second)

	require.NoError(t, os.WriteFile(a.getPath("shared", "new"), nil, 0o644))
	_, err = os.ReadDir(a.getPath("shared"))
	require.NoError(t, err)
	for index, change := range changes {
		require.False(t, change.hasReturned(time.Millisecond), "the other calls waited for change %d", index)
	}
	answerRecall()
	for index, change := range changes {
		require.NoError(t, change.wait(), "change %d", index)
	}
}

// The kernel locks a file during a write, and locks the directory first for a removal or link of that file.
func TestChangeBehindAStalledWriteBlocksNoOtherCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, holder := c.nodes[0], c.nodes[1]
	for name, applyChange := range map[string]func(directory string) error{
		"unlink":  func(directory string) error { return unix.Unlink(directory + "/file") },
		"move":    func(directory string) error { return unix.Rename(directory+"/file", a.getPath("moved")) },
		"replace": func(directory string) error { return unix.Rename(directory+"/unlocked", directory+"/file") },
		"link":    func(directory string) error { return unix.Link(directory+"/file", directory+"/link") },
	} {
		directory := a.getPath(name)
		require.NoError(t, os.Mkdir(directory, 0o755))
		require.NoError(t, os.WriteFile(directory+"/unlocked", nil, 0o644))
		locked := c.openWithBufferedData(holder, filepath.Join(name, "file"))
		inUse, endUse := context.WithCancel(t.Context())
		go wait.Repeat(inUse, 10*time.Millisecond, func() { _, _ = locked.Stat() })
		answerRecall, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
		require.NoError(t, err)
		file, err := os.OpenFile(directory+"/file", os.O_RDWR, 0)
		require.NoError(t, err)
		data := newMarker()
		write := startCall(func() error {
			_, err := file.Write(data)
			return err
		})
		require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder), "recall for %s", name)
		time.Sleep(100 * time.Millisecond) // A write counts as stalled after 50 ms.
		change := startCall(func() error { return applyChange(directory) })
		time.Sleep(300 * time.Millisecond)

		require.NoError(t, os.WriteFile(directory+"/new", nil, 0o644))
		require.NoError(t, unix.Rename(directory+"/new", a.getPath(name+"-new")))
		require.False(t, write.hasReturned(time.Millisecond), "the other calls waited for the %s", name)
		answerRecall()
		require.NoError(t, errors.Join(write.wait(), change.wait()), name)
		endUse()
		content := make([]byte, len(data))
		_, err = file.ReadAt(content, 0)
		require.NoError(t, errors.Join(err, file.Close(), locked.Close()))
		require.Equal(t, data, content)
		c.waitForPause(hook.BeforeRecall, 0, holder)
	}
}
