package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel suspends writeback during a truncation, so the recall of a dirty page would end the truncation's waits for other nodes.

// getSizeAfterDirtyTruncation is getSizeOfPausedReader for a store and a truncation from two pages to one. prepare, if not nil,
// precedes the pause, and beforeTruncation follows the store.
func getSizeAfterDirtyTruncation(t *testing.T, prepare, beforeTruncation func(file *os.File, mapping []byte) error) (kernelSize int) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), make([]byte, 2*pageBytes))
	file := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_RDWR)
	mapping := testfs.MapFile(t, file, pageBytes, unix.MAP_SHARED)
	if prepare != nil {
		require.NoError(t, prepare(file, mapping))
	}
	return getSizeOfPausedReader(t, cluster, func() error {
		err := testfs.CopyInKernel(mapping, []byte("stored"))
		if beforeTruncation != nil {
			err = errors.Join(err, beforeTruncation(file, mapping))
		}
		return errors.Join(err, file.Truncate(pageBytes))
	})
}

func allocateFirstPage(file *os.File, _ []byte) error {
	return unix.Fallocate(int(file.Fd()), 0, 0, pageBytes)
}

func TestTruncationWithADirtyPageWaitsForASlowReader(t *testing.T) {
	require.Equal(t, pageBytes, getSizeAfterDirtyTruncation(t, nil, nil), "FIONREAD")
}

// After a fallocate, the kernel announces no truncation until the node's refresh in the background.
func TestTruncationOfAPreallocatedMappingWaitsForASlowReader(t *testing.T) {
	require.Equal(t, pageBytes, getSizeAfterDirtyTruncation(t, func(file *os.File, mapping []byte) error {
		defer time.Sleep(time.Second)
		return errors.Join(allocateFirstPage(file, mapping), testfs.CopyInKernel(mapping, []byte("first")))
	}, nil), "FIONREAD")
}

func TestTruncationRightAfterAFallocateWaitsForASlowReader(t *testing.T) {
	var violation error
	if kernelSize := getSizeAfterDirtyTruncation(t, nil, allocateFirstPage); kernelSize != pageBytes {
		require.Equal(t, 2*pageBytes, kernelSize, "FIONREAD")
		violation = fmt.Errorf("FIONREAD returned the old size %d after the truncation", kernelSize)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}

// readAfterDirtyTruncation returns the content of a shared log after a remote buffered append, a store and a truncation to that byte.
// Its tests are not parallel, because another test's exec would close a copy of the descriptor, and so publish the append.
func readAfterDirtyTruncation(t *testing.T, allocates bool) string {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	files := openSharedAppenders(t, cluster.GetMount(0), cluster.GetMount(1))
	mapping := testfs.MapFile(t, files[0], 1, unix.MAP_SHARED)
	_, err := files[1].WriteString("old")
	require.NoError(t, errors.Join(err, testfs.CopyInKernel(mapping, []byte("x"))))
	if allocates {
		require.NoError(t, unix.Fallocate(int(files[0].Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1))
	}
	require.NoError(t, errors.Join(files[0].Truncate(1), files[1].Sync()))
	content, err := os.ReadFile(files[1].Name())
	require.NoError(t, err)
	return string(content)
}

func TestTruncationWithADirtyPageRemovesBufferedAppends(t *testing.T) {
	require.Equal(t, "x", readAfterDirtyTruncation(t, false))
}

func TestTruncationRightAfterAFallocateRemovesBufferedAppends(t *testing.T) {
	var violation error
	if content := readAfterDirtyTruncation(t, true); content != "x" {
		require.Equal(t, "xold", content)
		violation = errors.New("an append that preceded the truncation follows it")
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
