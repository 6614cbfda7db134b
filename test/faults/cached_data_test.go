package faults

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

// startReadAt reads the start of file, and fails with errViolation unless that equals expected.
func startReadAt(file *os.File, expected []byte) *pendingCall {
	return startCall(func() error {
		content := make([]byte, len(expected))
		if _, err := file.ReadAt(content, 0); err != nil || bytes.Equal(content, expected) {
			return err
		}
		return errViolation
	})
}

// overwriteFile keeps the size, so that only the data shows the change.
func overwriteFile(t *testing.T, path string, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func requireSuccessOrEIO(t *testing.T, call *pendingCall) {
	if err := call.wait(); err != nil {
		require.ErrorIs(t, err, unix.EIO)
	}
}

// An fsync leaves its chunks in the cache, from which they must not be served after the lock has passed on.
func TestStopWithChunksCachedAtPublication(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, oldData, newData := c.nodes[0], c.nodes[1], newMarker(), newMarker()
	files := map[string]*os.File{}
	for _, name := range []string{"acknowledged", "unacknowledged"} {
		file, err := os.Create(a.getPath(name))
		require.NoError(t, err)
		defer file.Close()
		files[name] = file
	}
	publishOldData := func(name string) error {
		_, err := files[name].Write(oldData)
		return cmp.Or(err, files[name].Sync())
	}
	unset, err := c.setHook(a, hook.BeforeDiskRead, blockCaller)
	require.NoError(t, err)
	require.NoError(t, publishOldData("acknowledged"))
	require.NoError(t, startReadAt(files["acknowledged"], oldData).wait(), "read without access to the disk")
	unset()

	// The reply to this publication reaches the node, and fills its cache, only after the fence.
	paused := make(chan error, 1)
	pauseOnce := sync.OnceFunc(func() { paused <- a.pause() })
	defer a.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		response, err := send(ctx)
		if info, err := os.Stat(b.getPath("unacknowledged")); err == nil && info.Size() > 0 {
			pauseOnce()
		}
		return response, err
	})()
	fsync := startCall(func() error { return publishOldData("unacknowledged") })
	require.NoError(t, startCall(func() error { return <-paused }).wait())
	time.Sleep(hookDelay)              // The reply to the commit reaches the node's socket.
	unblock := a.proxy.Replies.Block() // Only its clock tells the resumed node that its locks may be gone.
	var reads []*pendingCall
	for name, file := range files {
		overwriteFile(t, b.getPath(name), newData)
		reads = append(reads, startReadAt(file, newData))
	}
	require.NoError(t, a.resume())
	time.Sleep(hookDelay)
	unblock()
	for _, call := range append(reads, fsync) {
		requireSuccessOrEIO(t, call)
	}
	for name, file := range files {
		c.requireContent(name, newData)
		requireSuccessOrEIO(t, startReadAt(file, newData))
	}
}

// A large READ is answered straight from the cache's memory, after the node has released the inode's mutex.
func TestStopBeforeEarlyReadReply(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, versions := c.nodes[0], c.nodes[1], [][]byte{newLongMarker(), newLongMarker(), newLongMarker()}
	const readLength = 32 << 10 // A read that leaves most of the file takes its lock.
	require.NoError(t, os.WriteFile(b.getPath("file"), bytes.Repeat(versions[0], 64), 0o644))
	file, err := os.OpenFile(a.getPath("file"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()

	// A recall empties the cache under a blocked reply, and other reads reuse all memory that it has released.
	unset, err := c.setHook(a, hook.BeforeEarlyReadReply, blockCaller)
	require.NoError(t, err)
	read := startReadAt(file, versions[0][:readLength])
	require.NotNil(t, c.waitForPause(hook.BeforeEarlyReadReply, waitTimeout, a))
	overwriteFile(t, b.getPath("file"), bytes.Repeat(versions[1], 64))
	require.NoError(t, os.WriteFile(b.getPath("other"), bytes.Repeat(versions[1], 256), 0o644))
	_, err = runDD(t.Context(), nil, "if="+a.getPath("other"), "of=/dev/null", "bs=16K")
	require.NoError(t, err)
	unset()
	require.NoError(t, read.wait())

	// The whole node stops before the reply, until after its fence.
	read = c.stopAt(a, hook.BeforeEarlyReadReply, func() error {
		_, err := file.WriteAt(versions[1], int64(len(versions[1]))) // A read alone takes no lock on a contended file.
		return cmp.Or(err, file.Sync(), startReadAt(file, versions[1][:readLength]).wait())
	})
	overwriteFile(t, b.getPath("file"), bytes.Repeat(versions[2], 64))
	laterRead := startReadAt(file, versions[2][:readLength])
	time.Sleep(hookDelay)
	require.NoError(t, a.resume())
	require.NoError(t, read.wait())
	requireSuccessOrEIO(t, laterRead)
	c.requireContent("file", bytes.Repeat(versions[2], 64))
}
