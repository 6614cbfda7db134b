package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func startClusterAndKillWriter(t *testing.T, nodeCount int) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{Nodes: nodeCount, Replicas: 1})
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "partial"), os.O_CREATE|os.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("buffered")})
	cluster.GetNode(0).Kill()
	return cluster
}

func TestLostWritesWaitsForTheFenceOfADeadNode(t *testing.T) {
	t.Parallel()
	require.Contains(t, startClusterAndKillWriter(t, 2).Run("lost-writes").RequireSuccess(t), `"/partial"`)
}

func TestLostWritesFailsIfNoNodeFencesADeadNode(t *testing.T) {
	t.Parallel()
	startClusterAndKillWriter(t, 1).Run("lost-writes").RequireFailure(t, "may be incomplete", "leasefs fence")
}
