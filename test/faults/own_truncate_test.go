package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

// checkMinSize calls fstat, which must return at least size.
func checkMinSize(file *os.File, size int64) error {
	info, err := file.Stat()
	if err == nil && info.Size() < size {
		return fmt.Errorf("%w: size %d after another node has seen %d", errViolation, info.Size(), size)
	}
	return err
}

func startSizeCheck(file *os.File, size int64) *pendingCall {
	return startCall(func() error { return checkMinSize(file, size) })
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

// The reply to the fstat precedes the truncation, but its thread runs only during it. A write-only descriptor gets no notification of sizes.
func TestStarvedFstatBeforeOwnTruncateIsFresh(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	c.startBusyLoopServer()
	a, b, name := c.nodes[0], c.nodes[1], newFileName()
	file, err := os.OpenFile(a.getPath(name), os.O_CREATE|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Truncate(b.getPath(name), 5))
	checkStarvedFstatBeforeTruncate(c, a, file, 5)

	// The reply to a starved chmod has the size from before the other node's change.
	hasMode := func(*pb.TxnRequest) bool {
		info, err := os.Stat(b.getPath(name))
		return err == nil && info.Mode() == 0o600
	}
	chmod := c.starveAfterCommit(a, hasMode, 600*time.Millisecond, func() error { return file.Chmod(0o600) })
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, errors.Join(os.Truncate(b.getPath(name), 50), checkMinSize(file, 50), chmod.wait()))
	checkStarvedFstatBeforeTruncate(c, a, file, 50)
}

func checkStarvedFstatBeforeTruncate(c *cluster, a *node, file *os.File, size int64) {
	t, name := c.t, filepath.Base(file.Name())
	var hasRead atomic.Bool
	readAllowed, commitAllowed := make(chan struct{}), make(chan struct{})
	defer a.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if proxy.HasWrite(request) && mentionsName(request, name) {
			<-commitAllowed
		}
		response, err := send(ctx)
		if strings.Contains(response.String(), name) {
			hasRead.Store(true)
			<-readAllowed
		}
		return response, err
	})()
	stat, starveFor := c.startStarvableCall(func() error { return checkMinSize(file, size) })
	require.NoError(t, waitUntil("the read of the fstat", waitTimeout, hasRead.Load))
	starveFor(600 * time.Millisecond)
	close(readAllowed)
	time.Sleep(200 * time.Millisecond)
	truncate := startCall(func() error { return file.Truncate(2 * size) })
	stat.hasReturned(time.Second)
	close(commitAllowed)
	require.NoError(t, errors.Join(truncate.wait(), stat.wait()))
}
