package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/testfs"
)

// interceptScans calls beforeScan before each read by n of the entries of the directory path.
func interceptScans(t *testing.T, n *node, path string, beforeScan func()) (remove func()) {
	prefix := meta.ClassEntry.Key(testfs.GetStat(t, path).Ino)
	return n.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if !proxy.HasWrite(request) && mentionsName(request, prefix) {
			beforeScan()
		}
		return send(ctx)
	})
}

// Each scan of the tree lasts until a call has had the kernel's lock of its parent, so only one without that lock can complete.
func TestRenameScansItsTreeWithoutTheKernelsLocks(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	a := c.nodes[0]
	defer interceptScans(t, a, testfs.MakeDirectory(t, a.getPath("tree/child")), func() {
		assert.True(t, startCall(func() error { return unix.Mkdir(a.getPath(newFileName()), 0o755) }).hasReturned(waitTimeout))
	})()
	rename := startCall(func() error { return unix.Rename(a.getPath("tree"), a.getPath("renamed")) })
	require.True(t, rename.hasReturned(waitTimeout/2), "the retry of the rename scans the tree again")
	require.NoError(t, rename.wait())
}

// The kernel refuses the retry of the first call without a request. The second call has the same registers and paths.
func TestRepeatedRenameScansItsTreeAgain(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	a := c.nodes[0]
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	source, target := []byte(a.getPath("tree")+"\x00"), []byte(a.getPath("renamed")+"\x00")
	rename := func() unix.Errno {
		_, _, errno := unix.Syscall6(unix.SYS_RENAMEAT2, 0, uintptr(unsafe.Pointer(&source[0])), 0, uintptr(unsafe.Pointer(&target[0])), unix.RENAME_NOREPLACE, 0)
		return errno
	}
	var scanCount atomic.Int32
	createTarget := sync.OnceFunc(func() { assert.NoError(t, unix.Mkdir(a.getPath("renamed"), 0o755)) })
	defer interceptScans(t, a, testfs.MakeDirectory(t, a.getPath("tree/child")), func() {
		scanCount.Add(1)
		createTarget()
	})()
	require.Equal(t, unix.EEXIST, rename())
	scanCount.Store(0)
	require.NoError(t, startCall(func() error { return unix.Rmdir(a.getPath("renamed")) }).wait())
	require.Zero(t, rename())
	require.NotZero(t, scanCount.Load())
}

// The sender of the previous rename's broadcast is paused before it has deleted its key.
func TestRenameEndsTheLeaseOfASilentSender(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2, grace: 10 * time.Minute})
	sender, other := c.nodes[0], c.nodes[1]
	require.NoError(t, os.Mkdir(other.getPath("first"), 0o755))
	resumeBroadcasts, err := c.setHook(other, hook.BeforeBroadcastUpdate, blockCaller)
	require.NoError(t, err)
	time.Sleep(5 * time.Second) // The lock of the mkdir ends, so that the sender has no cause to take one.
	first := startCall(func() error { return unix.Rename(sender.getPath("first"), sender.getPath("second")) })
	require.NotNil(t, c.waitForPause(hook.BeforeBroadcastUpdate, time.Minute, other))
	time.Sleep(time.Second)
	require.NoError(t, sender.pause())
	resumeBroadcasts()
	second := startCall(func() error { return unix.Rename(other.getPath("second"), other.getPath("third")) })
	hasReturned := second.hasReturned(40 * time.Second)
	require.NoError(t, errors.Join(sender.resume(), c.recoverAll(), second.wait()))
	require.True(t, hasReturned, "the rename waits for the grace period of the sender")
	_ = first.wait() // The fence can fail it.
}

// A mkdir holds the kernel's lock of the parent that the node needs to repeat an exchange.
func TestStalledMoveOfADentryBlocksNoOtherRename(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, slowName := c.nodes[0], c.nodes[1], newFileName()
	for _, name := range []string{"locked/first", "locked/second", "free/first", "free/second"} {
		testfs.OpenFile(t, testfs.MakeDirectory(t, a.getPath(name)), unix.O_PATH)
	}
	exchangeChildren := func(parent string) error {
		return unix.Renameat2(unix.AT_FDCWD, b.getPath(parent, "first"), unix.AT_FDCWD, b.getPath(parent, "second"), unix.RENAME_EXCHANGE)
	}
	var isSent atomic.Bool
	allowed, allowCommit := context.WithCancel(t.Context())
	defer allowCommit()
	defer interceptName(a, slowName, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
		isSent.Store(true)
		<-allowed.Done()
		return send(ctx)
	})()
	mkdir := startCall(func() error { return unix.Mkdir(a.getPath("locked", slowName), 0o755) })
	require.NoError(t, waitUntil("the commit of the mkdir", waitTimeout, isSent.Load))
	stalled := startCall(func() error { return exchangeChildren("locked") })
	require.False(t, stalled.hasReturned(time.Second), "the exchange has not waited for the lock")
	others := startCall(func() error {
		return errors.Join(exchangeChildren("free"), unix.Rename(b.getPath("free/first"), b.getPath("free/third")))
	})
	require.True(t, others.hasReturned(20*time.Second), "renames in another directory wait for the stalled exchange")
	require.False(t, stalled.hasReturned(time.Millisecond), "the exchange has not waited for the lock")
	allowCommit()
	require.NoError(t, errors.Join(mkdir.wait(), stalled.wait(), others.wait()))
}

// The retry gives its target a private node id, and another node then removes its source.
func TestFailedRetryOfARenameKeepsThePathOfItsTarget(t *testing.T) {
	if !runInOwnProcess(t) {
		requireTargetPathAfterFailedRetry(t, 0)
	}
}

// The retry also stalls, so the node restarts the call, which then fails in the lookup of its source.
func TestRestartedRetryOfARenameKeepsThePathOfItsTarget(t *testing.T) {
	if !runInOwnProcess(t) {
		requireTargetPathAfterFailedRetry(t, 2*time.Second)
	}
}

func requireTargetPathAfterFailedRetry(t *testing.T, commitDelay time.Duration) {
	c := startCluster(t, clusterOptions{nodeCount: 3})
	a, b, target := c.nodes[0], c.nodes[1], newFileName()
	for _, name := range []string{"source", target} {
		require.NoError(t, os.Chmod(c.nodes[2].getPath(filepath.Base(testfs.MakeDirectory(t, b.getPath(name)))), 0o775)) // It recalls the lock of the mkdir.
	}
	descriptor := testfs.OpenFile(t, a.getPath(target), unix.O_PATH).Fd()
	testfs.MakeDirectory(t, b.getPath("source/child")) // The scan notices its timeout before its second read.
	entries := meta.ClassEntry.Key(testfs.GetStat(t, b.getPath("source")).Ino)
	removeSource := sync.OnceFunc(func() {
		assert.NoError(t, errors.Join(unix.Rmdir(b.getPath("source/child")), unix.Rmdir(b.getPath("source"))))
		time.Sleep(commitDelay)
	})
	defer a.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if deletesName(request, "source") {
			removeSource()
		} else if mentionsName(request, entries) {
			time.Sleep(200 * time.Millisecond) // The scan stalls the first attempt.
		}
		return send(ctx)
	})()
	require.ErrorIs(t, unix.Rename(a.getPath("source"), a.getPath(target)), unix.ENOENT)
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	require.NoError(t, err)
	require.Equal(t, a.getPath(target), path)
}

// Each notification of the reader outlasts the stall timeout, and the file has grown again by its end.
func TestFsyncReturnsBesideAppendsAndASlowReader(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	writer, reader := c.nodes[0], c.nodes[1]
	testfs.WriteFile(t, writer.getPath("log"), "line\n")
	_, err := testfs.ReadDescriptor(testfs.OpenFile(t, reader.getPath("log"), os.O_RDONLY))
	require.NoError(t, err)
	descriptor := int(testfs.OpenFile(t, writer.getPath("log"), os.O_WRONLY|os.O_APPEND).Fd())
	inodeNumber := meta.ClassInode.Key(testfs.GetStat(t, writer.getPath("log")).Ino)[1:]
	endDelay := interceptName(reader, inodeNumber, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
		time.Sleep(1200 * time.Millisecond)
		return send(ctx)
	})
	defer endDelay()
	appendLine := func() error {
		time.Sleep(50 * time.Millisecond)
		_, err := unix.Write(descriptor, []byte("line\n"))
		return err
	}
	require.NoError(t, appendLine())
	testfs.RepeatDuring(t, appendLine, func() error {
		fsync := startCall(func() error { return unix.Fsync(descriptor) })
		assert.True(t, fsync.hasReturned(time.Minute), "the fsync is restarted without a limit")
		endDelay()
		return fsync.wait()
	})
}

// deletesName reports whether request deletes a key that has name.
func deletesName(request *pb.TxnRequest, name string) bool {
	return slices.ContainsFunc(request.GetSuccess(), func(operation *pb.RequestOp) bool {
		return bytes.Contains(operation.GetRequestDeleteRange().GetKey(), []byte(name)) || deletesName(operation.GetRequestTxn(), name)
	})
}

// A reader's node delays its acknowledgement beyond the stall timeout.
func TestStalledSyncKeepsItsResult(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	writer, reader := c.nodes[0], c.nodes[1]
	// runStalled calls duringStall while call, on thread, waits for the reader of a new file.
	runStalled := func(flags int, call func(descriptor int) error, duringStall func(descriptor, thread int)) error {
		name := newFileName()
		testfs.WriteFile(t, writer.getPath(name), "line\n")
		_, err := testfs.ReadDescriptor(testfs.OpenFile(t, reader.getPath(name), os.O_RDONLY))
		require.NoError(t, err)
		descriptor := int(testfs.OpenFile(t, writer.getPath(name), os.O_WRONLY|flags).Fd())
		_, err = unix.Seek(descriptor, 0, unix.SEEK_END)
		require.NoError(t, err)
		inodeNumber := meta.ClassInode.Key(testfs.GetStat(t, writer.getPath(name)).Ino)[1:]
		allowed, allowCommits := context.WithCancel(t.Context())
		defer allowCommits()
		var isNotified atomic.Bool
		defer interceptName(reader, inodeNumber, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
			isNotified.Store(true)
			<-allowed.Done()
			return send(ctx)
		})()
		threads := make(chan int, 1)
		stalled := startCall(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threads <- unix.Gettid()
			return call(descriptor)
		})
		require.NoError(t, waitUntil("the reader's acknowledgement", waitTimeout, isNotified.Load))
		require.False(t, stalled.hasReturned(2*time.Second), "the call has not waited for the reader")
		duringStall(descriptor, <-threads)
		allowCommits()
		return stalled.wait()
	}

	assert.NoError(t, runStalled(0, func(descriptor int) error {
		_, err := unix.Write(descriptor, []byte("line\n"))
		return errors.Join(err, unix.Fsync(descriptor))
	}, func(descriptor, _ int) {
		null := int(testfs.OpenFile(t, os.DevNull, os.O_WRONLY).Fd())
		startCall(func() error { return unix.Dup3(null, descriptor, unix.O_CLOEXEC) }) // Its flush waits for the reader too.
		time.Sleep(200 * time.Millisecond)
	}), "an fsync whose descriptor is replaced")

	const byteCount = 200_000
	sourcePath := filepath.Join(t.TempDir(), "source")
	testfs.WriteFile(t, sourcePath, make([]byte, byteCount))
	source, sentCount := int(testfs.OpenFile(t, sourcePath, os.O_RDONLY).Fd()), 0
	assert.NoError(t, runStalled(unix.O_DSYNC, func(descriptor int) (err error) {
		var allSignals, previous unix.Sigset_t // A signal of the runtime would shorten the call too.
		allSignals.Val[0]--
		err = unix.PthreadSigmask(unix.SIG_BLOCK, &allSignals, &previous)
		if err == nil {
			sentCount, err = unix.Sendfile(descriptor, source, nil, byteCount)
		}
		return errors.Join(err, unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
	}, func(int, int) {}))
	assert.Equal(t, byteCount, sentCount, "the count of a sendfile")

	assert.NoError(t, runStalled(unix.O_DSYNC, func(descriptor int) error {
		_, err := unix.Write(descriptor, []byte("line\n"))
		return err
	}, func(_, thread int) {
		require.NoError(t, unix.Tgkill(os.Getpid(), thread, unix.SIGWINCH))
		time.Sleep(22 * time.Second) // A signal interrupts other calls after 20 s.
	}), "a synchronous write with a handled signal")
}
