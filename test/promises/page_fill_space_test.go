package promises

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

const (
	sparseMappingBytes = 128 * testfs.MiB
	// maxMappedStoreBytes is the limit of mapSparseFileUnderALimit plus the documented overshoot.
	maxMappedStoreBytes = 21 * testfs.MiB
)

func mapSparseFileUnderALimit(t *testing.T) (file *os.File, mapping []byte) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	cluster.Run("quota", "set", "--user", fmt.Sprint(os.Geteuid()), "--bytes", "4MiB").RequireSuccess(t)
	file = testfs.OpenFile(t, cluster.GetMount(0, "sparse"), unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, file.Truncate(sparseMappingBytes))
	return file, testfs.MapFile(t, file, sparseMappingBytes, unix.MAP_SHARED)
}

// storeUntilFault syncs file after the stores to its mapping, and returns its stored bytes.
func storeUntilFault(t *testing.T, file *os.File, mapping []byte) int64 {
	for offset := 0; offset < len(mapping); offset += testfs.MiB {
		if err := testfs.CopyInKernel(mapping[offset:], testfs.GenerateBytes(offset, testfs.MiB)); err != nil {
			require.ErrorIs(t, err, unix.EFAULT)
			break
		}
	}
	return syncAndCountStoredBytes(t, file)
}

func TestByteLimitBoundsMappedStoresAndAllowsSendfile(t *testing.T) {
	t.Parallel()
	file, mapping := mapSparseFileUnderALimit(t)
	require.LessOrEqual(t, storeUntilFault(t, file, mapping), int64(maxMappedStoreBytes))

	hole, err := testfs.ReadBySendfile(testfs.OpenFile(t, file.Name(), unix.O_RDWR), sparseMappingBytes-testfs.MiB)
	require.NoError(t, err)
	testfs.RequireBytes(t, make([]byte, testfs.MiB), hole, "hole")
}

// loadUntilFault reads mapping up to the first hole that has no room.
func loadUntilFault(t *testing.T, mapping []byte) (loaded []byte) {
	buffer := make([]byte, testfs.MiB)
	for offset := 0; offset < len(mapping); offset += len(buffer) {
		if err := testfs.CopyInKernel(buffer, mapping[offset:][:len(buffer)]); err != nil {
			require.ErrorIs(t, err, unix.EFAULT)
			require.Positive(t, offset)
			return mapping[:offset]
		}
	}
	return mapping
}

func TestByteLimitBoundsStoresToLoadedHoles(t *testing.T) {
	t.Parallel()
	file, mapping := mapSparseFileUnderALimit(t)
	require.Len(t, loadUntilFault(t, mapping), 4*testfs.MiB)
	require.EqualValues(t, 4*testfs.MiB, storeUntilFault(t, file, mapping))
}

func TestByteLimitBoundsStoresToHolesThatAReaderHasLoaded(t *testing.T) {
	t.Parallel()
	file, mapping := mapSparseFileUnderALimit(t)
	loadUntilFault(t, testfs.MapFile(t, testfs.OpenFile(t, file.Name(), unix.O_RDONLY), sparseMappingBytes, unix.MAP_PRIVATE))
	require.LessOrEqual(t, storeUntilFault(t, file, mapping), int64(maxMappedStoreBytes))
}

func TestByteLimitBoundsMappedStoresBeneathAnotherMount(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	file, mapping := mapSparseFileUnderALimit(t)
	mountPoint := filepath.Dir(file.Name())
	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) }()
	require.LessOrEqual(t, storeUntilFault(t, file, mapping), int64(maxMappedStoreBytes))
}

// compareSendfileWithRead requires that read(2) works, and returns an ENOSPC from sendfile.
func compareSendfileWithRead(t *testing.T, path string) error {
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	actual, err := testfs.ReadBySendfile(testfs.OpenFile(t, path, unix.O_RDONLY), 0)
	if errors.Is(err, unix.ENOSPC) {
		return fmt.Errorf("sendfile of %q: %w", path, err)
	}
	require.NoError(t, err)
	testfs.RequireBytes(t, expected, actual, path)
	return nil
}

func TestWritesUseFreeSpaceBesideACompaction(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1, DiskSize: 36 * testfs.MiB})
	testfs.WriteFile(t, cluster.GetMount(0, "spare"), make([]byte, 256*testfs.KiB))
	testfs.WriteFile(t, cluster.GetMount(0, "padding"), make([]byte, 29*testfs.MiB))
	fillVolumeWithSharedLog(t, cluster, 20_000)
	require.NoError(t, os.Remove(cluster.GetMount(0, "spare")))
	for _, name := range []string{"new", "log"} {
		_, err := testfs.OpenFile(t, cluster.GetMount(0, name), unix.O_WRONLY|unix.O_CREAT|unix.O_SYNC).Write(make([]byte, 64*testfs.KiB))
		require.NoError(t, err, name)
	}
}

func TestSendfileReadsASharedLogOnAFullVolume(t *testing.T) {
	t.Parallel()
	for _, recordBytes := range []int{20_000, 60_000} {
		t.Run(fmt.Sprint("records of ", recordBytes, " bytes"), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1, DiskSize: 16 * testfs.MiB})
			fillVolumeWithSharedLog(t, cluster, recordBytes)
			require.NoError(t, compareSendfileWithRead(t, cluster.GetMount(2, "log")))
		})
	}
}

func fillVolumeWithSharedLog(t *testing.T, cluster *harness.Cluster, recordBytes int) {
	testfs.WriteFile(t, cluster.GetMount(0, "log"), "")
	testfs.RunConcurrently(t, 2, func(index int) error {
		file, err := os.OpenFile(cluster.GetMount(index, "log"), unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		for record := testfs.GenerateBytes(index, recordBytes); err == nil; {
			_, err = file.Write(record)
		}
		if errors.Is(err, unix.ENOSPC) {
			return nil
		}
		return err
	})
}

func TestSendfileReadsAtTheQuotaOfEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "etcd", Env: []string{"LEASEFS_ETCD_QUOTA=1MiB"}})
	testfs.WriteFile(t, cluster.GetMount(0, "saved"), "content")
	var err error
	for index := 0; err == nil; index++ {
		err = os.Symlink(strings.Repeat("x", 4000), cluster.GetMount(0, fmt.Sprint(index)))
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	knownbug.ExpectViolation(t, "E13", "sendfile.*no space left on device", compareSendfileWithRead(t, cluster.GetMount(1, "saved")))
}

// createDamagedSharedLog returns the content of "log" before an append that cannot be compacted.
func createDamagedSharedLog(t *testing.T) (*harness.Cluster, []byte) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 64 * testfs.MiB})
	path, content := cluster.GetMount(0, "log"), testfs.GenerateBytes(1, 2*testfs.MiB+100)
	testfs.WriteFile(t, path, content)
	offset := findOnDisk(t, cluster, content[len(content)-64:])
	require.NotEqual(t, -1, offset)
	disk := testfs.OpenFile(t, cluster.GetState().Disk, unix.O_WRONLY)
	testfs.WriteAt(t, disk, int64(offset), []byte{^content[len(content)-64]})
	require.NoError(t, disk.Sync())
	writer := testfs.OpenInProcess(t, path, unix.O_WRONLY)
	writer.Require(newWriteCall(content[:1]))
	appender := testfs.OpenInProcess(t, cluster.GetMount(1, "log"), unix.O_WRONLY|unix.O_APPEND)
	appender.Run(newWriteCall([]byte("record\n"))) // It may report the damage.
	appender.Run(closeCall)
	writer.Require(closeCall)
	return cluster, content
}

// sendFirstKiB requires that read(2) works, and returns an EIO from sendfile.
func sendFirstKiB(t *testing.T, file *os.File, content []byte) error {
	sink := testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_RDWR|unix.O_CREAT)
	_, err := file.ReadAt(make([]byte, testfs.KiB), 0)
	require.NoError(t, err)
	if _, err = unix.Sendfile(int(sink.Fd()), int(file.Fd()), new(int64), testfs.KiB); !errors.Is(err, unix.EIO) {
		require.NoError(t, err)
		testfs.RequireDescriptorContent(t, sink, content[:testfs.KiB])
	}
	return err
}

func TestSendfileReadsASharedLogWithADamagedLastChunk(t *testing.T) {
	t.Parallel()
	cluster, content := createDamagedSharedLog(t)
	file := testfs.OpenFile(t, cluster.GetMount(0, "log"), unix.O_RDONLY)
	require.NoError(t, sendFirstKiB(t, file, content))
	mapping, actual := testfs.MapFile(t, file, testfs.MiB, unix.MAP_PRIVATE), make([]byte, testfs.KiB)
	require.NoError(t, testfs.CopyInKernel(actual, mapping[:len(actual)]))
	testfs.RequireBytes(t, content[:len(actual)], actual, "mapping")

	require.NoError(t, os.Truncate(cluster.GetMount(1, "log"), 0))
	testfs.WriteFile(t, cluster.GetMount(1, "log"), content[testfs.MiB:])
	require.NoError(t, testfs.CopyInKernel(actual, mapping[:len(actual)]))
	testfs.RequireBytes(t, content[testfs.MiB:][:len(actual)], actual, "mapping after the rewrite")
}

func TestSendfileReadsADamagedSharedLogThroughAWritableDescriptor(t *testing.T) {
	t.Parallel()
	cluster, content := createDamagedSharedLog(t)
	knownbug.ExpectViolation(t, "E13", "input/output error", sendFirstKiB(t, testfs.OpenFile(t, cluster.GetMount(0, "log"), unix.O_RDWR), content))
}

// SQLite in WAL mode would get a failed fill of its mapped index as SIGBUS.
func TestMappingIsReadableAfterAWritebackOnAFullVolume(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, DiskSize: 16 * testfs.MiB})
	path, content := cluster.GetMount(0, "mapped"), testfs.GenerateBytes(1, 4*testfs.MiB)
	testfs.WriteFile(t, path, content)
	filler := testfs.OpenFile(t, cluster.GetMount(0, "filler"), unix.O_WRONLY|unix.O_CREAT|unix.O_SYNC)
	var err error
	for data := make([]byte, 64*testfs.KiB); err == nil; {
		_, err = filler.Write(data)
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	mapping := testfs.MapFile(t, testfs.OpenFile(t, path, unix.O_RDWR), 4*testfs.MiB, unix.MAP_SHARED)
	require.NoError(t, testfs.CopyInKernel(mapping, make([]byte, 2*testfs.MiB)))
	require.Equal(t, unix.ENOSPC, unix.Msync(mapping, unix.MS_SYNC))
	require.NoError(t, testfs.CopyInKernel(make([]byte, 1), mapping[len(mapping)-1:]))

	require.NoError(t, os.Truncate(filler.Name(), 0))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	copy(content, make([]byte, 2*testfs.MiB))
	testfs.RequireContent(t, path, content)
}
