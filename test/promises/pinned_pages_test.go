package promises

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// pinnedReadBytes exceeds the credit for mapped holes under both limits of these tests.
const pinnedReadBytes = 24 * testfs.MiB

// startPinnedRead returns an input on node 1 that is open with flags, its content, and a sparse output on node 0. Only
// the output's owner has a limit, which is byteLimit.
func startPinnedRead(t *testing.T, flags int, byteLimit string) (input *os.File, content []byte, output *os.File) {
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	content = testfs.GenerateBytes(1, pinnedReadBytes)
	testfs.WriteFile(t, cluster.GetMount(1, "input"), content)
	cluster.Run("quota", "set", "--user", "1000", "--bytes", byteLimit).RequireSuccess(t)
	output = testfs.OpenFile(t, cluster.GetMount(0, "output"), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, output.Chown(1000, 1000))
	require.NoError(t, output.Truncate(pinnedReadBytes))
	return testfs.OpenFile(t, cluster.GetMount(1, "input"), unix.O_RDONLY|flags), content, output
}

// readIntoSparseMapping returns an error if the output of a successful read differs from its input.
func readIntoSparseMapping(t *testing.T, flags int) error {
	input, expected, output := startPinnedRead(t, flags, "32MiB")
	_, err := input.ReadAt(testfs.MapFile(t, output, pinnedReadBytes, unix.MAP_SHARED), 0)
	require.NoError(t, err)
	require.NoError(t, output.Sync())
	actual, err := testfs.ReadDescriptor(output)
	require.NoError(t, err)
	if !bytes.Equal(expected, actual) {
		return errors.New("the mapped file lacks the data of a successful read")
	}
	return nil
}

func TestDirectReadIntoASparseMappingUnderAQuota(t *testing.T) {
	t.Parallel()
	require.NoError(t, readIntoSparseMapping(t, unix.O_DIRECT))
}

func TestReadFromAnotherMountIntoASparseMappingUnderAQuota(t *testing.T) {
	t.Parallel()
	require.NoError(t, readIntoSparseMapping(t, 0))
}

func TestByteLimitBoundsADirectReadIntoAMapping(t *testing.T) {
	t.Parallel()
	const maxBytes = 21 * testfs.MiB
	input, _, output := startPinnedRead(t, unix.O_DIRECT, "4MiB")
	_, err := unix.Pread(int(input.Fd()), testfs.MapFile(t, output, pinnedReadBytes, unix.MAP_SHARED), 0)
	require.Contains(t, []error{nil, unix.EFAULT}, err)
	require.LessOrEqual(t, syncAndCountStoredBytes(t, output), int64(maxBytes))
}

func TestLargeFallocateKeepsReadsIntoAMappingOfAnotherFile(t *testing.T) {
	t.Parallel()
	const mappedBytes, preallocatedBytes, callCount = 4 * testfs.MiB, 16 * testfs.MiB, 3
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 128 * testfs.MiB})
	content := testfs.GenerateBytes(1, 2*mappedBytes)
	testfs.WriteFile(t, cluster.GetMount(1, "input"), content)
	output := testfs.OpenFile(t, cluster.GetMount(0, "output"), unix.O_RDWR|unix.O_CREAT)
	testfs.WriteAt(t, output, 0, string(content[mappedBytes:]))
	require.NoError(t, output.Sync())
	input := testfs.OpenFile(t, cluster.GetMount(1, "input"), unix.O_RDONLY)
	mapping := testfs.MapFile(t, output, mappedBytes, unix.MAP_SHARED)
	preallocated := testfs.OpenFile(t, cluster.GetMount(1, "preallocated"), unix.O_RDWR|unix.O_CREAT)
	var isFinished atomic.Bool
	testfs.RunConcurrently(t, 2, func(index int) (err error) {
		defer isFinished.Store(true)
		if index == 0 {
			for call := int64(0); call < callCount && err == nil; call++ {
				err = unix.Fallocate(int(preallocated.Fd()), 0, call*preallocatedBytes, preallocatedBytes)
			}
			return err
		}
		actual := make([]byte, mappedBytes)
		for offset := 0; !isFinished.Load(); offset = mappedBytes - offset {
			if _, err := input.ReadAt(mapping, int64(offset)); err != nil {
				return err
			} else if err := testfs.CopyInKernel(actual, mapping); err != nil {
				return err
			} else if !bytes.Equal(content[offset:][:mappedBytes], actual) {
				return errors.New("the mapping lacks the data of a successful read")
			}
		}
		return nil
	})
}
