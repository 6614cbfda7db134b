package admin

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKilledCallerOfASnapshotMountExitsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.Run("snapshot", "create", "daily").RequireSuccess(t)
	mount := mountSnapshot(t, "daily", "--dir", cluster.Directory)
	replica := cluster.GetReplica(0)
	replica.Pause()
	defer replica.Resume()
	reader := exec.Command("dd", "if="+mount+"/held", "of=/dev/null", "bs=1M", "iflag=direct")
	require.NoError(t, reader.Start())
	time.Sleep(2 * time.Second) // A reader that has not blocked by then only weakens this run.
	require.NoError(t, reader.Process.Kill())
	killedAt := time.Now()
	require.ErrorContains(t, reader.Wait(), "killed")
	require.Less(t, time.Since(killedAt), 15*time.Second)
}
