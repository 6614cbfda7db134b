package faults

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

// resolvePath sends no request for the last component if the kernel has cached its name.
func resolvePath(path string) error { return resolvePathAt(unix.AT_FDCWD, path) }

func resolvePathAt(directory int, path string) error {
	descriptor, err := unix.Openat(directory, path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// startClusterWithCachedName gives parent/old a timeout on the first node that outlasts that node's validity.
func startClusterWithCachedName(t *testing.T) (a, b *node) {
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b = c.nodes[0], c.nodes[1]
	require.NoError(t, os.MkdirAll(b.getPath("parent", "old"), 0o755))
	resolveFor := func(duration time.Duration) {
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			require.NoError(t, resolvePath(a.getPath("parent", "old")))
		}
	}
	resolveFor(membership.ValidityWindow)
	require.ErrorIs(t, os.Mkdir(a.getPath("parent", "old"), 0o755), fs.ErrExist) // Its lookup ends the current timeout.
	resolveFor(100 * time.Millisecond)
	return a, b
}

func TestRecallWithdrawsACachedName(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	a, b := startClusterWithCachedName(t)
	require.NoError(t, os.Rename(a.getPath("parent", "old"), a.getPath("moved"))) // The dentry keeps its timeout.
	require.NoError(t, os.Rename(b.getPath("moved"), b.getPath("new")))
	require.ErrorIs(t, resolvePath(a.getPath("moved")), fs.ErrNotExist)
}

// The node can still read the parent's record, so only its validity keeps it from answering the permission check.
func TestCachedNameIsUnusablePastTheValidity(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	a, b := startClusterWithCachedName(t)
	parent, err := os.Open(a.getPath("parent"))
	require.NoError(t, err)
	defer parent.Close()
	allowHeartbeats := a.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if !proxy.HasWrite(request) && mentionsName(request, kv.GetVolumePrefix("")+meta.ClassAlive.Key()) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return send(ctx)
	})
	defer allowHeartbeats()
	require.NoError(t, os.Chmod(b.getPath("parent"), 0o775)) // It recalls the parent's lock.
	time.Sleep(membership.ValidityWindow)
	resolution := startCall(func() error { return resolvePathAt(int(parent.Fd()), "old") })
	require.False(t, resolution.hasReturned(300*time.Millisecond) && resolution.wait() == nil, "the name was resolved without a valid lock")
	allowHeartbeats()
	err = resolution.wait()
	require.True(t, err == nil || errors.Is(err, unix.EIO), "after the heartbeats have resumed: %v", err)
}
