package faults

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// timeWatcher calls fstat on one directory without a break, which keeps its time lease in use.
type timeWatcher struct {
	name string
	// minModifyTime is the mtime that another node has reported.
	minModifyTime atomic.Int64
	isStopped     atomic.Bool
	call          *pendingCall
}

// watchQuietDirectory creates a directory on writer, and watches it under a time lease of reader.
func (c *cluster) watchQuietDirectory(writer, reader *node) *timeWatcher {
	w := &timeWatcher{name: newFileName()}
	testfs.MakeDirectory(c.t, writer.getPath(w.name))
	directory, err := os.Open(reader.getPath(w.name))
	require.NoError(c.t, err)
	w.call = startCall(func() error {
		defer directory.Close()
		for isLast := false; !isLast && c.t.Context().Err() == nil; time.Sleep(100 * time.Microsecond) {
			isLast = w.isStopped.Load()
			expected := w.minModifyTime.Load()
			var status unix.Stat_t
			if unix.Fstat(int(directory.Fd()), &status) == nil && status.Mtim.Nano() < expected {
				return fmt.Errorf("%w: %s saw mtime %d after another node saw %d", errViolation, reader.name, status.Mtim.Nano(), expected)
			}
		}
		return nil
	})
	require.NoError(c.t, waitUntil("a time lease", waitTimeout, func() bool {
		lines := strings.Split(c.runCommand("locks", "/"+w.name).RequireSuccess(c.t), "\n")
		return slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "times") && strings.Contains(line, reader.name) })
	}))
	return w
}

func (w *timeWatcher) createEntry(t *testing.T, writer *node) {
	require.NoError(t, startCall(func() error { return os.WriteFile(writer.getPath(w.name, "entry"), nil, 0o644) }).wait())
	status := testfs.GetStat(t, writer.getPath(w.name))
	w.minModifyTime.Store(status.Mtim.Nano())
}

// stop returns after one more fstat.
func (w *timeWatcher) stop() error {
	w.isStopped.Store(true)
	return w.call.wait()
}

func changeQuietDirectory(c *cluster, a, b *node) error {
	w := c.watchQuietDirectory(a, b)
	w.createEntry(c.t, a)
	return w.stop()
}

// The holder stays a valid member, but does not answer the recall.
func changeQuietDirectoryOfBlockedHolder(c *cluster, a, b *node) error {
	w := c.watchQuietDirectory(a, b)
	unblock, err := c.setHook(b, hook.BeforeRecall, blockCaller)
	require.NoError(c.t, err)
	defer unblock()
	w.createEntry(c.t, a)
	return w.stop()
}

func TestOwnChangeOfAQuietDirectory(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	// Node 0 gets the time lease with its own mkdir, or after the quiet period.
	for _, creator := range c.nodes {
		w := c.watchQuietDirectory(creator, c.nodes[0])
		testfs.WriteFile(t, c.nodes[0].getPath(w.name, "entry"), "")
		status := testfs.GetStat(t, c.nodes[1].getPath(w.name))
		w.minModifyTime.Store(status.Mtim.Nano())
		require.NoError(t, w.stop())
	}
}

// The fence is blocked, so the create has to proceed on the expiry of the lease. The late reply must not be cached.
func TestStopBeforeReplyUnderATimeLease(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	writer, holder := c.nodes[0], c.nodes[1]
	w := c.watchQuietDirectory(writer, holder)
	unblockFence, err := c.setHook(nil, hook.BeforeFence, blockCaller)
	require.NoError(t, err)
	defer unblockFence()
	_, err = c.setHook(holder, hook.BeforeReply, stopProcess)
	require.NoError(t, err)
	require.NotNil(t, c.waitForPause(hook.BeforeReply, waitTimeout, holder))
	w.createEntry(t, writer)
	require.NoError(t, holder.resume())
	time.Sleep(time.Second)
	require.NoError(t, w.stop())
}
