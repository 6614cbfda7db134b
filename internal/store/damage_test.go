package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (replica *testReplica) listFiles(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(replica.directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func TestReplicaRefusesLogThatDoesNotContinueItsState(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"first log segment", "state"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 1, "LEASEFS_CHECKPOINT_INTERVAL=1h")
			replica := cluster.replicas[0]
			for index := range 10 { // A segment has 8 MiB.
				replica.putKey(t, fmt.Sprint("key", index), strings.Repeat("v", 1<<20))
			}
			if replica.process.Kill(); damage == "state" {
				require.NoError(t, os.RemoveAll(replica.listFiles(t, "state-*")[0]))
			} else {
				require.NoError(t, os.Truncate(replica.listFiles(t, "log/*.log")[0], 0))
			}
			for range 2 { // The first attempt must not discard the evidence.
				cluster.startReplica(replica)
				replica.process.WaitForExit()
				require.Contains(t, replica.process.ReadLog(), "the log or the state is corrupt")
			}
		})
	}
}
