package promises

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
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
	knownbug.ExpectViolation(t, "E14", "no space left on device", writeStartOfEachChunk(t, file))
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
	knownbug.ExpectViolation(t, "E14", "no space left on device", writeStartOfEachChunk(t, file))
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
	knownbug.ExpectViolation(t, "E14", "no space left on device", writeStartOfEachChunk(t, file))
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
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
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
			knownbug.ExpectViolation(t, "E16", "no space left on device|bad address", refusal)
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
	loaded, data := loadUntilFault(t, testfs.MapFile(t, file, overcommittingBytes, unix.MAP_SHARED)), testfs.GenerateBytes(2, testfs.MiB)
	require.Less(t, len(loaded), overcommittingBytes)
	for pages := range slices.Chunk(loaded, len(data)) {
		require.NoError(t, testfs.CopyInKernel(pages, data))
	}
	require.NoError(t, file.Sync())
	actual := make([]byte, len(data))
	_, err := file.ReadAt(actual, int64(len(loaded)-len(data)))
	require.NoError(t, errors.Join(err, file.Close()))
	testfs.RequireBytes(t, data, actual, "last loaded MiB")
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

// openFileOnEachNode opens a separate file on each of nodeCount nodes, and creates it if it is missing.
func openFileOnEachNode(t *testing.T, cluster *harness.Cluster, nodeCount int) (files []*os.File) {
	for index := range nodeCount {
		files = append(files, testfs.OpenFile(t, cluster.GetMount(index, fmt.Sprint("preallocated", index)), unix.O_RDWR|unix.O_CREAT))
	}
	return files
}

// restoreAndReopenFiles restores the snapshot "unwritten", and returns the files of openFileOnEachNode.
func restoreAndReopenFiles(t *testing.T, cluster *harness.Cluster, nodeCount int) []*os.File {
	for index := range nodeCount {
		cluster.GetNode(index).Terminate()
	}
	cluster.Run("snapshot", "restore", "unwritten").RequireSuccess(t)
	cluster.Up()
	return openFileOnEachNode(t, cluster, nodeCount)
}

// syncAndCloseFiles returns the joined errors of all files, each of which must be ENOSPC.
func syncAndCloseFiles(t *testing.T, files []*os.File) error {
	errs := make([]error, len(files))
	testfs.RunConcurrently(t, len(files), func(index int) error {
		errs[index] = errors.Join(files[index].Sync(), files[index].Close())
		return ignoreErrno(errs[index], unix.ENOSPC)
	})
	return errors.Join(errs...)
}

func ignoreErrno(err error, errno unix.Errno) error {
	if errors.Is(err, errno) {
		return nil
	}
	return err
}

// The volume keeps 16 MiB for the overshoot, which four fill credits of 8 MiB would exceed.
func TestMappedStoresOfSeveralNodesAreKeptOnAnOvercommittedVolume(t *testing.T) {
	t.Parallel()
	const nodeCount = 4
	const size = overcommittingBytes / nodeCount
	cluster := harness.StartCluster(t, harness.Options{Nodes: nodeCount, Replicas: 1, DiskSize: 512 * testfs.MiB})
	files, data := openFileOnEachNode(t, cluster, nodeCount), testfs.GenerateBytes(1, size)
	for _, file := range files {
		require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, size))
	}
	cluster.Run("snapshot", "create", "unwritten").RequireSuccess(t)
	for _, file := range files {
		testfs.WriteAt(t, file, 0, data)
		require.NoError(t, file.Close())
	}
	cluster.Run("snapshot", "create", "written").RequireSuccess(t)
	files = restoreAndReopenFiles(t, cluster, nodeCount)
	var mappings [][]byte
	for _, file := range files {
		mappings = append(mappings, testfs.MapFile(t, file, size, unix.MAP_SHARED))
	}
	time.Sleep(3 * time.Second) // Covers the count after the restore and the nodes' polls of its result.
	testfs.RunConcurrently(t, nodeCount, func(index int) error {
		for pages := range slices.Chunk(mappings[index], meta.ChunkSize) {
			if err := testfs.CopyInKernel(pages, data[:len(pages)]); err != nil {
				return ignoreErrno(err, unix.EFAULT)
			}
		}
		return nil
	})
	require.NoError(t, syncAndCloseFiles(t, files))
}

// The restore must keep the announcement key of preallocations, which keeps the rewrite credit in force.
func TestRewritesAreKeptAfterTheLastReservedBlockIsStored(t *testing.T) {
	t.Parallel()
	const nodeCount, size = 4, 26 * testfs.MiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: nodeCount, Replicas: 1, DiskSize: 128 * testfs.MiB})
	files, data := openFileOnEachNode(t, cluster, nodeCount), testfs.GenerateBytes(1, size)
	for _, file := range files {
		require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, size))
		require.NoError(t, file.Close())
	}
	cluster.Run("snapshot", "create", "unwritten").RequireSuccess(t)
	files = restoreAndReopenFiles(t, cluster, nodeCount)
	for _, file := range files {
		testfs.WriteAt(t, file, 0, data)
		require.NoError(t, file.Sync())
	}
	time.Sleep(3 * time.Second) // Covers the merge of the usage and the nodes' polls of it.
	errs, deadline := make([]error, nodeCount), time.Now().Add(10*time.Second)
	testfs.RunConcurrently(t, nodeCount, func(index int) error {
		for errs[index] == nil && time.Now().Before(deadline) {
			errs[index] = errors.Join(rewriteRandomRanges(files[index], data, deadline), files[index].Sync())
		}
		return ignoreErrno(errs[index], unix.ENOSPC)
	})
	require.NoError(t, errors.Join(errs...))
}

// rewriteRandomRanges writes up to 64 unaligned ranges of content to their offsets in file, and starts none after deadline.
func rewriteRandomRanges(file *os.File, content []byte, deadline time.Time) (err error) {
	lengths := []int{100, 4 * testfs.KiB, 70000, testfs.MiB}
	for index := 0; index < 64 && err == nil && time.Now().Before(deadline); index++ {
		length := lengths[index%len(lengths)]
		offset := rand.IntN(len(content) - length)
		_, err = file.WriteAt(content[offset:offset+length], int64(offset))
	}
	return err
}
