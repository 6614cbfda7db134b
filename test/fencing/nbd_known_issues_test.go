package fencing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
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

func TestOutputSurvivesARestartOfTheNBDServer(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	knownbug.ExpectViolation(t, "L300", "input/output error", checkOutputAfter(t, v.startNode("a").mount, func() {
		v.stopServers()
		v.startServers()
	}))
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
	knownbug.ExpectViolation(t, "L301", "input/output error", checkOutputAfter(t, node.mount, func() {
		stopProxy()
		waitForLogText(t, node.Process, "connection refused", 1)
		startClosableProxy(t, address, target)
	}))
}

func TestIdleNodeStopsWithoutItsNBDServer(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	node := v.startNode("a")
	v.stopServers()
	time.Sleep(5 * time.Second) // The node's periodic write fails.
	require.NoError(t, node.Signal(unix.SIGTERM))
	time.Sleep(15 * time.Second)
	var violation error
	if node.IsAlive() {
		violation = errors.New("the node still runs 15 s after SIGTERM")
	}
	knownbug.ExpectViolation(t, "E332", "still runs", violation)
}

func TestUnprivilegedUserCannotClaimAnExport(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	name := fmt.Sprintf("@leasefs-nbd-%x", sha256.Sum256([]byte(v.servers[0].exportAddresses["a"])))
	var claim net.PacketConn
	require.NoError(t, testfs.Credentials{UID: 1000, GID: 1000}.RunCall(func() (err error) {
		claim, err = net.ListenPacket("unixgram", name)
		return err
	}))
	defer claim.Close()
	var violation error
	if log := v.tryMount("a").ReadLog(); !strings.Contains(log, "msg=serving") {
		violation = errors.New(log)
	}
	knownbug.ExpectViolation(t, "E323", "already connected to that port", violation)
}
