package promises

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestFullVolume(t *testing.T) {
	t.Parallel()
	const diskSize, fileSize = 256 * testfs.MiB, 2*testfs.MiB + 1
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: diskSize})
	mounts := cluster.ListMounts()
	initialFreeBytes := testfs.GetFreeBytes(t, mounts[0])
	// Each round fills the volume from one node, so the second needs the space that the first node owned.
	for round, writer := range mounts {
		other := mounts[1-round]
		fileCount := 0
		for ; ; fileCount++ {
			require.Less(t, fileCount*fileSize, diskSize, "close acknowledged more data than the disk holds")
			err := os.WriteFile(fmt.Sprint(writer, "/", fileCount), testfs.GenerateBytes(round<<16|fileCount, fileSize), 0o644)
			if err != nil {
				require.ErrorIs(t, err, unix.ENOSPC)
				break
			}
		}
		require.Greater(t, int64(fileCount*fileSize), initialFreeBytes*9/10, "bytes written before ENOSPC in round %d", round)
		require.ErrorIs(t, os.WriteFile(other+"/more", make([]byte, 32*testfs.MiB), 0o644), unix.ENOSPC)
		for index := range fileCount {
			testfs.RequireContent(t, fmt.Sprint(other, "/", index), testfs.GenerateBytes(round<<16|index, fileSize))
		}
		cluster.Fsck()
		testfs.RunScript(t, other, "rm -- *")
		for _, mount := range mounts {
			testfs.WaitForFreeBytes(t, mount, initialFreeBytes)
		}
	}
	cluster.Fsck(testfs.ChecksumFlag)
}

func TestFailedOverwriteKeepsSavedData(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 256 * testfs.MiB})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	saved := testfs.GenerateBytes(1, 8*testfs.MiB)
	testfs.WriteFile(t, a+"/f", saved)
	for index, size := 0, 16*testfs.MiB; size >= testfs.MiB; index++ {
		if err := os.WriteFile(fmt.Sprint(a, "/filler", index), make([]byte, size), 0o644); err != nil {
			require.ErrorIs(t, err, unix.ENOSPC)
			size /= 4
		}
	}
	update := testfs.GenerateBytes(2, 2*len(saved))
	writer := testfs.OpenInProcess(t, a+"/f", unix.O_WRONLY)
	require.Contains(t, []unix.Errno{writer.Run(newWriteCall(update)).Errno, writer.Run(closeCall).Errno}, unix.ENOSPC)
	actual, err := os.ReadFile(b + "/f")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(actual), len(saved))
	// Any prefix of the update may have been published.
	prefixLength := 0
	for prefixLength < len(actual) && actual[prefixLength] == update[prefixLength] {
		prefixLength++
	}
	testfs.RequireBytes(t, slices.Concat(update[:prefixLength], saved[min(prefixLength, len(saved)):]), actual, "file after ENOSPC")
	cluster.Fsck(testfs.ChecksumFlag)
}

func TestCorruptedBlockGivesEIO(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	small, large, intact := testfs.GenerateBytes(1, 100), testfs.GenerateBytes(2, 4*testfs.MiB), testfs.GenerateBytes(3, 5000)
	testfs.WriteFile(t, a+"/small", small)
	testfs.WriteFile(t, a+"/large", large)
	testfs.WriteFile(t, a+"/intact", intact)
	cluster.Fsck(testfs.ChecksumFlag)
	const corruptOffset = testfs.MiB + 100
	disk := testfs.OpenFile(t, cluster.GetState().Disk, unix.O_WRONLY)
	for _, pattern := range [][]byte{small[50:], large[corruptOffset:][:64]} {
		offset := findOnDisk(t, cluster, pattern)
		require.NotEqual(t, -1, offset)
		testfs.WriteAt(t, disk, int64(offset), []byte{pattern[0] ^ 1})
	}
	require.NoError(t, disk.Sync())

	for range 2 { // The second pass would hit a cache that kept bad data.
		for _, name := range []string{"/small", "/large"} {
			_, err := os.ReadFile(b + name)
			require.ErrorIs(t, err, unix.EIO, name)
			require.Regexp(t, name+".*checksum mismatch", cluster.GetNode(1).ReadLog())
		}
	}
	testfs.RequireContent(t, b+"/intact", intact)
	file, buffer := testfs.OpenFile(t, b+"/large", unix.O_RDONLY), make([]byte, 64*testfs.KiB)
	for offset := 0; offset < len(large); offset += len(buffer) {
		if distance := offset - corruptOffset; distance < -2*len(buffer) || distance > len(buffer) {
			_, err := file.ReadAt(buffer, int64(offset))
			require.NoError(t, err, "offset %d is outside the corrupted chunk", offset)
			testfs.RequireBytes(t, large[offset:][:len(buffer)], buffer, "intact chunk")
		}
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(large), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	require.Panics(t, func() { buffer[0] = mapping[corruptOffset] }, "SIGBUS for a page of the corrupted chunk")
	require.Equal(t, large[0], mapping[0])
	require.NoError(t, unix.Munmap(mapping))
	require.NotZero(t, cluster.Run("fsck", testfs.ChecksumFlag).ExitCode)
	testfs.WriteFile(t, b+"/small", "rewritten")
	require.NoError(t, errors.Join(file.Close(), os.Remove(b+"/large")))
	testfs.RequireContent(t, a+"/small", "rewritten")
}

// An open file keeps its data after another node removes its name, even while the freed space is reused.
func TestOpenFileSurvivesRemoteRenameAndUnlink(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 256 * testfs.MiB})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	initialFreeBytes := testfs.GetFreeBytes(t, a)
	content := testfs.GenerateBytes(1, 4*testfs.MiB)
	scripts := []string{`mv "$1" "$1.renamed"`, `rm "$1"`, `echo other > new; mv new "$1"`, `mv "$1" moved; rm moved`}
	var files []*os.File
	for index, script := range scripts {
		for _, holder := range []string{a, b} {
			name := fmt.Sprint(index, "-", filepath.Base(holder))
			testfs.WriteFile(t, a+"/"+name, content)
			files = append(files, testfs.OpenFile(t, holder+"/"+name, unix.O_RDWR))
			testfs.RunScript(t, a, script, name)
		}
	}
	// Writing more than the size of the disk reuses every freed extent.
	for range 12 {
		testfs.WriteFile(t, a+"/filler", make([]byte, 24*testfs.MiB))
		time.Sleep(500 * time.Millisecond)
	}
	cluster.Fsck()
	for index, file := range files {
		require.Equal(t, index < 2, testfs.GetDescriptorStat(t, file).Nlink == 1, "whether %q has a link", file.Name())
		testfs.WriteAt(t, file, int64(len(content)), "tail")
		require.NoError(t, file.Sync())
		testfs.RequireDescriptorContent(t, file, slices.Concat(content, []byte("tail")))
		require.NoError(t, file.Close())
	}
	testfs.RequireContent(t, a+"/0-1.renamed", slices.Concat(content, []byte("tail")))
	testfs.RunScript(t, a, "rm -- *")
	testfs.WaitForFreeBytes(t, b, initialFreeBytes)
	cluster.Fsck(testfs.ChecksumFlag)
}

func TestCrashReleasesUnlinkedOpenFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	initialFreeBytes := testfs.GetFreeBytes(t, b)
	testfs.WriteFile(t, a+"/f", testfs.GenerateBytes(1, 8*testfs.MiB))
	testfs.OpenInProcess(t, a+"/f", unix.O_RDONLY)
	require.NoError(t, os.Remove(b+"/f"))
	cluster.GetNode(0).Kill()
	testfs.WaitForFreeBytes(t, b, initialFreeBytes)
	cluster.Fsck()
}
