package faults

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
)

// directoryState is zero for an absent name.
type directoryState struct {
	inode    uint64
	isLinked bool
}

func readDirectoryState(path string) (directoryState, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil && !os.IsNotExist(err) {
		return directoryState{}, err
	}
	return directoryState{status.Ino, status.Nlink > 0}, nil
}

// startBusyParent has several threads walk through path and change its parent, until the result is called.
func startBusyParent(path, sibling string) (stop func()) {
	var threads sync.WaitGroup
	var isStopped atomic.Bool
	for index := range 3 {
		threads.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for name := fmt.Sprint(sibling, index); !isStopped.Load(); time.Sleep(time.Millisecond) {
				_ = unix.Access(path+"/absent", 0)
				_ = unix.Mkfifo(name, 0o644)
				_ = unix.Unlink(name)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		threads.Wait()
	}
}

// These are the cases that TestLateCommitReplyLeavesNoStaleCache has no value for.
func TestOwnChangeIsNotCachedBetweenCommitAndReply(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	a := c.nodes[0]
	for name, testCase := range map[string]struct {
		// isRenamedFirst means that the kernel has cached the directory under another name.
		isRenamedFirst     bool
		isReadByDescriptor bool
		// hasBusyParent means that the node prepares the change before the kernel locks the parent.
		hasBusyParent bool
		change        func(path, sibling string) error
	}{
		"second rename":          {isRenamedFirst: true, change: func(path, _ string) error { return unix.Rename(path, path+".new") }},
		"replacement":            {change: func(path, sibling string) error { return unix.Rename(sibling, path) }},
		"rmdir in a busy parent": {hasBusyParent: true, change: func(path, _ string) error { return unix.Rmdir(path) }},
		"rmdir while open":       {isReadByDescriptor: true, change: func(path, _ string) error { return unix.Rmdir(path) }},
	} {
		t.Run(name, func(t *testing.T) {
			parent, directoryName := newFileName(), newFileName()
			path, sibling := a.getPath(parent, directoryName), a.getPath(parent, "sibling")
			cachedPath := path
			if testCase.isRenamedFirst {
				cachedPath = a.getPath(parent, "first")
			}
			require.NoError(t, os.MkdirAll(cachedPath, 0o755))
			require.NoError(t, os.Mkdir(sibling, 0o755))
			if testCase.hasBusyParent {
				defer startBusyParent(path, sibling)()
			}
			time.Sleep(time.Second) // The kernel's timeouts grow with the age of the lock.
			for range 20 {          // Only a name in repeated use is cached.
				require.NoError(t, resolvePath(cachedPath))
				time.Sleep(5 * time.Millisecond)
			}
			oldState, err := readDirectoryState(cachedPath)
			require.NoError(t, err)
			if testCase.isRenamedFirst {
				require.NoError(t, unix.Rename(cachedPath, path))
			}
			readPath := path
			if testCase.isReadByDescriptor {
				directory, err := os.Open(path)
				require.NoError(t, err)
				defer func() { _ = directory.Close() }()
				readPath = fmt.Sprintf("/proc/self/fd/%d", directory.Fd())
			}

			committed, replyAllowed := make(chan struct{}, 1), make(chan struct{})
			defer interceptName(a, directoryName, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
				response, err := send(ctx)
				select {
				case committed <- struct{}{}:
				default:
				}
				<-replyAllowed
				return response, err
			})()
			change := startCall(func() error { return testCase.change(path, sibling) })
			require.NoError(t, waitUntil("the commit", waitTimeout, func() bool { return len(committed) > 0 }))
			var state directoryState
			stat := startCall(func() (err error) {
				state, err = readDirectoryState(readPath)
				return err
			})
			stat.hasReturned(100 * time.Millisecond)
			close(replyAllowed)
			require.NoError(t, change.wait())
			require.NoError(t, stat.wait())
			require.NotEqual(t, oldState, state, "a stat that started after the commit")
		})
	}
}
