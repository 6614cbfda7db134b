package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
)

func TestInterruptedRestoreCanBeRepeatedAfterDown(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store string) {
		cluster := startSmallCluster(t, store)
		cluster.Run("snapshot", "create", "kept").RequireSuccess(t)
		require.NoError(t, os.Remove(cluster.GetMount(0, "held")))
		cluster.GetNode(0).Terminate()
		startCommandUntilPoint(t, hook.AfterRestoreDeletion, "snapshot", "restore", "kept", "--dir", cluster.Directory).Kill()
		cluster.Down()

		cluster.Run("up", "--detach").RequireFailure(t, "leasefs snapshot restore kept")
		cluster.Run("snapshot", "restore", "kept").RequireSuccess(t)
		cluster.Up()
		requireContent(t, cluster.GetMount(0, "held"), heldContent)
	})
}
