package admin

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
)

func TestGrowRefusesASizeBeyondTheBlockNumbers(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.Run("grow", "--new-size", "5EiB").RequireFailure(t, "cannot grow")
	info, err := os.Stat(cluster.GetState().Disk)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(2*smallVolumeBytes))
	cluster.Fsck()
}

func TestRecoverKeepsIncarnationIDsAvailable(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, "")
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	client := connectToCluster(t, cluster)
	setLastID := func(id uint64) { putKey(t, client, meta.ClassIncarnation.Key(), meta.EncodeNumber(id)) }
	setLastID(meta.MaxIncarnation - 10_000)
	for _, command := range []string{"recover", "snapshot restore saved"} {
		cluster.Run(strings.Fields(command)...).RequireSuccess(t)
	}
	cluster.Up()
	cluster.GetNode(0).Terminate()
	setLastID(meta.MaxIncarnation - 10)
	cluster.Run("recover").RequireFailure(t, "incarnation ids")
	cluster.Up()
	requireContent(t, cluster.GetMount(0, "held"), heldContent)
}
