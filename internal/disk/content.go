package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

// probeLength is the number of bytes that DescribeContent examines at each end of the disk.
// RAID members, ZFS and the backup GPT keep metadata at the end.
const probeLength = 1 << 20

var signatures = []struct {
	offset      int
	magic       string
	description string
}{
	{0, superblockMagic, "a leasefs volume"},
	{0, "XFSB", "an XFS file system"},
	{0, "LUKS\xba\xbe", "a LUKS volume"},
	{0, "QFI\xfb", "a qcow2 image"},
	{3, "NTFS    ", "an NTFS file system"},
	{512, "LABELONE", "an LVM physical volume"},
	{512, "EFI PART", "a GPT partition table"},
	{4086, "SWAPSPACE2", "a swap area"},
	{4096, "\xfc\x4e\x2b\xa9", "a RAID member"},
	{8192, "OCFSV2", "an OCFS2 file system"},
	{65536, "\x01\x16\x19\x70", "a GFS2 file system"},
	{65600, "_BHRfS_M", "a Btrfs file system"},
	{1080, "\x53\xef", "an ext4 file system"},
	{510, "\x55\xaa", "an MBR partition table or a FAT file system"},
}

// readUpToEnd is ReadAt for a buffer that may extend beyond size, which need not be aligned.
func (d *Device) readUpToEnd(buffer []byte, offset, size int64) error {
	if d.IsRemote() {
		return d.remote.ReadAt(buffer[:min(int64(len(buffer)), size-offset)], offset)
	}
	length, err := d.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) || offset+int64(length) == size {
		return nil
	}
	return err
}

// DescribeContent returns "" if the first and last MiB of the disk are zero. Otherwise it returns
// a noun phrase for the content, such as "an ext4 file system" or "non-zero data".
func (d *Device) DescribeContent() (string, error) {
	size, err := d.Size()
	if err != nil {
		return "", err
	}
	tailOffset := max(0, size-probeLength+BlockSize-1) / BlockSize * BlockSize
	for _, offset := range []int64{0, tailOffset} {
		data := AllocateAligned(probeLength)
		if err := d.readUpToEnd(data, offset, size); err != nil {
			return "", fmt.Errorf("examine the disk at offset %d: %w", offset, err)
		}
		for _, signature := range signatures {
			if offset == 0 && bytes.HasPrefix(data[signature.offset:], []byte(signature.magic)) {
				return signature.description, nil
			}
		}
		if slices.Max(data) != 0 {
			return "non-zero data", nil
		}
	}
	return "", nil
}
