package fencing

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestNBDServerConfirmsNoFailedWrite(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	// The loop device fails each write into a hole of its file once the tmpfs is full.
	pool := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", pool, "tmpfs", 0, "size=64k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(pool, unix.MNT_DETACH)) })
	testfs.RunScript(t, pool, "truncate -s 16M disk && head -c 64k /dev/zero >filler")
	loopPath := harness.AttachLoopDevice(t, pool+"/disk")
	volume := createNBDSite(t).createVolume("volume", 1)
	volume.restartWithDisks(loopPath)
	require.Zero(t, volume.runAgent("on", "a"))

	const writerCount, writeCount = 16, 100
	device := openDisk(t, volume.getDiskURL("a"))
	var confirmedOffsets [writerCount][]int64
	testfs.RunConcurrently(t, writerCount, func(writer int) error {
		block := disk.AllocateAligned(disk.BlockSize)
		copy(block, "confirmed")
		for index := range writeCount {
			if offset := int64(index*writerCount+writer) * disk.BlockSize; device.WriteAt(block, offset) == nil {
				confirmedOffsets[writer] = append(confirmedOffsets[writer], offset)
			}
		}
		return nil
	})
	stored, err := os.ReadFile(pool + "/disk")
	require.NoError(t, err)
	for _, offsets := range confirmedOffsets {
		for _, offset := range offsets {
			require.True(t, bytes.HasPrefix(stored[offset:], []byte("confirmed")), "the write at offset %d was confirmed, but is not stored", offset)
		}
	}
	require.NoError(t, device.CheckConnections())
}
