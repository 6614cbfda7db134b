package admin

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
)

func TestRecoverySupersedesTheOriginalStore(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"recover", "snapshot restore saved"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster, backup := startSmallCluster(t, localcluster.StoreBuiltin), t.TempDir()+"/backup"
			cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
			cluster.Run("store", "backup", backup).RequireSuccess(t)
			cluster.Down()
			dataDirectory, original := cluster.GetState().Replicas[0].DataDirectory, filepath.Join(t.TempDir(), "original")
			require.NoError(t, os.CopyFS(original, os.DirFS(dataDirectory)))
			stopReplicas := restoreReplicas(t, cluster.GetState(), backup)
			cluster.Run(strings.Fields(command)...).RequireSuccess(t)
			stopReplicas()

			require.NoError(t, os.RemoveAll(dataDirectory))
			require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(original)))
			cluster.Run("up", "--detach").RequireFailure(t, "leasefs recover")
			for _, refused := range []string{
				"snapshot create outdated", "snapshot delete saved", "snapshot prune saved --keep 0", "snapshot list",
				"quota set --user 1 --inodes 1", "quota list", "lost-writes", "fence node0",
			} {
				cluster.Run(strings.Fields(refused)...).RequireFailure(t, "recovery ID")
			}
			var violation error
			if harness.Run(t, "snapshot", "create", "outdated", "--endpoints", cluster.GetState().Endpoints[0]).ExitCode == 0 {
				violation = errors.New("a command without the disk has changed the old replicas")
			}
			knownbug.ExpectViolation(t, "W200", "without the disk", violation)
		})
	}
}
