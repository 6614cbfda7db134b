package cli

import (
	"testing"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/harness"
)

func TestCommandsAcceptEndpointsWithAScheme(t *testing.T) {
	t.Parallel()
	state := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: localcluster.StoreBuiltin}).GetState()
	for _, command := range [][]string{
		{"status"}, {"store", "backup", t.TempDir() + "/backup"}, {"store", "member", "list"}, {"snapshot", "create", "first"},
	} {
		harness.Run(t, append(command, "--endpoints=https://"+state.Endpoints[0])...).RequireFailure(t, "needs TLS")
		harness.Run(t, append(command, "--endpoints=http://"+state.Endpoints[0])...).RequireSuccess(t)
	}
}
