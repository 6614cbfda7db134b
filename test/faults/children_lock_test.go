package faults

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
)

// sizeWatcher calls fstat on one file without a break, which keeps its children lock in use.
type sizeWatcher struct {
	name string
	// minSize is the size that a close on another node has published.
	minSize   atomic.Int64
	isStopped atomic.Bool
	call      *pendingCall
}

// watchCoveredFile creates a file on writer, and watches it under a children lock of reader.
func (c *cluster) watchCoveredFile(writer, reader *node) *sizeWatcher {
	_, err := c.setHook(reader, hook.LockChildrenEagerly, "")
	require.NoError(c.t, err)
	w := new(sizeWatcher)
	require.NoError(c.t, waitUntil("a children lock", waitTimeout, func() bool {
		w.name = newFileName() // A file that is looked up often gets a lock of its own.
		require.NoError(c.t, os.WriteFile(writer.getPath(w.name), nil, 0o644))
		_, err := os.Stat(reader.getPath(w.name))
		require.NoError(c.t, err)
		return strings.Contains(c.runCommand("locks", "/"+w.name).RequireSuccess(c.t), "children")
	}))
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
