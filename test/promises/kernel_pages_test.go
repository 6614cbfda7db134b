package promises

import (
	"fmt"
	"os"
	"testing"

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

// checkKernelSize accepts an error, but no old size.
func checkKernelSize(file *os.File, expected int) error {
	if size, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ); err == nil && size != expected {
		return fmt.Errorf("FIONREAD is %d after another node's close of %d bytes", size, expected)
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

// P2: the kernel sends no request for a cached page (filemap_fault, filemap_splice_read) or for its size (FIONREAD, the end of a splice),
// and the end of a connection (fuse_abort_conn) drops neither.
func TestKernelOfADeadNodeServesNoOldState(t *testing.T) {
	t.Parallel()
	cluster, file, mapping := mapOldContent(t)
	cluster.GetNode(1).Kill()
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "newer")
	knownbug.ExpectIntermittentFailure(t, checkPage(mapping, "new")) // The kernel can evict the page.
	knownbug.ExpectFailure(t, checkKernelSize(file, len("newer")))
}
