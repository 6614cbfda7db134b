package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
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
	killNodeBesideStalledWrite(t, fmt.Sprintf(`syscall(%d, fileno(L), $address, 4 << 20)`, unix.SYS_WRITE))
}

func TestKilledNodeExitsWhileASubmittedWriteWaitsForAnotherMount(t *testing.T) {
	t.Parallel()
	killNodeBesideStalledWrite(t, fmt.Sprintf(`fcntl(L, %d, 0) or die; $context = pack("Q", 0); syscall(%d, 1, $context) == 0 or die;
		$block = pack("QQSSLQQQQQ", 0, 0, 1, 0, fileno(L), $address, 4 << 20, 0, 0, 0); $blocks = pack("P", $block);
		syscall(%d, unpack("Q", $context), 1, $blocks)`, unix.F_SETFL, unix.SYS_IO_SETUP, unix.SYS_IO_SUBMIT))
}

// killNodeBesideStalledWrite requires that a node can exit while it faults in the buffer of a write, and while the kernel does.
func killNodeBesideStalledWrite(t *testing.T, writeSource string) {
	testfs.SkipUnlessRoot(t)
	for name, isAdmitted := range map[string]bool{"before the first piece": false, "between two pieces": true} {
		t.Run(name, func(t *testing.T) {
			cluster, source := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
			node := cluster.GetNode(0)
			testfs.WriteFile(t, cluster.GetMount(0, "log"), "")
			peer := testfs.OpenInProcess(t, cluster.GetMount(1, "log"), unix.O_WRONLY|unix.O_SYNC)
			writer := startStoppedAppender(t, source.GetMount(0, "buffer"), cluster.GetMount(0, "log"), writeSource)
			defer node.Kill()
			defer source.GetNode(0).Resume()
			faultingPID := writer.PID
			if isAdmitted {
				evictBufferAfterAdmission(t, cluster, writer, source.GetMount(0, "buffer"), source.GetNode(0).Pause)
			} else {
				source.GetNode(0).Pause()
				writer.Resume()
				faultingPID = node.PID
			}
			harness.WaitUntil(t, "the page fault of the buffer", func() bool { return strings.Contains(readThreadFiles(faultingPID, "stack"), "filemap_fault") })
			peer.Start(testfs.Call{Operation: testfs.Write, Data: []byte("peer")})
			_, isPeerServed := peer.PollResult(5 * time.Second)
			require.Equal(t, !isAdmitted, isPeerServed, "whether another node can write meanwhile")

			require.NoError(t, node.Signal(unix.SIGKILL))
			require.True(t, waitUntilOrTimeout(3*time.Second, func() bool { return !node.IsAlive() }),
				"the killed node cannot exit: %s", readThreadFiles(node.PID, "stack"))
		})
	}
}
