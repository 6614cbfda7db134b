package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

// The source cannot tell a complete migration from one that was interrupted before its last commit, whose repetition needs the replicas.
func TestUpKeepsTheReplicasOfARetiredStore(t *testing.T) {
	t.Parallel()
	source := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 256 << 20})
	target := harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 1})
	source.GetNode(0).Terminate()
	source.Run("migrate", "--to-endpoints", strings.Join(target.GetState().Endpoints, ",")).RequireSuccess(t)
	source.Down()
	source.Run("up", "--detach").RequireFailure(t, "retired", "the replicas keep running")
	require.True(t, source.GetState().Replicas[0].IsAlive())
}
