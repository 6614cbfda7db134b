package admin

import (
	"encoding/binary"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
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

func TestReusedBlockOfAnOlderReleaseIsDetectedForPagesThatEndInTheirCRC(t *testing.T) {
	t.Parallel()
	cluster, page := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), buildSelfCheckedPage(1)
	writeFile(t, cluster.GetMount(0, "database"), page)
	number := testfs.GetStat(t, cluster.GetMount(0, "database")).Ino
	extent := runJSON[admin.FileInfo](t, cluster, "info", "/database").Extents[0]
	cluster.GetNode(0).Terminate()

	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints, Volume: localcluster.VolumeName})
	require.NoError(t, err)
	defer client.Close()
	storeOldChecksum(t, cluster, number, page)
	cluster.Run("scrub").RequireSuccess(t)

	// A recovery that has lost no commit keeps the file readable.
	cluster.Run("snapshot", "create", "old").RequireSuccess(t)
	cluster.Run("recover", "--checksums").RequireSuccess(t)

	// The disk's generation is ahead of that of a backup, and later files have reused its blocks.
	var operation kv.Operation
	operation.Put(meta.ClassGeneration.Key(), meta.EncodeNumber(1))
	_, err = client.Apply(t.Context(), &operation)
	require.NoError(t, err)
	testfs.Overwrite(t, cluster.GetState().Disk, int64(extent.DiskOffset), buildSelfCheckedPage(2))
	requireUnreadable := func(flags ...string) {
		mount := harness.CreateDirectory(t)
		node := harness.StartProcess(t, nil, append([]string{"mount", mount, "--dir", cluster.Directory}, flags...)...)
		harness.WaitUntil(t, "the mount serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
		_, err := os.ReadFile(mount + "/database")
		require.ErrorIs(t, err, syscall.EIO)
		node.Terminate()
	}
	requireUnreadable("--snapshot=old")
	cluster.Run("recover", "--checksums").RequireFailure(t, "2 violations", "recover --accept-data-loss")
	cluster.Run("scrub").RequireFailure(t, "/database")
	requireUnreadable()
	requireUnreadable("--snapshot=old")

	cluster.Run("recover", "--checksums", "--accept-data-loss").RequireSuccess(t)
	cluster.Up()
	testfs.RequireContent(t, cluster.GetMount(0, "database"), buildSelfCheckedPage(2))
}
