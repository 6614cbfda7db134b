package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/harness"
)

// etcd records no restore, so only the disk shows that its data directory is an old copy.
func TestOldCopyOfEtcdIsRefusedUntilRecover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: localcluster.StoreEtcd})
	dataDirectory, copyDirectory := cluster.GetState().Replicas[0].DataDirectory, t.TempDir()
	writeFile(t, cluster.GetMount(0, "kept"), []byte("kept"))
	cluster.Down()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	cluster.Up()
	cluster.Down()
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))

	cluster.Run("up", "--detach").RequireFailure(t, "restored from a backup", "leasefs recover")
	cluster.Run("recover").RequireSuccess(t)
	cluster.Up()
	requireContent(t, cluster.GetMount(0, "kept"), []byte("kept"))
}
