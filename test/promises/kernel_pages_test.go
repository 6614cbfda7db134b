package promises

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// mapOldContent returns a cluster whose node 1 has the page of the file f, which contains "old".
func mapOldContent(t *testing.T) (cluster *harness.Cluster, file *os.File, mapping []byte) {
	cluster = harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "old")
	file = testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_RDONLY)
	mapping, err := unix.Mmap(int(file.Fd()), 0, len("old"), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	require.NoError(t, testfs.CopyInKernel(make([]byte, len(mapping)), mapping))
	return cluster, file, mapping
}

// checkPage accepts an error, but no old content.
func checkPage(mapping []byte, expected string) error {
	loaded := make([]byte, len(mapping))
	if testfs.CopyInKernel(loaded, mapping) == nil && string(loaded) != expected {
		return fmt.Errorf("the mapping has %q after another node's close of %q", loaded, expected)
	}
	return nil
}

func TestCleanStopDropsPages(t *testing.T) {
	t.Parallel()
	cluster, _, mapping := mapOldContent(t)
	cluster.GetNode(1).Terminate()
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "new")
	require.NoError(t, checkPage(mapping, "new"))
}

// P2: the kernel sends no request for a cached page, or for a transfer that starts at its own size of the file.
func TestKernelOfADeadNodeServesNoOldState(t *testing.T) {
	t.Parallel()
	for name, endNode := range map[string]func(*harness.Process){"crash": (*harness.Process).Kill, "stop": (*harness.Process).Terminate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, file, mapping := mapOldContent(t)
			destination := testfs.OpenFile(t, cluster.GetMount(1, "copy"), unix.O_CREAT|unix.O_WRONLY)
			local := testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY)
			endNode(cluster.GetNode(1))
			testfs.WriteFile(t, cluster.GetMount(0, "f"), "newer")
			require.ErrorIs(t, testfs.CopyInKernel(make([]byte, len(mapping)), mapping), unix.EFAULT)
			for _, start := range []int64{0, int64(len("old"))} {
				offset := start
				count, err := unix.Sendfile(int(local.Fd()), int(file.Fd()), &offset, 100)
				require.Error(t, err, "sendfile at offset %d returned %d", start, count)
				count, err = unix.CopyFileRange(int(file.Fd()), &offset, int(destination.Fd()), nil, 100, 0)
				require.Error(t, err, "copy_file_range at offset %d returned %d", start, count)
			}
		})
	}
}

// A page that is dirty or being filled blocks an invalidation, and must not shield the pages after it.
func TestKernelOfAPausedNodeServesNoOldPages(t *testing.T) {
	t.Parallel()
	const pageCount, dirtyPage, filledPage = 1024, 3, 400
	cluster, pageBytes := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), os.Getpagesize()
	testfs.WriteFile(t, cluster.GetMount(0, "f"), bytes.Repeat([]byte("o"), pageCount*pageBytes))
	file := testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_RDWR)
	mapping := testfs.MapFile(t, file, pageCount*pageBytes, unix.MAP_SHARED)
	require.NoError(t, unix.Madvise(mapping, unix.MADV_RANDOM))
	loadPage := func(page int) error { return testfs.CopyInKernel(make([]byte, 1), mapping[page*pageBytes:][:1]) }
	loadedPages := []int{0, dirtyPage + 1, filledPage - 1, filledPage + 40, pageCount - 1}
	for _, page := range loadedPages {
		require.NoError(t, loadPage(page))
	}
	require.NoError(t, testfs.CopyInKernel(mapping[dirtyPage*pageBytes:], []byte("d")))
	countResidentPages := func() (count int) {
		flags := make([]byte, pageCount)
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&flags[0])))
		require.Zero(t, errno)
		for _, page := range loadedPages {
			count += int(flags[page] & 1)
		}
		return count
	}
	require.Equal(t, len(loadedPages), countResidentPages())

	cluster.GetNode(1).Pause()
	require.NoError(t, unix.Fadvise(int(file.Fd()), int64(filledPage*pageBytes), int64(32*pageBytes), unix.FADV_WILLNEED))
	testfs.WriteFile(t, cluster.GetMount(0, "f"), bytes.Repeat([]byte("n"), pageCount*pageBytes))
	residentCount := countResidentPages()
	cluster.GetNode(1).Resume()
	require.Zero(t, residentCount, "pages with the old content after another node's close")
}

// FIONREAD is the kernel's size minus the position, and cannot fail.
func TestKernelOfAPausedNodeHasNoOldSize(t *testing.T) {
	t.Parallel()
	cluster, file, _ := mapOldContent(t)
	cluster.GetNode(1).Pause()
	defer cluster.GetNode(1).Resume()
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "newer")
	size, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ)
	require.NoError(t, err)
	var violation error
	if size != len("newer") {
		violation = fmt.Errorf("FIONREAD is %d after another node's close of 5 bytes", size)
	}
	knownbug.ExpectViolation(t, "W2", "^FIONREAD is 3 ", violation)
}
