package promises

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestStopPublishesWritesBesideABlockedWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "locked"), "saved")
	blockedWriter := testfs.OpenInProcess(t, cluster.GetMount(0, "locked"), unix.O_WRONLY)
	logWriter := testfs.OpenInProcess(t, cluster.GetMount(0, "log"), unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND)
	startBufferedWriter(t, cluster.GetMount(1, "locked"))
	logWriter.Require(newWriteCall([]byte("record")))
	cluster.GetNode(1).Pause()
	blockedWriter.Start(newWriteCall([]byte("blocked")))
	blockedWriter.PollResult(300 * time.Millisecond)

	require.NoError(t, cluster.GetNode(0).Signal(syscall.SIGTERM))
	time.Sleep(time.Second)
	if node := cluster.GetNode(0); node.IsAlive() {
		node.Kill()
	}
	cluster.GetNode(1).Resume()

	var content []byte
	harness.WaitUntil(t, "a read of the log", func() bool {
		var err error
		content, err = os.ReadFile(cluster.GetMount(1, "log")) // It fails during a rejoin, if the pause has outlasted the lease.
		return err == nil
	})
	var violation error
	if string(content) != "record" {
		require.Empty(t, content)
		violation = fmt.Errorf("1 s after SIGTERM, the log has %q instead of its buffered record", content)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
