package promises

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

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
	// overcommittingBytes is a size for which restorePreallocation overcommits the volume.
	overcommittingBytes = 272 * testfs.MiB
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
	for offset := int64(0); offset < preallocatedBytes; offset += meta.ChunkSize {
		testfs.WriteAt(t, file, offset, "y")
	}
	require.NoError(t, file.Sync())
}

func TestFirstWritesUseAPreallocationAfterASnapshotOfAFullVolume(t *testing.T) {
	t.Parallel()
	cluster, file := createPartlyWrittenPreallocation(t)
	fillUnreservedSpace(t, cluster)
	cluster.Run("snapshot", "create", "partial").RequireSuccess(t)
	knownbug.ExpectIntermittentFailure(t, writeStartOfEachChunk(t, file))
}

func TestFirstWritesUseAPreallocationAfterASnapshotOfChunkEnds(t *testing.T) {
	t.Parallel()
	cluster, file := createPartlyWrittenPreallocation(t)
	for end := int64(meta.ChunkSize); end < preallocatedBytes; end += meta.ChunkSize {
		testfs.WriteAt(t, file, end-1, "x")
	}
	require.NoError(t, file.Sync())
	cluster.Run("snapshot", "create", "ends").RequireSuccess(t)
	fillUnreservedSpace(t, cluster)
	knownbug.ExpectIntermittentFailure(t, writeStartOfEachChunk(t, file))
}

func TestFirstWritesUseAPreallocationThatFollowsASnapshot(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 128 * testfs.MiB})
	file := testfs.OpenFile(t, cluster.GetMount(0, "preallocated"), unix.O_RDWR|unix.O_CREAT)
	for offset := int64(writtenBlockOffset); offset < preallocatedBytes; offset += meta.ChunkSize {
		testfs.WriteAt(t, file, offset, "x")
	}
	require.NoError(t, file.Sync())
	cluster.Run("snapshot", "create", "unreserved").RequireSuccess(t)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, preallocatedBytes))
	fillUnreservedSpace(t, cluster)
	knownbug.ExpectIntermittentFailure(t, writeStartOfEachChunk(t, file))
}

// writeStartOfEachChunk returns the first ENOSPC, and requires that the earlier writes are saved.
func writeStartOfEachChunk(t *testing.T, file *os.File) (err error) {
	for offset := int64(0); offset < preallocatedBytes && err == nil; offset += meta.ChunkSize {
		_, err = file.WriteAt([]byte("y"), offset)
	}
	require.NoError(t, file.Sync())
	require.Contains(t, []error{nil, unix.ENOSPC}, errors.Unwrap(err))
	return err
}

func TestFallocateAcceptsManyDistantRanges(t *testing.T) {
	t.Parallel()
	const rangeCount, distance, length = meta.MaxPreallocatedRanges + 50, 8 * testfs.MiB, 4 * testfs.KiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 64 * testfs.MiB})
	file := testfs.OpenFile(t, cluster.GetMount(0, "image"), unix.O_RDWR|unix.O_CREAT)
	for index := range int64(rangeCount) {
		require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_ZERO_RANGE, index*distance, length), "range %d", index)
	}
	require.NoError(t, file.Close())
	cluster.Run("snapshot", "create", "reserved").RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	cluster.Run("snapshot", "restore", "reserved").RequireSuccess(t)
	cluster.Up()

	file = testfs.OpenFile(t, file.Name(), unix.O_RDWR)
	require.EqualValues(t, rangeCount*length, testfs.GetDescriptorStat(t, file).Blocks*512)
	for index := range int64(rangeCount) {
		testfs.WriteAt(t, file, index*distance, "x")
	}
	require.NoError(t, file.Sync())
	require.EqualValues(t, rangeCount*length, testfs.GetDescriptorStat(t, file).Blocks*512)
	cluster.Fsck()
}

func TestDescriptorIsReadableAfterARefusedHolePunch(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 64 * testfs.MiB})
	testfs.WriteFile(t, cluster.GetMount(0, "punched"), testfs.GenerateBytes(1, testfs.MiB))
	cluster.Run("snapshot", "create", "held").RequireSuccess(t)
	fillVolumeSynchronously(t, cluster)
	file := testfs.OpenFile(t, cluster.GetMount(0, "punched"), unix.O_RDWR)
	err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 100, testfs.MiB/2)
	require.Contains(t, []error{nil, unix.ENOSPC}, err)
	_, err = file.ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

func TestFirstWritesUseAPreallocationAfterWritesToChunkEnds(t *testing.T) {
	t.Parallel()
	cluster, file := createPartlyWrittenPreallocation(t)
	for end := int64(meta.ChunkSize); end <= preallocatedBytes; end += meta.ChunkSize {
		testfs.WriteAt(t, file, end-1, "x")
	}
	require.NoError(t, file.Sync())
	fillVolumeSynchronously(t, cluster)
	_, err := file.WriteAt([]byte("y"), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		require.ErrorIs(t, err, unix.ENOSPC)
	}
	knownbug.ExpectIntermittentFailure(t, err)
}

// fillVolumeSynchronously leaves less than a chunk for the caller.
func fillVolumeSynchronously(t *testing.T, cluster *harness.Cluster) {
	for _, length := range []int{testfs.MiB, meta.ChunkSize / 2} {
		filler := testfs.OpenFile(t, cluster.GetMount(0, fmt.Sprint("filler", length)), unix.O_WRONLY|unix.O_CREAT|unix.O_SYNC)
		var err error
		for data := make([]byte, length); err == nil; {
			_, err = filler.Write(data)
		}
		require.ErrorIs(t, err, unix.ENOSPC)
	}
}

// restorePreallocation restores a preallocation of size bytes on a volume of 512 MiB, in which a later snapshot holds size bytes.
func restorePreallocation(t *testing.T, size int64) (*harness.Cluster, *os.File) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 512 * testfs.MiB})
	file := testfs.OpenFile(t, cluster.GetMount(0, "preallocated"), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, size))
	cluster.Run("snapshot", "create", "unwritten").RequireSuccess(t)
	data := testfs.GenerateBytes(1, testfs.MiB)
	for offset := int64(0); offset < size; offset += testfs.MiB {
		testfs.WriteAt(t, file, offset, data)
	}
	require.NoError(t, file.Close())
	cluster.Run("snapshot", "create", "written").RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	cluster.Run("snapshot", "restore", "unwritten").RequireSuccess(t)
	cluster.Up()
	return cluster, testfs.OpenFile(t, file.Name(), unix.O_RDWR)
}

func TestAcceptedWritesAreKeptAfterARestoreOvercommitsTheVolume(t *testing.T) {
	t.Parallel()
	const size = overcommittingBytes
	for _, method := range []string{"write", "mapping"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			cluster, file := restorePreallocation(t, size)
			data := testfs.GenerateBytes(1, testfs.MiB)
			writeData := func(offset int64) error {
				_, err := file.WriteAt(data, offset)
				return err
			}
			storeData, expected := writeData, unix.ENOSPC
			if method == "mapping" {
				mapping := testfs.MapFile(t, file, size, unix.MAP_SHARED)
				storeData, expected = func(offset int64) error { return testfs.CopyInKernel(mapping[offset:], data) }, unix.EFAULT
			}
			var end int64
			var refusal error
			for ; end < size; end += testfs.MiB {
				if refusal = storeData(end); refusal != nil {
					require.ErrorIs(t, refusal, expected)
					break
				}
			}
			knownbug.ExpectFailure(t, refusal)
			require.NoError(t, file.Sync())
			require.InDelta(t, 220, end/testfs.MiB, 20)
			actual := make([]byte, len(data))
			for offset := int64(0); offset < end; offset += testfs.MiB {
				_, err := file.ReadAt(actual, offset)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, actual), "offset %d", offset)
			}

			cluster.Run("snapshot", "delete", "written").RequireSuccess(t)
			for offset := end; offset < size; offset += testfs.MiB {
				require.Eventually(t, func() bool { return writeData(offset) == nil }, time.Minute, 10*time.Millisecond, "offset %d", offset)
			}
			require.NoError(t, file.Sync())
			cluster.Fsck()
		})
	}
}

func TestStoresToLoadedPagesAreKeptOnAnOvercommittedVolume(t *testing.T) {
	t.Parallel()
	_, file := restorePreallocation(t, overcommittingBytes)
	mapping, data := testfs.MapFile(t, file, overcommittingBytes, unix.MAP_SHARED), make([]byte, testfs.MiB)
	for pages := range slices.Chunk(mapping, len(data)) {
		require.NoError(t, testfs.CopyInKernel(data, pages))
	}
	data = testfs.GenerateBytes(2, testfs.MiB)
	for pages := range slices.Chunk(mapping, len(data)) {
		if err := testfs.CopyInKernel(pages, data); err != nil {
			require.ErrorIs(t, err, unix.EFAULT)
			break
		}
	}
	err := errors.Join(file.Sync(), file.Close())
	if err != nil {
		require.ErrorIs(t, err, unix.ENOSPC)
	}
	knownbug.ExpectIntermittentFailure(t, err)
}

func TestMappedStoreUsesAPreallocationOverQuotaOnAnOvercommittedVolume(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster, file := restorePreallocation(t, overcommittingBytes)
	require.NoError(t, file.Chown(1000, 1000))
	cluster.Run("quota", "set", "--user", "1000", "--bytes", "100MiB").RequireSuccess(t)
	time.Sleep(3 * time.Second) // Covers the merge of the chown and the node's poll of the limits.
	mapping := testfs.MapFile(t, file, testfs.MiB, unix.MAP_SHARED)
	require.NoError(t, testfs.CopyInKernel(mapping, []byte("x")))
	require.NoError(t, file.Sync())
}

// checkRewriteLatency returns an error if most synced writes to partly stored chunks wait for a merge, which runs once per second.
func checkRewriteLatency(t *testing.T, file *os.File) error {
	const writeCount, maxMedian = 16, 700 * time.Millisecond
	time.Sleep(3 * time.Second) // Covers the count after the restore and the node's poll of its result.
	var durations []time.Duration
	for index := range int64(writeCount) {
		start := time.Now()
		testfs.WriteAt(t, file, index*4*testfs.KiB, testfs.GenerateBytes(2, 4*testfs.KiB))
		require.NoError(t, file.Sync())
		durations = append(durations, time.Since(start))
	}
	if slices.Sort(durations); durations[writeCount/2] > maxMedian {
		return fmt.Errorf("the median of the write durations %v exceeds %v", durations, maxMedian)
	}
	return nil
}

func TestRewritesUseTheFreeBlocksOfAnOvercommittedVolume(t *testing.T) {
	t.Parallel()
	_, file := restorePreallocation(t, overcommittingBytes)
	require.NoError(t, checkRewriteLatency(t, file))
}
