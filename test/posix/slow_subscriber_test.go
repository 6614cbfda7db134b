package posix

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// getSizeOfPausedReader runs change on the first node while the third, which has the file open, is paused. Once the size
// differs, the second node writes to the file, which recalls the lock. It returns the third kernel's size after change.
func getSizeOfPausedReader(t *testing.T, cluster *harness.Cluster, change func() error) (kernelSize int) {
	t.Helper()
	const pauseDuration = 1700 * time.Millisecond
	reader, writer := testfs.OpenFile(t, cluster.GetMount(2, "f"), unix.O_RDONLY), testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_WRONLY)
	oldSize, err := getKernelSize(reader)
	require.NoError(t, err)
	cluster.GetNode(2).Pause()
	testfs.RunConcurrently(t, 3, func(index int) (err error) {
		switch index {
		case 0:
			if err = change(); err == nil {
				kernelSize, err = getKernelSize(reader)
			}
		case 1:
			time.Sleep(pauseDuration)
			cluster.GetNode(2).Resume()
		default:
			var info os.FileInfo
			for deadline := time.Now().Add(testfs.Timeout); err == nil && time.Now().Before(deadline) && (info == nil || info.Size() == int64(oldSize)); {
				info, err = writer.Stat()
			}
			_, writeErr := writer.WriteAt([]byte("w"), 0)
			err = errors.Join(err, writeErr)
		}
		return err
	})
	return kernelSize
}

// getSizeAfterRingAppend is getSizeOfPausedReader for an O_SYNC append to an empty file.
func getSizeAfterRingAppend(t *testing.T, length int) (kernelSize int) {
	t.Helper()
	requireRing(t)
	record := allocateAligned(t, length)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "")
	file := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	return getSizeOfPausedReader(t, cluster, func() error {
		_, err := transferByRing(transfer{file: file, isWrite: true, buffer: record})
		return err
	})
}

func TestSynchronousRingAppendWaitsForASlowReader(t *testing.T) {
	require.Equal(t, pageBytes, getSizeAfterRingAppend(t, pageBytes), "FIONREAD")
}

func TestSynchronousAppendThatEndsWithAFullPieceWaitsForASlowReader(t *testing.T) {
	require.Equal(t, mib, getSizeAfterRingAppend(t, mib), "FIONREAD")
}
