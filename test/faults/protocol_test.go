package faults

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
)

// A node falls back to gRPC silently, after which the other tests would no longer cover the frame protocol.
func TestProxyCarriesTheProtocolOfTheStore(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	n := c.nodes[0]
	require.NoError(t, os.Mkdir(n.getPath("directory"), 0o755))
	used, unused := n.proxy.FrameCallCount.Load(), n.proxy.GRPCCallCount.Load()
	if c.store == localcluster.StoreEtcd {
		used, unused = unused, used
	}
	require.Positive(t, used)
	require.Zero(t, unused)
}
