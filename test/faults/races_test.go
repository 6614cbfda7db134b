package faults

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/testfs"
)

// These tests reproduce, without a random search, violations that this suite has found.

func TestRenameOfDirectoryThatAnotherNodeMoved(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, os.MkdirAll(a.getPath("p/x"), 0o755))
	require.NoError(t, os.Mkdir(a.getPath("q"), 0o755))
	require.NoError(t, unix.Rename(b.getPath("p/x"), b.getPath("q/x")))
	require.NoError(t, unix.Rename(a.getPath("q/x"), a.getPath("p/y")))
}

// The kernel looks up the source and then the target. If another node's rename falls in between,
// both lead to one inode, which the kernel takes for two links that it need not rename.
func TestOneOfTwoEqualRenamesSucceeds(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, os.WriteFile(a.getPath("file"), nil, 0o644))
	require.NoError(t, os.Mkdir(a.getPath("directory"), 0o755))
	require.NoError(t, unix.Mknod(a.getPath("fifo"), unix.S_IFIFO|0o644, 0))
	require.NoError(t, unix.Mknod(a.getPath("socket"), unix.S_IFSOCK|0o644, 0))
	for _, source := range []string{"file", "fifo", "socket", "directory"} {
		if source == "directory" { // No other rename is broadcast.
			c.skipRenameBroadcasts()
		}
		target := newFileName()
		renameOnA := sync.OnceValue(func() error { return unix.Rename(a.getPath(source), a.getPath(target)) })
		remove := b.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
			if mentionsName(request, target) {
				_ = renameOnA() // Its result is checked below.
			}
			return send(ctx)
		})
		require.ErrorIs(t, unix.Rename(b.getPath(source), b.getPath(target)), fs.ErrNotExist, "second rename of %q", source)
		require.NoError(t, renameOnA())
		remove()
	}
}

// The kernel looks the target up twice if its dentry is stale. The other node's rename falls between
// those two lookups.
func TestOneOfTwoEqualRenamesSucceedsWithStaleTarget(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	target := newFileName()
	require.NoError(t, os.WriteFile(a.getPath("source"), nil, 0o644))
	require.NoError(t, os.WriteFile(a.getPath(target), nil, 0o644))
	require.FileExists(t, b.getPath(target))
	require.NoError(t, os.Remove(a.getPath(target)))
	renameOnA := sync.OnceValue(func() error { return unix.Rename(a.getPath("source"), a.getPath(target)) })
	var lookupCount atomic.Int32
	defer b.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if mentionsName(request, target) && lookupCount.Add(1) == 2 {
			_ = renameOnA() // Its result is checked below.
		}
		return send(ctx)
	})()
	require.ErrorIs(t, unix.Rename(b.getPath("source"), b.getPath(target)), fs.ErrNotExist)
	require.NoError(t, renameOnA())
}

// A call that publishes buffered writes first must not go on without them: the result would be a
// state that the file never had, or a file without its data under its final name.
func TestChangeAfterFailedPublication(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	clearHook, err := c.setHook(a, hook.DiskWriteError, "")
	require.NoError(t, err)

	truncated := c.openWithBufferedData(a, "truncated")
	defer truncated.Close()
	temporary := c.openWithBufferedData(a, "temporary")
	defer temporary.Close()
	defer clearHook() // Each close waits for the disk.
	require.ErrorIs(t, truncated.Truncate(markerLength/2), unix.EIO)
	require.ErrorIs(t, truncated.Truncate(markerLength/2), unix.EIO, "second truncation beside the retained write")
	require.Zero(t, testfs.GetStat(t, b.getPath("truncated")).Size) // The exec of a child would close the descriptors, and wait.

	require.ErrorIs(t, unix.Rename(a.getPath("temporary"), a.getPath("final")), unix.EIO)
	require.NoFileExists(t, b.getPath("final"))

	clearHook()
	require.NoError(t, errors.Join(truncated.Sync(), temporary.Sync()))
	for _, name := range []string{"truncated", "temporary"} {
		require.EqualValues(t, markerLength, testfs.GetStat(t, b.getPath(name)).Size, "size of %q", name)
	}
}

// Callers repeat a call after EINTR, so it must have had no effect. Each call gets a signal while
// its commit is delayed for longer than a node ignores one.
func TestInterruptedChangeHasNoEffect(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	require.NoError(t, os.WriteFile(a.getPath("source"), nil, 0o644))
	for name, create := range map[string]func(path string) error{
		"by-mkdir": func(path string) error { return unix.Mkdir(path, 0o755) },
		"by-link":  func(path string) error { return unix.Link(a.getPath("source"), path) },
		"by-open": func(path string) error {
			fd, err := unix.Open(path, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
			if err != nil {
				return err
			}
			return unix.Close(fd)
		},
	} {
		threads := make(chan int, 1)
		var delayCommit sync.Once
		remove := interceptName(a, name, func(_ context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
			delayCommit.Do(func() {
				if err := unix.Tgkill(os.Getpid(), <-threads, unix.SIGURG); err != nil {
					t.Error(err)
				}
				// The heartbeats wait too, so the node's validity ends, but not its lease.
				defer a.proxy.Replies.Block()()
				time.Sleep(3300 * time.Millisecond)
			})
			return send(t.Context())
		})
		err := startCall(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threads <- unix.Gettid()
			return create(a.getPath(name))
		}).wait()
		remove()
		if _, statErr := os.Stat(b.getPath(name)); errors.Is(err, unix.EINTR) {
			require.ErrorIs(t, statErr, fs.ErrNotExist, "%q exists after EINTR", name)
		} else {
			require.NoError(t, errors.Join(err, statErr))
		}
	}
}

// The lookup of the target lasts until the other node's rename has committed. That rename returns only after the lookup, which
// holds the lock that the move of the dentry needs.
func TestOneOfTwoEqualRenamesOfADirectorySucceedsWithBroadcasts(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, target := c.nodes[0], c.nodes[1], newFileName()
	require.NoError(t, os.Mkdir(a.getPath("directory"), 0o755))
	startRenameOnA := sync.OnceValue(func() *pendingCall {
		rename := startCall(func() error { return unix.Rename(a.getPath("directory"), a.getPath(target)) })
		assert.NoError(t, waitUntil("the commit of the first rename", waitTimeout, func() bool { return unix.Access(a.getPath(target), unix.F_OK) == nil }))
		return rename
	})
	defer b.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if mentionsName(request, target) {
			startRenameOnA()
		}
		return send(ctx)
	})()
	require.ErrorIs(t, unix.Rename(b.getPath("directory"), b.getPath(target)), fs.ErrNotExist)
	require.NoError(t, startRenameOnA().wait())
}
