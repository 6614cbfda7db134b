package admin

import (
	"encoding/binary"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// buildSelfCheckedPage returns a block that ends in the CRC32C of its other bytes. All such blocks have one CRC32C.
func buildSelfCheckedPage(seed int) []byte {
	page := testfs.GenerateBytes(seed, disk.BlockSize-4)
	return binary.LittleEndian.AppendUint32(page, disk.Checksum(page))
}

func TestReusedBlockIsDetectedForPagesThatEndInTheirCRC(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	writeFile(t, cluster.GetMount(0, "database"), buildSelfCheckedPage(1))
	extent := runJSON[admin.FileInfo](t, cluster, "info", "/database").Extents[0]
	testfs.Overwrite(t, cluster.GetState().Disk, int64(extent.DiskOffset), buildSelfCheckedPage(2))
	_, err := os.ReadFile(cluster.GetMount(1, "database"))
	require.ErrorIs(t, err, syscall.EIO)
	cluster.Run("scrub").RequireFailure(t, "/database")
}
