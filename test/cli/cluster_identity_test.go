package cli

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestCopiedClusterDoesNotUseTheOriginalStore(t *testing.T) {
	t.Parallel()
	original, copied := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 64 << 20}), harness.NewCluster(t)
	writeFile(t, original.GetMount(0, "file"), "original")
	original.Down()
	harness.RunProgram(t, nil, "cp", "-a", original.Directory+"/.", copied.Directory).RequireSuccess(t)
	original.Up()
	original.GetNode(0).Terminate()
	copied.Run("up", "--detach").RequireFailure(t, "stop that cluster first")
	copied.Run("snapshot", "create", "misplaced").RequireFailure(t, "stop that cluster first")

	// The original's node would connect to the copy's replica.
	original.Up()
	original.GetReplica(0).Kill()
	copied.Run("up", "--detach").RequireFailure(t, "stop that cluster first")
	original.Up()
	require.Equal(t, "original", readFile(t, original.GetMount(0, "file")))
}

func TestUpRefusesBoundReplicaPort(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	cluster.Down()
	listener, err := net.Listen("tcp", cluster.GetState().Endpoints[0])
	require.NoError(t, err)
	defer listener.Close()
	cluster.Run("up", "--detach").RequireFailure(t, "replica0 cannot listen on "+listener.Addr().String())
}

func TestLocalStoreRefusesOtherUsers(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	binary := filepath.Join(harness.CreateDirectory(t), "leasefs")
	harness.RunProgram(t, nil, "install", harness.GetBinary(t), binary).RequireSuccess(t)
	for _, store := range []string{"builtin", "etcd"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: store})
			state := cluster.GetState()
			runAsNobody := func(arguments ...string) harness.Result {
				return harness.RunProgram(t, nil, "setpriv", append([]string{"--reuid=65534", "--regid=65534", "--clear-groups"}, arguments...)...)
			}
			arguments := []string{"quota", "set", "--user", "65534", "--bytes", "1MiB", "--endpoints", state.Endpoints[0]}
			require.NotZero(t, runAsNobody(append([]string{"timeout", "5", binary}, arguments...)...).ExitCode)
			require.NotContains(t, cluster.Run("quota", "list").RequireSuccess(t), "65534")
			harness.Run(t, arguments...).RequireSuccess(t)

			peerAddress := state.Replicas[0].PeerAddress
			runAsNobody("bash", "-c", `exec 3<>"/dev/tcp/$0" && timeout 30 cat <&3`, strings.Replace(peerAddress, ":", "/", 1)).RequireSuccess(t)
			log, err := os.ReadFile(state.Replicas[0].Log)
			require.NoError(t, err)
			require.Contains(t, string(log), "uid=65534 address="+peerAddress)
		})
	}
}
