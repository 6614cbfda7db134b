package faults

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
)

func (c *cluster) countPrefetchedNames(n *node) float64 {
	body, err := monitoring.Fetch(c.t.Context(), n.metricsAddress, "/metrics")
	require.NoError(c.t, err)
	count, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^leasefs_prefetched_names_total (.*)$`).FindSubmatch(body)[1]), 64)
	require.NoError(c.t, err)
	return count
}

// b has prefetched a name, and is paused past its lease while a changes the name.
func TestPrefetchedNameExpiresDuringAPause(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2, diskSize: 128 << 20, store: localcluster.StoreBuiltin})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, os.Mkdir(b.getPath("busy"), 0o755))
	var load errgroup.Group
	var isDone atomic.Bool
	defer func() {
		isDone.Store(true)
		require.NoError(t, load.Wait())
	}()
	for thread := range 4 {
		load.Go(func() (err error) {
			for index := 0; err == nil && !isDone.Load(); index++ {
				path := b.getPath("busy", fmt.Sprint(thread, "-", index))
				err = cmp.Or(os.WriteFile(path, nil, 0o644), os.Rename(path, path+".done"), os.Remove(path+".done"))
			}
			return err
		})
	}
	harness.WaitUntil(t, "prefetches on b", func() bool { return c.countPrefetchedNames(b) > 100 })
	for range 3 {
		name := newFileName()
		// This leases the absence of the target, and fails before it looks that up.
		require.ErrorIs(t, unix.Rename(b.getPath("busy", "absent"), b.getPath("busy", name)), fs.ErrNotExist)
		require.NoError(t, b.pause())
		err := os.WriteFile(a.getPath("busy", name), nil, 0o644)
		require.NoError(t, cmp.Or(b.resume(), err))
		require.FileExists(t, b.getPath("busy", name))
	}
}
