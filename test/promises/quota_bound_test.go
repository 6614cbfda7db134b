package promises

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// syncAndCountStoredBytes seeks first, because st_blocks also counts each mapped page until SEEK_HOLE has dropped it.
func syncAndCountStoredBytes(t *testing.T, file *os.File) int64 {
	require.NoError(t, file.Sync())
	_, err := file.Seek(0, unix.SEEK_HOLE)
	require.NoError(t, err)
	return testfs.GetDescriptorStat(t, file).Blocks * 512
}

func TestByteLimitBoundsConcurrentStoresToManyMappings(t *testing.T) {
	t.Parallel()
	const fileCount, size, maxBytes = 32, 4 * testfs.MiB, 21 * testfs.MiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	cluster.Run("quota", "set", "--user", fmt.Sprint(os.Geteuid()), "--bytes", "4MiB").RequireSuccess(t)
	files, mappings := make([]*os.File, fileCount), make([][]byte, fileCount)
	for index := range files {
		files[index] = testfs.OpenFile(t, cluster.GetMount(0, fmt.Sprint(index)), unix.O_RDWR|unix.O_CREAT)
		require.NoError(t, files[index].Truncate(size))
		mappings[index] = testfs.MapFile(t, files[index], size, unix.MAP_SHARED)
	}
	data := testfs.GenerateBytes(1, 64*testfs.KiB)
	testfs.RunConcurrently(t, fileCount, func(index int) error {
		for destination := range slices.Chunk(mappings[index], len(data)) {
			if err := testfs.CopyInKernel(destination, data); errors.Is(err, unix.EFAULT) {
				break
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	var storedBytes int64
	for _, file := range files {
		storedBytes += syncAndCountStoredBytes(t, file)
	}
	require.LessOrEqual(t, storedBytes, int64(maxBytes))
}

// This test is not parallel, because the exec of another test's child closes the mapped file, which also publishes it.
func TestLargeFallocatePublishesTheMappedStoresOfOtherNodes(t *testing.T) {
	const mappedBytes, preallocatedBytes = 2 * testfs.MiB, 32 * testfs.MiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 64 * testfs.MiB})
	mapped := testfs.OpenFile(t, cluster.GetMount(1, "mapped"), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, mapped.Truncate(mappedBytes))
	require.NoError(t, testfs.CopyInKernel(testfs.MapFile(t, mapped, mappedBytes, unix.MAP_SHARED), testfs.GenerateBytes(1, mappedBytes)))
	preallocated := testfs.OpenFile(t, cluster.GetMount(0, "preallocated"), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Fallocate(int(preallocated.Fd()), 0, 0, preallocatedBytes))
	client := connectToStore(t, cluster)
	// The kernel itself writes the pages back after 30 s.
	var violation error
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		usage, err := quota.ReadVolumeCounters(t.Context(), client)
		require.NoError(t, err)
		if violation = nil; usage.Blocks*disk.BlockSize == mappedBytes+preallocatedBytes {
			break
		}
		violation = fmt.Errorf("%d bytes are counted, expected %d", usage.Blocks*disk.BlockSize, mappedBytes+preallocatedBytes)
	}
	require.NoError(t, violation)
}

func TestAppendsToChunksOfASnapshotLeaveTheReserve(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	const fileCount, userID, diskBytes = 8, 1000, 64 * testfs.MiB
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: diskBytes})
	files := make([]*os.File, fileCount+1)
	for index := range files {
		files[index] = testfs.OpenFile(t, cluster.GetMount(0, fmt.Sprint(index)), unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
		require.NoError(t, files[index].Chown(userID, userID))
	}
	filler, files := files[0], files[1:]
	appendAndSync := func(file *os.File, length int) error {
		_, err := file.Write(make([]byte, length))
		return errors.Join(err, file.Sync())
	}
	for _, file := range files {
		require.NoError(t, appendAndSync(file, 63*testfs.KiB))
	}
	cluster.Run("snapshot", "create", "held").RequireSuccess(t)
	writeUntilENOSPC(t, filler)
	for _, file := range files {
		if err := appendAndSync(file, 1); err != nil {
			require.ErrorIs(t, err, unix.ENOSPC)
		}
	}
	require.NoError(t, os.WriteFile(cluster.GetMount(0, "root"), make([]byte, diskBytes/200), 0o600))
}
