package promises

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestTruncationDiscardsDirtyPagesOnAFullVolume(t *testing.T) {
	t.Parallel()
	const mappedBytes, freeBytes = 8 * testfs.MiB, 2 * testfs.MiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 128 * testfs.MiB})
	testfs.WriteFile(t, cluster.GetMount(1, "f"), make([]byte, mappedBytes)) // Holes would have a reservation.
	harness.WaitUntil(t, "df counts the file", func() bool { return testfs.GetFreeBytes(t, cluster.GetMount(0)) <= 120*testfs.MiB })
	file := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_RDWR)
	mapping := testfs.MapFile(t, file, mappedBytes, unix.MAP_SHARED)
	require.NoError(t, testfs.CopyInKernel(make([]byte, mappedBytes), mapping))
	testfs.WriteFile(t, cluster.GetMount(1, "filler"), make([]byte, testfs.GetFreeBytes(t, cluster.GetMount(0))-freeBytes))
	content := testfs.GenerateBytes(1, mappedBytes)
	require.NoError(t, testfs.CopyInKernel(mapping, content))
	require.NoError(t, file.Truncate(testfs.KiB))
	require.NoError(t, file.Sync())
	testfs.RequireContent(t, cluster.GetMount(1, "f"), content[:testfs.KiB])
}
