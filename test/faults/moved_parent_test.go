package faults

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
)

// A rename between directories holds the mount's rename mutex, without which no dentry can follow another
// node's move. That may delay a call in the moved directory, but must not fail it.
func TestSlowRenameFailsNoCallInMovedDirectory(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, slowName := c.nodes[0], c.nodes[1], newFileName()
	for _, name := range []string{"old/moved", "new/sibling", "source/other", "target"} {
		require.NoError(t, os.MkdirAll(b.getPath(name), 0o755))
	}
	moved, err := os.Open(a.getPath("old/moved"))
	require.NoError(t, err)
	defer moved.Close()
	require.NoError(t, os.Rename(b.getPath("old/moved"), b.getPath("new/moved")))

	var hasCommitted atomic.Bool
	replyAllowed := make(chan struct{})
	defer interceptName(a, slowName, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
		response, err := send(ctx)
		hasCommitted.Store(true)
		<-replyAllowed
		return response, err
	})()
	rename := startCall(func() error { return os.Rename(a.getPath("source/other"), a.getPath("target", slowName)) })
	require.NoError(t, waitUntil("the commit of the rename", waitTimeout, hasCommitted.Load))
	stat := startCall(func() error { return unix.Fstatat(int(moved.Fd()), "../sibling", &unix.Stat_t{}, 0) })
	stat.hasReturned(20 * time.Second)
	close(replyAllowed)
	require.NoError(t, rename.wait())
	require.NoError(t, stat.wait())
}
