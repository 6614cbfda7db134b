package faults

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// waitUntilOrTimeout returns false if condition does not hold within timeout.
func waitUntilOrTimeout(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestKilledNodeExitsWhileAnAppenderWaitsForAnotherMount(t *testing.T) {
	t.Parallel()
	require.NoError(t, killNodeBesideStalledAppend(t, fmt.Sprintf(`syscall(%d, fileno(L), $address, 4 << 20)`, unix.SYS_WRITE)))
}

func TestKilledNodeExitsWhileASubmittedAppendWaitsForAnotherMount(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E7", "the killed node cannot exit", 3, func(t *testing.T) error {
		return killNodeBesideStalledAppend(t, fmt.Sprintf(`$context = pack("Q", 0); syscall(%d, 1, $context) == 0 or die;
		$block = pack("QQSSLQQQQQ", 0, 0, 1, 0, fileno(L), $address, 4 << 20, 0, 0, 0); $blocks = pack("P", $block);
		syscall(%d, unpack("Q", $context), 1, $blocks)`, unix.SYS_IO_SETUP, unix.SYS_IO_SUBMIT))
	})
}

// killNodeBesideStalledAppend returns an error if the node cannot exit.
func killNodeBesideStalledAppend(t *testing.T, appendSource string) error {
	testfs.SkipUnlessRoot(t)
	cluster, source := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	node := cluster.GetNode(0)
	testfs.WriteFile(t, cluster.GetMount(0, "log"), "")
	peer := testfs.OpenInProcess(t, cluster.GetMount(1, "log"), unix.O_WRONLY|unix.O_SYNC)
	appender := startStoppedAppender(t, source.GetMount(0, "buffer"), cluster.GetMount(0, "log"), appendSource)
	source.GetNode(0).Pause()
	defer node.Kill()
	defer source.GetNode(0).Resume()
	appender.Resume()
	waitUntilOrTimeout(5*time.Second, func() bool { return strings.Contains(readThreadFiles(appender.PID, "stack"), "filemap_fault") })
	peer.Start(testfs.Call{Operation: testfs.Write, Data: []byte("peer")})
	waitUntilOrTimeout(5*time.Second, func() bool { return strings.Contains(readThreadFiles(node.PID, "stack"), "setxattr") })

	require.NoError(t, node.Signal(unix.SIGKILL))
	if !waitUntilOrTimeout(3*time.Second, func() bool { return !strings.Contains(readThreadFiles(node.PID, "stack"), "setxattr") }) {
		return errors.New("the killed node cannot exit, because its probe waits for the kernel's inode lock")
	}
	return nil
}
