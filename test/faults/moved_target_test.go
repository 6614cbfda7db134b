package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

// Node a renames over a directory that b moves away after a's lookup. The moved directory must stay usable.
func TestRenameOverDirectoryThatAnotherNodeMoved(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b := c.nodes[0], c.nodes[1]
	for attempt := range 150 {
		base := newFileName()
		for _, name := range []string{"", "source", "target"} {
			require.NoError(t, os.Mkdir(b.getPath(base, name), 0o755))
		}
		descriptor, err := unix.Open(a.getPath(base, "target"), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		move := startCall(func() error { return unix.Rename(b.getPath(base, "target"), b.getPath(base, "moved")) })
		time.Sleep(time.Duration(attempt%10) * 200 * time.Microsecond)
		require.NoError(t, unix.Rename(a.getPath(base, "source"), a.getPath(base, "target")))
		require.NoError(t, move.wait())
		var opened, moved unix.Stat_t
		_ = unix.Fstat(descriptor, &opened)
		if require.NoError(t, unix.Stat(b.getPath(base, "moved"), &moved)); opened.Ino == moved.Ino {
			require.NoError(t, unix.Mkdirat(descriptor, "child", 0o755), "attempt %d", attempt)
		}
		require.NoError(t, unix.Close(descriptor))
	}
}

// exchangeAfterReads has each of movers in turn exchange two names in directory base, after a read of target by
// remover. It skips a read while remover is queued for a lock, because the exchange would wait for it.
func (c *cluster) exchangeAfterReads(remover *node, movers []*node, base, target, spare string) (finish func() (isComplete bool)) {
	var mutex sync.Mutex
	hasWaiter := func(name string) bool {
		return strings.Contains(c.runCommand("locks", filepath.Join("/", base, name)).Stdout, "waiting")
	}
	stopIntercepting := remover.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if !mentionsName(request, target) || proxy.HasWrite(request) {
			return send(ctx)
		}
		mutex.Lock()
		defer mutex.Unlock()
		response, err := send(ctx)
		if err == nil && len(movers) > 0 && !hasWaiter(target) && !hasWaiter(spare) {
			n := movers[0]
			movers = movers[1:]
			assert.NoError(c.t, unix.Renameat2(unix.AT_FDCWD, n.getPath(base, spare), unix.AT_FDCWD, n.getPath(base, target), unix.RENAME_EXCHANGE))
		}
		return response, err
	})
	return func() bool {
		stopIntercepting()
		mutex.Lock()
		defer mutex.Unlock()
		return len(movers) == 0
	}
}

// Other nodes exchange the directory away after the kernel's lookup, back after the remover has noticed that,
// and away again after the lookup of the kernel's retry.
func TestDirectoryThatIsMovedTwiceDuringARemovalStaysUsable(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	// Each exchange has its own node, because a node locks a directory that it reuses.
	c := startCluster(t, clusterOptions{nodeCount: 5})
	c.skipRenameBroadcasts()
	remover, recaller, movers := c.nodes[0], c.nodes[1], c.nodes[2:]
	for call, remove := range map[string]func(path string) error{
		"rmdir":  unix.Rmdir,
		"rename": func(path string) error { return unix.Rename(filepath.Dir(path)+"/source", path) },
	} {
		require.NoError(t, waitUntil("three exchanges during one "+call, waitTimeout, func() bool {
			base, target := newFileName(), newFileName()
			require.NoError(t, os.MkdirAll(remover.getPath(base, "source"), 0o755))
			for _, name := range []string{target, "spare"} {
				require.NoError(t, os.Mkdir(remover.getPath(base, name), 0o755))
				require.NoError(t, os.Chmod(recaller.getPath(base, name), 0o775)) // It recalls the lock of the mkdir.
			}
			descriptor, err := unix.Open(remover.getPath(base, target), unix.O_PATH|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			defer unix.Close(descriptor)
			time.Sleep(readlease.MaxDuration) // Within the read lease of the open, the lookup of target would send no read.
			finish := c.exchangeAfterReads(remover, movers, base, target, "spare")
			require.NoError(t, remove(remover.getPath(base, target)), call)
			if !finish() {
				return false
			}
			require.NoError(t, unix.Mkdirat(descriptor, "child", 0o755), call)
			return assert.DirExists(t, remover.getPath(base, "spare", "child"))
		}))
	}
}

// A directory that is no longer empty at the retry must keep its dentry, on which getcwd depends.
func TestFailedRetryOfRmdirKeepsTheDirectorysPath(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	remover, holder := c.nodes[0], c.nodes[1]
	answerRecall, err := c.setHook(holder, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(holder.getPath("directory"), 0o755))
	path := remover.getPath("directory")
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	removal := startCall(func() error { return unix.Rmdir(path) })
	require.NotNil(t, c.waitForPause(hook.BeforeRecall, time.Minute, holder))
	require.NoError(t, unix.Mkdirat(descriptor, "child", 0o755))
	answerRecall()
	require.ErrorIs(t, removal.wait(), unix.ENOTEMPTY)
	actual, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	require.NoError(t, err)
	require.Equal(t, path, actual)
}

// Another node replaces the source before each commit, so the kernel's retry also finds a file without a name.
func TestLinkToAFileThatIsReplacedTwiceFailsWithENOENT(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, link := c.nodes[0], c.nodes[1], newFileName()
	replaceSource := func() error {
		return errors.Join(unix.Mknod(b.getPath("new"), unix.S_IFREG|0o644, 0), unix.Rename(b.getPath("new"), b.getPath("source")))
	}
	require.NoError(t, replaceSource())
	defer changeBeforeCommits(t, a, link, replaceSource, replaceSource)()
	require.ErrorIs(t, unix.Link(a.getPath("source"), a.getPath(link)), unix.ENOENT)
}

// skipRenameBroadcasts is for a test that blocks a lookup until another node's rename has returned. That rename would wait for the lookup.
func (c *cluster) skipRenameBroadcasts() {
	_, err := c.setHook(nil, hook.SkipRenameBroadcast, "")
	require.NoError(c.t, err)
}
