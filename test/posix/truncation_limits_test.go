package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel suspends writeback during a truncation, so the recall of a dirty page ends the truncation's waits for other nodes.

func TestTruncationWithADirtyPageWaitsForASlowReader(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), make([]byte, 2*pageBytes))
	file := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_RDWR)
	mapping := testfs.MapFile(t, file, pageBytes, unix.MAP_SHARED)
	kernelSize := getSizeOfPausedReader(t, cluster, func() error {
		return errors.Join(testfs.CopyInKernel(mapping, []byte("stored")), file.Truncate(pageBytes))
	})
	var violation error
	if kernelSize != pageBytes {
		require.Equal(t, 2*pageBytes, kernelSize, "FIONREAD")
		violation = fmt.Errorf("FIONREAD returned the old size %d after the truncation", kernelSize)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}

// The test is not parallel, because another test's exec would close a copy of the descriptor, and so publish the append.
func TestTruncationWithADirtyPageRemovesBufferedAppends(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	files := openSharedAppenders(t, cluster.GetMount(0), cluster.GetMount(1))
	mapping := testfs.MapFile(t, files[0], 1, unix.MAP_SHARED)
	_, err := files[1].WriteString("old")
	require.NoError(t, errors.Join(err, testfs.CopyInKernel(mapping, []byte("x")), files[0].Truncate(1), files[1].Sync()))
	content, err := os.ReadFile(files[1].Name())
	require.NoError(t, err)
	var violation error
	if string(content) != "x" {
		require.Equal(t, "xold", string(content))
		violation = errors.New("an append that preceded the truncation follows it")
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
