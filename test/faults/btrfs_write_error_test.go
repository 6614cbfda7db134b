package faults

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestDiskFileOnBtrfsConfirmsNoFailedWrite(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "/sbin/mkfs.btrfs")
	// The loop device fails each write into a hole of its image once the tmpfs is full. Btrfs's metadata stays writable.
	pool, mount := harness.CreateDirectory(t), harness.CreateDirectory(t)
	harness.RunProgram(t, nil, "mount", "-t", "tmpfs", "-o", "size=140m", "tmpfs", pool).RequireSuccess(t)
	t.Cleanup(func() { harness.RunProgram(t, nil, "umount", "--lazy", pool).RequireSuccess(t) })
	testfs.RunScript(t, pool, "truncate -s 1G image && /sbin/mkfs.btrfs -q image >/dev/null && fallocate -l 130M image")
	harness.MountImage(t, pool+"/image", mount, "-o", "nodiscard")
	t.Cleanup(func() { harness.RunProgram(t, nil, "umount", "--lazy", mount) })
	testfs.RunScript(t, mount, "truncate -s 600M disk && sync disk")
	testfs.RunScript(t, pool, "cat /dev/zero >filler 2>/dev/null || true")

	const writerCount, writeCount, slotBytes = 8, 170, 73 * disk.BlockSize
	device, err := disk.Open(mount + "/disk")
	require.NoError(t, err)
	var contents [writerCount][]byte
	var confirmedOffsets [writerCount][]int64
	testfs.RunConcurrently(t, writerCount, func(writer int) error {
		contents[writer] = disk.AllocateAligned([]int{disk.BlockSize, slotBytes}[writer%2])
		copy(contents[writer], testfs.GenerateBytes(writer, len(contents[writer])))
		for index := range writeCount {
			if offset := int64(writer*writeCount+index) * slotBytes; device.WriteAt(contents[writer], offset) == nil {
				confirmedOffsets[writer] = append(confirmedOffsets[writer], offset)
			}
		}
		return nil
	})
	require.NoError(t, device.Close())
	require.NoError(t, os.Remove(pool+"/filler"))
	harness.RunProgram(t, nil, "umount", "--lazy", mount).RequireSuccess(t)
	harness.MountImage(t, pool+"/image", mount, "-o", "ro")
	file := testfs.OpenFile(t, mount+"/disk", os.O_RDONLY)
	for writer, offsets := range confirmedOffsets {
		for _, offset := range offsets {
			stored := disk.AllocateAligned(len(contents[writer]))
			_, err := file.ReadAt(stored, offset)
			require.True(t, err == nil && bytes.Equal(contents[writer], stored), "the confirmed write at offset %d is not stored; the read gives %v", offset, err)
		}
	}
}
