package faults

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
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

// startStatLoad creates parent/child on n, and calls stat on it from 8 threads until stop is called.
func startStatLoad(t *testing.T, n *node) (statCount *atomic.Int64, stop func()) {
	require.NoError(t, os.MkdirAll(n.getPath("parent", "child"), 0o755))
	statCount = new(atomic.Int64)
	var isDone atomic.Bool
	var callers []*pendingCall
	for range 8 {
		callers = append(callers, startCall(func() (err error) {
			for ; err == nil && !isDone.Load(); statCount.Add(1) {
				_, err = os.Stat(n.getPath("parent", "child"))
				time.Sleep(time.Microsecond)
			}
			return err
		}))
	}
	return statCount, func() {
		isDone.Store(true)
		for _, caller := range callers {
			require.NoError(t, caller.wait())
		}
	}
}

// The node's own walks fill the kernel's cache, also while the replies to many programs keep emptying it.
func TestKernelCachesTheNameOfABusyDirectory(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	statCount, stop := startStatLoad(t, c.nodes[0])
	defer stop()
	countLookups := func() float64 {
		return c.readMetric(c.nodes[0], `leasefs_request_duration_seconds_count{operation="lookup"}`)
	}
	require.NoError(t, waitUntil("100 calls without a LOOKUP", waitTimeout, func() bool {
		initialLookupCount, expectedStatCount := countLookups(), statCount.Load()+100
		require.NoError(t, waitUntil("100 more calls", waitTimeout, func() bool { return statCount.Load() > expectedStatCount }))
		return countLookups() == initialLookupCount
	}))
}

// A stopped node withdraws nothing, and a timeout can start at any time after its reply. So each call must need a request.
func TestStoppedNodeAnswersNoCallOnABusyDirectory(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	a := c.nodes[0]
	_, stop := startStatLoad(t, a)
	defer stop()
	parent := int(testfs.OpenFile(t, a.getPath("parent"), unix.O_PATH).Fd())
	for range 5 {
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, a.pause())
		require.NoError(t, waitUntil("the stop", waitTimeout, a.getProcess().IsStopped))
		calls := map[string]*pendingCall{
			"fstat":         startCall(func() error { return unix.Fstat(parent, &unix.Stat_t{}) }),
			"absolute path": startCall(func() error { return resolvePath(a.getPath("parent", "child")) }),
			"relative path": startCall(func() error { return resolvePathAt(parent, "child") }),
		}
		for name, call := range calls {
			assert.False(t, call.hasReturned(40*time.Millisecond), "%s returned without a reply", name)
		}
		require.NoError(t, a.resume())
		for name, call := range calls {
			require.NoError(t, call.wait(), name)
		}
	}
}
