package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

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

// The kernel's old size is between two sizes that another node sets, the first before the fstat and the second during it.
func TestStarvedFstatIgnoresAnOldSizeBetweenTwoNewSizes(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	const oldSize, firstSize, secondSize = 50, 100, 5
	c := startCluster(t, clusterOptions{nodeCount: 2})
	c.startBusyLoopServer()
	a, b, name := c.nodes[0], c.nodes[1], newFileName()
	file, err := os.OpenFile(a.getPath(name), os.O_CREATE|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, errors.Join(file.Truncate(oldSize), file.Sync(), os.Truncate(b.getPath(name), firstSize)))
	runStarvedFstatBeforeTruncate(c, a, file, 2*firstSize, func() error { return checkSizeIn(file, firstSize, secondSize) }, func() {
		require.NoError(t, os.Truncate(b.getPath(name), secondSize))
	})
}

// The file is not open, and the truncation has passed its permission check before the other node's change.
func TestStarvedFstatBeforeTruncateByPathIsFresh(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	const oldSize, size = 50, 100
	c := startCluster(t, clusterOptions{nodeCount: 2})
	c.startBusyLoopServer()
	a, b, name := c.nodes[0], c.nodes[1], newFileName()
	require.NoError(t, os.WriteFile(b.getPath(name), nil, 0o644))
	file, err := os.OpenFile(a.getPath(name), unix.O_PATH, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Truncate(b.getPath(name), oldSize))

	// The reads are those of the permission check, of the file's capabilities, and of the fstat.
	var readCount atomic.Int32
	capabilitiesAllowed, statAllowed, commitAllowed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	defer a.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if proxy.HasWrite(request) && mentionsName(request, name) {
			<-commitAllowed
		}
		response, err := send(ctx)
		if strings.Contains(response.String(), name) {
			switch readCount.Add(1) {
			case 2:
				<-capabilitiesAllowed
			case 3:
				<-statAllowed
			}
		}
		return response, err
	})()
	truncate := startCall(func() error { return os.Truncate(fmt.Sprintf("/proc/self/fd/%d", file.Fd()), 2*size) })
	require.NoError(t, waitUntil("the read of the capabilities", waitTimeout, func() bool { return readCount.Load() >= 2 }))
	require.NoError(t, os.Truncate(b.getPath(name), size))
	stat, starveFor := c.startStarvableCall(func() error { return checkMinSize(file, size) })
	require.NoError(t, waitUntil("the read of the fstat", waitTimeout, func() bool { return readCount.Load() >= 3 }))
	starveFor(600 * time.Millisecond)
	close(statAllowed)
	time.Sleep(200 * time.Millisecond)
	close(capabilitiesAllowed)
	stat.hasReturned(time.Second)
	close(commitAllowed)
	require.NoError(t, errors.Join(truncate.wait(), stat.wait()))
}

// checkSizeIn calls fstat, which must return one of expectedSizes.
func checkSizeIn(file *os.File, expectedSizes ...int64) error {
	info, err := file.Stat()
	if err == nil && !slices.Contains(expectedSizes, info.Size()) {
		return fmt.Errorf("%w: size %d, expected one of %v", errViolation, info.Size(), expectedSizes)
	}
	return err
}

func checkStarvedFstatBeforeTruncate(c *cluster, a *node, file *os.File, size int64) {
	runStarvedFstatBeforeTruncate(c, a, file, 2*size, func() error { return checkMinSize(file, size) }, func() {})
}

// runStarvedFstatBeforeTruncate starves checkSize until a truncates file to newSize. It calls afterRead while it delays the store's response to the fstat.
func runStarvedFstatBeforeTruncate(c *cluster, a *node, file *os.File, newSize int64, checkSize func() error, afterRead func()) {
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
	stat, starveFor := c.startStarvableCall(checkSize)
	require.NoError(t, waitUntil("the read of the fstat", waitTimeout, hasRead.Load))
	afterRead()
	starveFor(600 * time.Millisecond)
	close(readAllowed)
	time.Sleep(200 * time.Millisecond)
	truncate := startCall(func() error { return file.Truncate(newSize) })
	stat.hasReturned(time.Second)
	close(commitAllowed)
	require.NoError(t, errors.Join(truncate.wait(), stat.wait()))
}
