package admin

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

func TestSnapshotCountsPreallocatedBlocks(t *testing.T) {
	t.Parallel()
	const preallocatedBytes = 1 << 20
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	file := openFile(t, cluster.GetMount(0, "file"), os.O_WRONLY|os.O_CREATE)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, preallocatedBytes))
	require.NoError(t, file.Sync())
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(mountSnapshot(t, "saved", "--dir", cluster.Directory)+"/file", &stat))
	require.EqualValues(t, preallocatedBytes/512, stat.Blocks)
}
