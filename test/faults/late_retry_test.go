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
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/knownbug"
)

// A slow rename holds the mount's rename mutex, and so delays the kernel's only retry of a stalled one until the other
// node has the lock again.
func TestLateRetryOfAStalledChangeBlocksNoOtherCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, holder, slowName := c.nodes[0], c.nodes[1], newFileName()
	for _, name := range []string{"source", "target", "other/directory"} {
		require.NoError(t, os.MkdirAll(a.getPath(name), 0o755))
	}
	file := c.openWithBufferedData(holder, "source/file")
	answerRecall, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	rename := startCall(func() error { return unix.Rename(a.getPath("source/file"), a.getPath("target/file")) })
	require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder))

	var isSlowRenameSent atomic.Bool
	var commitAllowed sync.WaitGroup
	commitAllowed.Add(1)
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
	if !write.hasReturned(10 * time.Second) {
		// A congested node has one commit lane, so the commit that precedes the retry of rename queues behind the blocked one.
		t.Log("the write waits for the commit of the slow rename")
		commitAllowed.Done()
		require.NoError(t, errors.Join(write.wait(), slowRename.wait(), rename.wait()))
		knownbug.ExpectIntermittentFailure(t, nil)
		return
	}
	answerRecall, err = c.setHook(holder, hook.BeforeRecall, blockCaller)
	commitAllowed.Done()
	require.NoError(t, errors.Join(write.wait(), err, slowRename.wait()))

	time.Sleep(time.Second)
	create := startCall(func() error { return os.WriteFile(a.getPath("source/new"), nil, 0o644) })
	var violation error
	if !create.hasReturned(3 * time.Second) {
		violation = errors.New("a create waits behind the retry of a rename in its directory")
	}
	answerRecall()
	require.NoError(t, errors.Join(rename.wait(), create.wait()))
	knownbug.ExpectIntermittentFailure(t, violation)
}
