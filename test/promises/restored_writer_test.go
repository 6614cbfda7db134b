package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestRestoreMarksAFileWhoseWriterWasIdle(t *testing.T) {
	t.Parallel()
	const idleLockTimeout = 11 * time.Second
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writer := startBufferedWriter(t, cluster.GetMount(0, "partial"))
	writer.Require(fsyncCall)
	testfs.WriteFile(t, cluster.GetMount(0, "closed"), "complete")
	time.Sleep(idleLockTimeout)
	cluster.Run("snapshot", "create", "idle").RequireSuccess(t)
	writer.Require(closeCall)
	cluster.GetNode(0).Terminate()
	cluster.Run("snapshot", "restore", "idle").RequireSuccess(t)
	cluster.Up()
	require.Equal(t, map[string]string{"/partial": "writer-died"}, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(0, "partial"), cluster.GetMount(0, "published")))
}
