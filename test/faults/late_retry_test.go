package faults

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

// A slow rename holds the mount's rename mutex, and so delays the kernel's only retry of a stalled one until the other
// node has the lock again.
func TestLateRetryOfAStalledChangeBlocksNoOtherCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	// The slow rename occupies one commit lane. A client of etcd has the fewest, two.
	for _, store := range []string{localcluster.DefaultStore, "etcd"} {
		t.Run(store, func(t *testing.T) {
			require.NoError(t, createBesideLateRetry(t, startCluster(t, clusterOptions{nodeCount: 2, store: store})))
		})
	}
}

// createBesideLateRetry returns an error if the create waits for the retry.
func createBesideLateRetry(t *testing.T, c *cluster) (violation error) {
	a, holder, slowName := c.nodes[0], c.nodes[1], newFileName()
	for _, name := range []string{"source", "target", "other/directory"} {
		require.NoError(t, os.MkdirAll(a.getPath(name), 0o755))
	}
	file := c.openWithBufferedData(holder, "source/file")
	go wait.Repeat(t.Context(), 10*time.Millisecond, func() { _, _ = file.Stat() }) // An idle lock would be released without a recall.
	answerRecall, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	rename := startCall(func() error { return unix.Rename(a.getPath("source/file"), a.getPath("target/file")) })
	require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder))

	var isSlowRenameSent atomic.Bool
	var commitAllowed sync.WaitGroup
	commitAllowed.Add(1)
	allowCommit := sync.OnceFunc(commitAllowed.Done)
	defer allowCommit()
	defer interceptName(a, slowName, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
		isSlowRenameSent.Store(true)
		commitAllowed.Wait()
		return send(ctx)
	})()
	slowRename := startCall(func() error { return unix.Rename(a.getPath("other/directory"), a.getPath("target", slowName)) })
	require.NoError(t, waitUntil("the commit of the slow rename", waitTimeout, isSlowRenameSent.Load))
	answerRecall()
	time.Sleep(time.Second)
	write := startCall(func() error {
		_, err := file.WriteString("data")
		return err
	})
	require.True(t, write.hasReturned(10*time.Second), "the holder did not get its lock back while the slow rename was blocked")
	c.waitForPause(hook.BeforeRecall, 0, holder) // This removes the marker of a repeated recall.
	answerRecall, err = c.setHook(holder, hook.BeforeRecall, blockCaller)
	allowCommit()
	require.NoError(t, errors.Join(write.wait(), err, slowRename.wait()))

	require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder), "the retry of the rename did not recall the lock")
	time.Sleep(time.Second)
	create := startCall(func() error { return os.WriteFile(a.getPath("source/new"), nil, 0o644) })
	if !create.hasReturned(3 * time.Second) {
		violation = errors.New("a create waits behind the retry of a rename in its directory")
	}
	require.False(t, rename.hasReturned(time.Millisecond), "the retry of the rename did not wait for the holder")
	answerRecall()
	require.NoError(t, errors.Join(rename.wait(), create.wait()))
	return violation
}
