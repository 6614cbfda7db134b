package promises

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// RocksDB never syncs its info log, and fails to open unless it can rename the old one.
func TestDatabaseRotatesItsInfoLogAfterAStop(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.OpenInProcess(t, cluster.GetMount(0, "LOG"), unix.O_CREAT|unix.O_WRONLY|unix.O_TRUNC).Require(newWriteCall([]byte("started\n")))
	cluster.GetNode(0).Terminate()
	err := os.Rename(cluster.GetMount(1, "LOG"), cluster.GetMount(1, "LOG.old"))
	if err != nil {
		require.ErrorIs(t, err, unix.EIO)
	}
	knownbug.ExpectViolation(t, "E100", "input/output error", err)
}
