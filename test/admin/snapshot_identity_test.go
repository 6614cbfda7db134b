package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
	"github.com/leasefs/leasefs/test/harness"
)

func listSnapshotNames(t *testing.T, cluster *harness.Cluster) (names []string) {
	for _, record := range runJSON[[]meta.Snapshot](t, cluster, "snapshot", "list") {
		names = append(names, record.Name)
	}
	return names
}

func TestPruneKeepsTheNewestSnapshotAfterAClockJump(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	client := connectToCluster(t, cluster)
	cluster.Run("snapshot", "create", "first").RequireSuccess(t)
	records, err := snapshot.List(t.Context(), client)
	require.NoError(t, err)
	records[0].CreatedAt = records[0].CreatedAt.Add(time.Hour)
	putKey(t, client, meta.ClassSnapshot.Key(records[0].ID), records[0].Encode())
	cluster.Run("snapshot", "create", "second").RequireSuccess(t)
	cluster.Run("snapshot", "prune", "", "--keep", "1").RequireSuccess(t)
	require.Equal(t, []string{"second"}, listSnapshotNames(t, cluster))
}

func TestPruneKeepsASnapshotThatWasRecreatedAfterItsListing(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	for _, name := range []string{"first", "second", "third"} {
		cluster.Run("snapshot", "create", name).RequireSuccess(t)
	}
	prune, release := startUntilPut(t, cluster, meta.ClassSnapshot, "snapshot", "prune", "", "--keep", "1")
	cluster.Run("snapshot", "delete", "second").RequireSuccess(t)
	cluster.Run("snapshot", "create", "second").RequireSuccess(t)
	release()
	prune.WaitForExit()
	require.Equal(t, []string{"third", "second"}, listSnapshotNames(t, cluster))
}

func TestInspectionRefusesAPathInASnapshotMount(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	mount := mountSnapshot(t, "saved", "--dir", cluster.Directory)
	for _, command := range []string{"info", "locks"} {
		cluster.Run(command, mount+"/held").RequireFailure(t, "is in the snapshot")
		cluster.Run(command, cluster.GetMount(0, "held")).RequireSuccess(t)
	}
}
