package admin

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// storeOldChecksum gives the only chunk of the inode number, which has content, the checksum that 0.4.0 stores.
func storeOldChecksum(t *testing.T, cluster *harness.Cluster, number uint64, content []byte) {
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints, Volume: localcluster.VolumeName})
	require.NoError(t, err)
	defer client.Close()
	pair, err := client.ReadKey(t.Context(), meta.ClassInode.Key(number))
	require.NoError(t, err)
	record, err := meta.DecodeInode(pair)
	require.NoError(t, err)
	record.FirstExtentBlock[0].Checksum = disk.Checksum(content)
	var operation kv.Operation
	meta.PutInode(&operation, record)
	_, err = client.Apply(t.Context(), &operation)
	require.NoError(t, err)
}

func TestOldDataNeedsAcceptanceUnlessTheDiskProvesTheBackupComplete(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasMember, hasLaterJoin bool }{
		"complete": {}, "member in the backup": {hasMember: true}, "join after the backup": {hasLaterJoin: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: localcluster.StoreBuiltin})
			content, backup := testfs.GenerateBytes(1, disk.BlockSize), filepath.Join(t.TempDir(), "backup")
			writeFile(t, cluster.GetMount(0, "old"), content)
			number := testfs.GetStat(t, cluster.GetMount(0, "old")).Ino
			cluster.GetNode(0).Terminate()
			storeOldChecksum(t, cluster, number, content)
			if test.hasMember {
				cluster.Up()
				cluster.GetNode(0).Kill()
			}
			cluster.Run("store", "backup", backup).RequireSuccess(t)
			if test.hasLaterJoin {
				cluster.Up()
			}
			cluster.Down()

			stopReplicas := restoreReplicas(t, cluster.GetState(), backup)
			if test.hasMember || test.hasLaterJoin {
				for range 2 { // A second recovery is no acceptance.
					result := cluster.Run("recover", "--checksums")
					result.RequireFailure(t, "/old", "0.4 or earlier", "leasefs recover --accept-data-loss --checksums")
				}
				cluster.Run("recover", "--accept-data-loss", "--checksums").RequireSuccess(t)
			} else {
				cluster.Run("recover", "--checksums").RequireSuccess(t)
			}
			stopReplicas()
			cluster.Up()
			testfs.RequireContent(t, cluster.GetMount(0, "old"), content)
		})
	}
}
