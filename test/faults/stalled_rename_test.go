package faults

import (
	"context"
	"errors"
	"os"
	"runtime"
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
