package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
)

// startBusyLoopServer must precede the opening of files. A process that the test forked later would send a FLUSH for each,
// which can wait for a commit that the test holds back.
func (c *cluster) startBusyLoopServer() {
	server := exec.CommandContext(c.t.Context(), "sh", "-c", "while read request; do (ulimit -t 5; while :; do :; done) & echo $!; done")
	requests, err := server.StdinPipe()
	require.NoError(c.t, err)
	replies, err := server.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, server.Start())
	c.t.Cleanup(func() { _ = server.Wait() })
	c.startBusyLoop = func() (pid int) {
		_, err := fmt.Fprintln(requests)
		require.NoError(c.t, err)
		_, err = fmt.Fscanln(replies, &pid)
		require.NoError(c.t, err)
		return pid
	}
}

// startStarvableCall runs call at the lowest priority on one CPU. The result starves it with a real-time busy loop, or
// an ordinary one if that is not permitted, for a duration.
func (c *cluster) startStarvableCall(call func() error) (_ *pendingCall, starveFor func(time.Duration)) {
	t := c.t
	var allowed, chosen unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := os.Getpid(); chosen.Count() == 0; cpu++ {
		if allowed.IsSet(cpu % 1024) {
			chosen.Set(cpu % 1024)
		}
	}
	starveFor = func(duration time.Duration) {
		loop, err := os.FindProcess(c.startBusyLoop())
		require.NoError(t, err)
		t.Cleanup(func() { _ = loop.Kill() })
		require.NoError(t, unix.SchedSetaffinity(loop.Pid, &chosen))
		_ = unix.SchedSetAttr(loop.Pid, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
		time.AfterFunc(duration, func() { _ = loop.Kill() })
	}
	return startCall(func() error {
		runtime.LockOSThread() // The thread ends with the goroutine.
		return cmp.Or(unix.SchedSetaffinity(0, &chosen), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0), call())
	}), starveFor
}

// starveAfterCommit starts call, and starves it for duration from before n learns of the first commit that isSelected accepts.
func (c *cluster) starveAfterCommit(n *node, isSelected func(*pb.TxnRequest) bool, duration time.Duration, call func() error) *pendingCall {
	var hasCommitted atomic.Bool
	responseAllowed := make(chan struct{})
	defer n.proxy.InterceptCommits(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		response, err := send(ctx)
		if isSelected(request) {
			hasCommitted.Store(true)
			<-responseAllowed
		}
		return response, err
	})()
	defer close(responseAllowed)
	pending, starveFor := c.startStarvableCall(call)
	require.NoError(c.t, waitUntil("the call's commit", waitTimeout, hasCommitted.Load))
	starveFor(duration)
	return pending
}

// The kernel copies the size from the reply to a SETATTR when the caller runs again, even over a newer one.
func TestLateReturnOfAnAttributeChangeKeepsARemoteAppend(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	c.startBusyLoopServer()
	a, b := c.nodes[0], c.nodes[1]
	for description, change := range map[string]func(path string) error{
		"chmod":    func(path string) error { return os.Chmod(path, 0o600) },
		"truncate": func(path string) error { return os.Truncate(path, 0) },
		"O_TRUNC":  func(path string) error { return os.WriteFile(path, nil, 0) },
	} {
		name := newFileName()
		require.NoError(t, os.WriteFile(b.getPath(name), []byte("12345"), 0o644))
		file, err := os.Open(a.getPath(name))
		require.NoError(t, err)
		isChanged := func(*pb.TxnRequest) bool {
			var status unix.Statx_t // The lookup reads the store. A plain stat would also probe the writer, which waits for this commit.
			err := unix.Statx(unix.AT_FDCWD, b.getPath(name), unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &status)
			return err == nil && (status.Size == 0 || status.Mode&0o777 == 0o600)
		}
		changing := c.starveAfterCommit(a, isChanged, 400*time.Millisecond, func() error { return change(a.getPath(name)) })
		time.Sleep(100 * time.Millisecond) // The reply should precede the append.
		changed, err := os.Stat(b.getPath(name))
		require.NoError(t, err)
		require.NoError(t, errors.Join(appendByte(b.getPath(name)), changing.wait()))
		size, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ)
		require.NoError(t, errors.Join(err, file.Close()))
		assert.EqualValues(t, changed.Size()+1, size, "FIONREAD after %s", description)
	}
}

// The caller gets no CPU between two pieces.
func TestStalledAppendStaysWhole(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	c.startBusyLoopServer()
	a, b, name, record := c.nodes[0], c.nodes[1], newFileName(), bytes.Repeat([]byte("r"), 3<<20)
	require.NoError(t, os.WriteFile(b.getPath(name), nil, 0o644))
	file, err := os.OpenFile(a.getPath(name), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	takesLock := func(request *pb.TxnRequest) bool { return strings.Contains(request.String(), name) }
	appending := c.starveAfterCommit(a, takesLock, 1500*time.Millisecond, func() error {
		_, err := file.Write(record)
		return err
	})
	require.NoError(t, errors.Join(appendByte(b.getPath(name)), appending.wait(), file.Close()))
	content, err := os.ReadFile(b.getPath(name))
	require.NoError(t, err)
	require.Equal(t, len(record), bytes.IndexByte(content, 'x'), "offset of the other node's append")
}
