package fencing

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkOutputAfter returns the error of the fsync of an output whose first write precedes action.
func checkOutputAfter(t *testing.T, mount string, action func()) error {
	writer := testfs.OpenInProcess(t, mount+"/output", unix.O_CREAT|unix.O_WRONLY|unix.O_TRUNC)
	write := testfs.Call{Operation: testfs.Write, Data: []byte("content")}
	writer.Require(write)
	action()
	for _, call := range []testfs.Call{write, {Operation: testfs.Fsync}} {
		if errno := writer.Run(call).Errno; errno != 0 {
			return errno
		}
	}
	return nil
}

// startClosableProxy forwards connections from address to target. Its stop closes them, and refuses new ones.
func startClosableProxy(t *testing.T, address, target string) (stop func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			defer client.Close()
			if server, err := net.Dial("tcp", target); err == nil {
				defer server.Close()
				go func() { _, _ = io.Copy(client, server) }()
				go func() { _, _ = io.Copy(server, client) }()
			}
		}
	}()
	return func() { require.NoError(t, listener.Close()) }
}

func TestOutputSurvivesARefusedNBDConnection(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	address, target := harness.AllocateAddress(t), v.servers[0].exportAddresses["a"]
	v.servers[0].exportAddresses["a"] = address
	stopProxy := startClosableProxy(t, address, target)
	node := v.startNode("a")
	require.NoError(t, checkOutputAfter(t, node.mount, func() {
		stopProxy()
		waitForLogText(t, node.Process, "connection refused", 1)
		startClosableProxy(t, address, target)
	}))
}

func TestIdleNodeStopsWithoutItsNBDServer(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	metricsAddress := harness.AllocateAddress(t)
	node := v.startNode("a", "--metrics-listen", metricsAddress)
	v.stopServers()
	harness.WaitUntil(t, "the node's periodic write is pending", func() bool {
		_, err := monitoring.Fetch(t.Context(), metricsAddress, "/health")
		return err != nil && strings.Contains(err.Error(), "disk requests have been stalled")
	})
	require.NoError(t, node.Signal(unix.SIGTERM))
	harness.WaitUntil(t, "the node has exited", func() bool { return !node.IsAlive() })
	// This is the error of exit code 1. It names the timeout, which a slow host does not change.
	require.Regexp(t, `(?m)^leasefs: .*leave the volume: the disk has not answered for 10s`, node.ReadLog())
	v.startServers()
	testfs.WriteFile(t, v.startNode("a").mount+"/file", "content")
}

func TestUnprivilegedUserCannotClaimAnExport(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	name := fmt.Sprintf("@leasefs-nbd-%x", sha256.Sum256([]byte(v.servers[0].exportAddresses["a"])))
	var claim net.PacketConn
	var listener net.Listener
	var binder errgroup.Group
	binder.Go(func() (err error) {
		runtime.LockOSThread() // The thread ends with this goroutine.
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 1000, 1000, 1000); errno != 0 {
			return errno
		} else if claim, err = net.ListenPacket("unixgram", name); err == nil {
			listener, err = net.Listen("unix", name)
		}
		return err
	})
	require.NoError(t, binder.Wait())
	defer claim.Close()
	v.startNode("a").Terminate()
	require.NoError(t, listener.Close())
	v.startNode("a")
	harness.Run(t, append([]string{"fsck"}, v.listVolumeFlags("a")...)...).RequireFailure(t, "already connected to that port")
}
