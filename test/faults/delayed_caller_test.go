package faults

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
)

// A timeout starts when its caller next runs, which can be after a recall. So no reply to a program may carry one:
// programs go on while the node holds back every such reply.
func TestProgramsGetNoKernelTimeouts(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, os.MkdirAll(b.getPath("parent", "old"), 0o755))
	require.NoError(t, os.WriteFile(b.getPath("parent", "old", "file"), nil, 0o644))
	_, err := c.setHook(a, hook.LockChildrenEagerly, "")
	require.NoError(t, err)
	unblock, err := c.setHook(a, hook.BeforeCachingReply, blockCaller)
	require.NoError(t, err)
	var statCount atomic.Int64
	stats := startCall(func() error {
		for ; ; statCount.Add(1) {
			if _, err := os.Stat(a.getPath("parent", "old", "file")); err != nil {
				return err
			}
		}
	})
	require.NotNil(t, c.waitForPause(hook.BeforeCachingReply, waitTimeout, a))
	expectedCount := statCount.Load() + 100
	err = waitUntil("100 more calls", 20*time.Second, func() bool { return statCount.Load() >= expectedCount })
	unblock()
	require.NoError(t, errors.Join(err, os.Rename(b.getPath("parent", "old"), b.getPath("parent", "new"))))
	_, err = os.Stat(a.getPath("parent", "old"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorIs(t, stats.wait(), fs.ErrNotExist)
}

// The node's own walks fill the kernel's cache, also while the replies to many programs keep emptying it.
func TestKernelCachesABusyDirectory(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	a := c.nodes[0]
	require.NoError(t, os.MkdirAll(a.getPath("parent", "child"), 0o755))
	var statCount atomic.Int64
	var isDone atomic.Bool
	for range 8 {
		stats := startCall(func() (err error) {
			for ; err == nil && !isDone.Load(); statCount.Add(1) {
				_, err = os.Stat(a.getPath("parent", "child"))
				time.Sleep(time.Microsecond)
			}
			return err
		})
		defer func() { require.NoError(t, stats.wait()) }()
	}
	defer isDone.Store(true)
	require.NoError(t, waitUntil("calls that succeed while the node is stopped", waitTimeout, func() bool {
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, a.pause())
		defer func() { require.NoError(t, a.resume()) }()
		require.NoError(t, waitUntil("the stop", waitTimeout, a.getProcess().IsStopped))
		countAtStop := statCount.Load()
		time.Sleep(100 * time.Millisecond)
		return statCount.Load() > countAtStop+100
	}))
}
