package faults

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
)

func (c *cluster) readMetric(n *node, series string) float64 {
	body, err := monitoring.Fetch(c.t.Context(), n.metricsAddress, "/metrics")
	require.NoError(c.t, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(body)[1]), 64)
	require.NoError(c.t, err)
	return value
}

func (c *cluster) countPrefetchedNames(n *node) float64 {
	return c.readMetric(n, "leasefs_prefetched_names_total")
}

// b has prefetched a name, and is paused past its lease while a changes the name.
func TestPrefetchedNameExpiresDuringAPause(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2, diskSize: 128 << 20, store: localcluster.StoreBuiltin})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, os.Mkdir(b.getPath("busy"), 0o755))
	for range 3 {
		name := newFileName()
		c.contendForDirectory(b, "busy", func() {
			// This leases the absence of the target, and fails before it looks that up.
			require.ErrorIs(t, startCall(func() error {
				runtime.LockOSThread() // The thread's next call would replace the hint.
				return unix.Rename(b.getPath("busy", "absent"), b.getPath("busy", name))
			}).wait(), fs.ErrNotExist)
		})
		require.NoError(t, b.pause())
		err := os.WriteFile(a.getPath("busy", name), nil, 0o644)
		require.NoError(t, cmp.Or(b.resume(), err))
		require.FileExists(t, b.getPath("busy", name))
	}
}

// contendForDirectory makes concurrent calls in directory, each time followed by finalCall, until n prefetches their names.
func (c *cluster) contendForDirectory(n *node, directory string, finalCall func()) {
	initialCount := c.countPrefetchedNames(n)
	harness.WaitUntil(c.t, "prefetches on "+n.name, func() bool {
		var calls errgroup.Group
		for index := range 8 {
			path := n.getPath(directory, fmt.Sprint(index))
			calls.Go(func() error {
				return cmp.Or(os.WriteFile(path, nil, 0o644), os.Rename(path, path+".done"), os.Remove(path+".done"))
			})
		}
		require.NoError(c.t, calls.Wait())
		finalCall()
		return c.countPrefetchedNames(n) > initialCount+50
	})
}
