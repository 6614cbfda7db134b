package promises

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

const (
	preallocatedBytes = 16 * testfs.MiB
	// writtenBlockOffset is the offset in each chunk at which createPartlyWrittenPreallocation writes.
	writtenBlockOffset = 56 * testfs.KiB
)

func createPartlyWrittenPreallocation(t *testing.T) (*harness.Cluster, *os.File) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 128 * testfs.MiB})
	file := testfs.OpenFile(t, cluster.GetMount(0, "preallocated"), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, preallocatedBytes))
	for offset := int64(writtenBlockOffset); offset < preallocatedBytes; offset += meta.ChunkSize {
		testfs.WriteAt(t, file, offset, "x")
	}
	require.NoError(t, file.Sync())
	return cluster, file
}

func fillUnreservedSpace(t *testing.T, cluster *harness.Cluster) {
	writeUntilENOSPC(t, testfs.OpenFile(t, cluster.GetMount(0, "filler"), unix.O_WRONLY|unix.O_CREAT))
}

// writeUntilENOSPC requires that a limit refuses a write, and that the earlier ones are saved.
func writeUntilENOSPC(t *testing.T, filler *os.File) {
	var err error
	for data := make([]byte, meta.ChunkSize); err == nil; {
		_, err = filler.Write(data)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	require.NoError(t, filler.Sync())
}

func TestMappedStoresUseAPreallocationOnAFullVolume(t *testing.T) {
	t.Parallel()
	cluster, file := createPartlyWrittenPreallocation(t)
	fillUnreservedSpace(t, cluster)
	mapping, expected := testfs.MapFile(t, file, preallocatedBytes, unix.MAP_SHARED), make([]byte, preallocatedBytes)
	for offset := 0; offset < preallocatedBytes; offset += meta.ChunkSize {
		require.NoError(t, testfs.CopyInKernel(mapping[offset:], []byte("y")))
		expected[offset], expected[offset+writtenBlockOffset] = 'y', 'x'
	}
	require.NoError(t, file.Sync())
	testfs.RequireContent(t, file.Name(), expected)
}

func TestFirstWritesUseAPreallocationAfterASnapshot(t *testing.T) {
	t.Parallel()
	cluster, file := createPartlyWrittenPreallocation(t)
	cluster.Run("snapshot", "create", "partial").RequireSuccess(t)
	fillUnreservedSpace(t, cluster)
	var err error
	for offset := int64(0); offset < preallocatedBytes && err == nil; offset += meta.ChunkSize {
		_, err = file.WriteAt([]byte("y"), offset)
	}
	if err = errors.Join(err, file.Sync()); err != nil {
		require.ErrorIs(t, err, unix.ENOSPC)
	}
	knownbug.ExpectFailure(t, err)
}

func TestFallocateAcceptsManyDistantRanges(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	file := testfs.OpenFile(t, cluster.GetMount(0, "image"), unix.O_RDWR|unix.O_CREAT)
	zeroBlock := func(index int64) error {
		return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE, index*8*testfs.MiB, 4*testfs.KiB)
	}
	for index := range int64(meta.MaxPreallocatedRanges) {
		require.NoError(t, zeroBlock(index))
	}
	err := zeroBlock(meta.MaxPreallocatedRanges)
	if err != nil {
		require.ErrorIs(t, err, unix.EOPNOTSUPP)
	}
	knownbug.ExpectFailure(t, err)
}
