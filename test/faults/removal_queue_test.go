package faults

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/harness"
)

// The kernel grants the lock of a directory in order of arrival, and each unlink holds it for a commit.
func TestLookupOvertakesQueuedUnlinks(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	const threadCount, fileCount, commitDelay = 24, 288, 30 * time.Millisecond
	c := startCluster(t, clusterOptions{nodeCount: 1, store: localcluster.StoreBuiltin})
	n := c.nodes[0]
	require.NoError(t, os.Mkdir(n.getPath("busy"), 0o755))
	for index := range fileCount {
		require.NoError(t, os.WriteFile(n.getPath("busy", fmt.Sprint(index)), nil, 0o644))
	}
	defer n.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		time.Sleep(commitDelay)
		return send(ctx)
	})()
	var unlinks errgroup.Group
	var removedCount atomic.Int64
	for thread := range threadCount {
		unlinks.Go(func() error {
			for index := thread; index < fileCount; index += threadCount {
				if err := unix.Unlink(n.getPath("busy", fmt.Sprint(index))); err != nil {
					return err
				}
				removedCount.Add(1)
			}
			return nil
		})
	}
	harness.WaitUntil(t, "the first two unlinks of each thread", func() bool { return removedCount.Load() >= 2*threadCount })
	var awaitedCounts []int64
	for index := range 7 {
		before := removedCount.Load()
		_, err := os.Stat(n.getPath("busy", fmt.Sprint("absent", index)))
		require.ErrorIs(t, err, fs.ErrNotExist)
		awaitedCounts = append(awaitedCounts, removedCount.Load()-before)
	}
	require.Less(t, removedCount.Load(), int64(fileCount), "the unlinks must outlast the lookups")
	require.NoError(t, unlinks.Wait())
	entries, err := os.ReadDir(n.getPath("busy"))
	require.NoError(t, err)
	require.Empty(t, entries)
	// After a stall of the machine, all queued unlinks go on to the lock at once.
	require.Less(t, slices.Min(awaitedCounts), int64(threadCount/4), "unlinks during each lookup: %v", awaitedCounts)
}
