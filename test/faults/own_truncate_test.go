package faults

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

// startSizeCheck calls fstat, which must return at least size.
func startSizeCheck(file *os.File, size int64) *pendingCall {
	return startCall(func() error {
		info, err := file.Stat()
		if err == nil && info.Size() < size {
			return fmt.Errorf("%w: size %d after another node has seen %d", errViolation, info.Size(), size)
		}
		return err
	})
}

// While a truncation is in flight, the kernel reports its own size instead of that in the reply to a stat.
func TestFstatDuringOwnTruncateIsFresh(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	file, err := os.Create(a.getPath("file"))
	require.NoError(t, err)
	defer file.Close()
	for size := int64(1); size <= 20; size++ {
		stats := make(chan *pendingCall, 100)
		remove := a.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
			response, err := send(ctx)
			if info, err := os.Stat(b.getPath("file")); err == nil && info.Size() == size {
				stats <- startSizeCheck(file, size)
				time.Sleep(5 * time.Millisecond)
			}
			return response, err
		})
		require.NoError(t, file.Truncate(size))
		require.NoError(t, file.Sync())
		remove()
		require.NoError(t, (<-stats).wait())
	}
}

// The wait of a stat for a truncation must not time out while the node is paused before the truncation's reply.
func TestFstatIsFreshAfterPauseBeforeTruncateReply(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	file, err := os.Create(a.getPath("file"))
	require.NoError(t, err)
	defer file.Close()
	for size := int64(1); size <= 10; size++ {
		require.NoError(t, file.Sync())
		var isSeenOnB atomic.Bool
		replyAllowed := make(chan struct{})
		remove := a.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
			response, err := send(ctx)
			if info, err := os.Stat(b.getPath("file")); err == nil && info.Size() == size {
				isSeenOnB.Store(true)
				<-replyAllowed
			}
			return response, err
		})
		truncate := startCall(func() error { return file.Truncate(size) })
		require.NoError(t, waitUntil("the new size on the other node", waitTimeout, isSeenOnB.Load))
		unset, err := c.setHook(a, hook.BeforeReply, blockCaller)
		require.NoError(t, err)
		close(replyAllowed)
		remove()
		stat := startSizeCheck(file, size)
		stat.hasReturned(time.Second)
		unset()
		require.NoError(t, truncate.wait())
		require.NoError(t, stat.wait())
	}
}
