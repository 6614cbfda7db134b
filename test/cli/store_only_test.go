package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

func TestUpRestartsOnlyMissingReplicas(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 5})
	before := cluster.GetState()
	ctx, client := connectToStore(t, nil, before.Endpoints...)
	_, err := client.Put(ctx, "key", "value")
	require.NoError(t, err)

	cluster.GetReplica(1).Kill()
	cluster.GetReplica(2).Pause()
	cluster.Up()
	after := cluster.GetState()
	require.Equal(t, before.Endpoints, after.Endpoints)
	for index, replica := range after.Replicas {
		require.True(t, replica.IsAlive())
		require.Equal(t, index == 1, replica.PID != before.Replicas[index].PID, "replica %d", index)
	}

	cluster.Down()
	require.False(t, after.IsRunning())
	cluster.Up()
	response, err := client.Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Kvs[0].Value))
}

func TestReusedPIDIsNeitherSignaledNorTakenForAReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 1})
	// The start time in /proc has a resolution of 10 ms, and the replica is older than that.
	unrelated := exec.Command("sleep", "600")
	require.NoError(t, unrelated.Start())
	defer func() { _ = unrelated.Process.Kill() }()
	recordUnrelatedPID := func() {
		cluster.GetReplica(0).Kill()
		state := cluster.GetState()
		state.Replicas[0].PID = unrelated.Process.Pid
		content, err := json.Marshal(state)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, "cluster.json"), content, 0o600))
	}

	recordUnrelatedPID()
	cluster.Up()
	require.NotEqual(t, unrelated.Process.Pid, cluster.GetReplica(0).PID)
	recordUnrelatedPID()
	cluster.Down()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", unrelated.Process.Pid))
	require.NoError(t, err)
	require.Contains(t, string(status), "State:\tS")
}

func TestUpRecoversAReplicaThatLostItsData(t *testing.T) {
	t.Parallel()
	for _, store := range []string{"etcd", "builtin"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{StoreOnly: true, Store: store})
			state := cluster.GetState()
			ctx, client := connectToStore(t, nil, state.Endpoints...)
			_, err := client.Put(ctx, "key", "value")
			require.NoError(t, err)
			cluster.Down()
			require.NoError(t, os.RemoveAll(state.Replicas[0].DataDirectory))

			cluster.Up()
			// The quorum now needs the recovered replica.
			cluster.GetReplica(1).Kill()
			_, client = connectToStore(t, nil, state.Endpoints[0])
			harness.WaitUntil(t, "a read through the recovered replica", func() bool {
				response, err := client.Get(ctx, "key")
				return err == nil && len(response.Kvs) == 1 && string(response.Kvs[0].Value) == "value"
			})
		})
	}
}
