package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// sizeWatcher calls fstat on one file without a break, which keeps its children lock in use.
type sizeWatcher struct {
	name string
	// minSize is the size that a close on another node has published.
	minSize   atomic.Int64
	isStopped atomic.Bool
	call      *pendingCall
}

// createCoveredChild calls create on writer, and returns the new name once a children lock of reader covers it.
func (c *cluster) createCoveredChild(writer, reader *node, create func(path string) error) (name string) {
	_, err := c.setHook(reader, hook.LockChildrenEagerly, "")
	require.NoError(c.t, err)
	require.NoError(c.t, waitUntil("a children lock", waitTimeout, func() bool {
		name = newFileName() // A file that is looked up often gets a lock of its own.
		require.NoError(c.t, create(writer.getPath(name)))
		_, err := os.Stat(reader.getPath(name))
		require.NoError(c.t, err)
		return strings.Contains(c.runCommand("locks", "/"+name).RequireSuccess(c.t), "children")
	}))
	return name
}

// watchCoveredFile creates a file on writer, and watches it under a children lock of reader.
func (c *cluster) watchCoveredFile(writer, reader *node) *sizeWatcher {
	w := &sizeWatcher{name: c.createCoveredChild(writer, reader, func(path string) error { return os.WriteFile(path, nil, 0o644) })}
	file, err := os.Open(reader.getPath(w.name))
	require.NoError(c.t, err)
	w.call = startCall(func() error {
		defer file.Close()
		for isLast := false; !isLast && c.t.Context().Err() == nil; time.Sleep(100 * time.Microsecond) {
			isLast = w.isStopped.Load()
			minSize := w.minSize.Load()
			var status unix.Stat_t
			if unix.Fstat(int(file.Fd()), &status) == nil && status.Size < minSize {
				return fmt.Errorf("%w: %s saw size %d after a close with %d", errViolation, reader.name, status.Size, minSize)
			}
		}
		return nil
	})
	return w
}

func (w *sizeWatcher) extendFile(writer *node) error {
	size := w.minSize.Load() + 1
	err := os.WriteFile(writer.getPath(w.name), bytes.Repeat([]byte{1}, int(size)), 0o644)
	if err == nil {
		w.minSize.Store(size)
	}
	return err
}

// stop returns after one more fstat.
func (w *sizeWatcher) stop() error {
	w.isStopped.Store(true)
	return w.call.wait()
}

// extendCoveredFile is repeated, because on a busy machine the lock can idle out before the write.
func extendCoveredFile(c *cluster, a, b *node) error {
	for range 5 {
		w := c.watchCoveredFile(a, b)
		require.NoError(c.t, w.extendFile(a))
		if err := w.stop(); err != nil {
			return err
		}
	}
	return nil
}

// A late reply must not let the kernel cache the attributes of a file that has since been written.
func TestStopBeforeReplyUnderAChildrenLock(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	w := c.watchCoveredFile(b, a)
	_, err := c.setHook(a, hook.BeforeReply, stopProcess)
	require.NoError(t, err)
	require.NotNil(t, c.waitForPause(hook.BeforeReply, waitTimeout, a))
	require.NoError(t, w.extendFile(b))
	require.NoError(t, a.resume())
	time.Sleep(time.Second)
	require.NoError(t, w.stop())
	c.requireContent(w.name, []byte{1})
}

// If a reply about a subdirectory under a children lock is late, the kernel must not
// cache attributes that have since changed, whether the whole node or only that reply was delayed.
func TestLateCachingReplyUnderAChildrenLock(t *testing.T) {
	t.Parallel()
	for _, action := range []string{stopProcess, blockCaller} {
		t.Run(action, func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 2})
			require.NoError(t, changeModeBeforeCachingReply(c, c.nodes[0], c.nodes[1], action))
		})
	}
}

func changeModeBeforeCachingReply(c *cluster, a, b *node, action string) error {
	const newMode = unix.S_IFDIR | 0o700
	name := c.createCoveredChild(b, a, func(path string) error { return os.Mkdir(path, 0o755) })
	directory := testfs.OpenFile(c.t, a.getPath(name), unix.O_PATH)
	descriptor := int(directory.Fd())
	unset, err := c.setHook(a, hook.BeforeReply, action)
	require.NoError(c.t, err)
	startCall(func() error { return unix.Fstat(descriptor, &unix.Stat_t{}) })
	require.NotNil(c.t, c.waitForPause(hook.BeforeReply, waitTimeout, a))
	change := startCall(func() error { return unix.Chmod(b.getPath(name), newMode) })
	if action == stopProcess {
		require.NoError(c.t, errors.Join(change.wait(), a.resume()))
	} else {
		change.hasReturned(time.Second)
	}
	defer startCall(func() error { unset(); return nil }).hasReturned(waitTimeout) // unset outlasts the timeout.
	require.NoError(c.t, change.wait())
	for range 100 {
		time.Sleep(5 * time.Millisecond)
		var status unix.Stat_t
		if unix.Fstat(int(directory.Fd()), &status) == nil && status.Mode != newMode {
			return fmt.Errorf("%w: %s saw mode %#o after a chmod to %#o", errViolation, a.name, status.Mode, newMode)
		}
	}
	return nil
}
