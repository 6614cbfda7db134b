package faults

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/testfs"
)

// The first rounds also read the times of each ancestor with its record, until the node has locked that.
func TestStatReadsOnlyTheTimesOfItsLastComponent(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	testfs.SkipUnlessRoot(t)
	const depth, maxRoundCount = 8, 40
	c := startCluster(t, clusterOptions{nodeCount: 2, diskSize: 64 << 20})
	writer, reader := c.nodes[0], c.nodes[1]
	_, err := c.setHook(reader, hook.AlwaysReadStatStack, "")
	require.NoError(t, err)
	getPath := func(n *node, level int) string { return n.mount + strings.Repeat("/d", level) }
	require.NoError(t, os.MkdirAll(getPath(writer, depth), 0o755))
	var timeKeys []string
	for level := range depth + 1 {
		timeKeys = append(timeKeys, meta.ClassDirectoryTime.Key(testfs.GetStat(t, getPath(writer, level)).Ino))
	}
	var readLevels atomic.Uint32 // It has a bit for each level.
	var ancestorRequestCount atomic.Int32
	defer reader.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		for level, key := range timeKeys {
			if !proxy.HasWrite(request) && mentionsName(request, key) {
				readLevels.Or(1 << level)
			}
		}
		// The number of the root is too short to search for.
		if slices.ContainsFunc(timeKeys[1:depth], func(key string) bool { return mentionsName(request, key[1:]) }) {
			ancestorRequestCount.Add(1)
		}
		return send(ctx)
	})()
	var results []string
	for round := range maxRoundCount {
		for level := range depth + 1 {
			require.NoError(t, os.Symlink("target", fmt.Sprint(getPath(writer, level), "/link", round)))
		}
		readLevels.Store(0)
		ancestorRequestCount.Store(0)
		deepest := testfs.GetStat(t, getPath(reader, depth))
		levels, requestCount := readLevels.Load(), ancestorRequestCount.Load()
		require.Equal(t, testfs.GetStat(t, getPath(writer, depth)).Mtim, deepest.Mtim)
		if results = append(results, fmt.Sprintf("%09b:%d", levels, requestCount)); levels == 1<<depth && requestCount < depth-1 {
			return
		}
	}
	require.Fail(t, "each stat has read the times of an ancestor, or made a request for each", "levels and requests of each round: %v", results)
}
