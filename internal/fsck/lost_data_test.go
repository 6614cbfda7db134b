package fsck_test

import (
	"bytes"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

func TestRepairIsolatesAFileThatLostExtents(t *testing.T) {
	t.Parallel()
	endpoints := testvolume.StartStore(t, "")
	image := testvolume.CreateSample(t, endpoints).SaveImage()
	for _, c := range []corruption{
		{name: "corrupt extent block", apply: corruptKeyOf(meta.ClassExtentBlock, "/sparse", 1), path: "/sparse"},
		{name: "missing extent block", apply: deleteKeyOf(meta.ClassExtentBlock, "/sparse", 3), path: "/sparse"},
		{name: "missing inode and entry", apply: deleteFile("/sparse"), path: "/sparse"},
		{name: "corrupt append", apply: corruptFirstKey(meta.ClassAppend), path: "/appended"},
	} {
		t.Run(c.name, func(t *testing.T) {
			v := testvolume.LoadImage(t, endpoints, image)
			number := v.GetInode(c.path).Number
			c.apply(v)
			require.Empty(t, repairVolume(t, v).Violations)
			require.NotContains(t, v.ReadTree(), c.path, "the file reads as intact")
			inode, err := meta.DecodeInode(v.Get(meta.ClassInode.Key(number)))
			require.NoError(t, err)
			require.Equal(t, v.GetInode("/lost+found").Number, inode.Parent)
			require.Equal(t, meta.ConfirmedLoss, inode.LostWrites.State)
		})
	}
}

func TestRepairOfAnEntryKeepsThePreallocation(t *testing.T) {
	t.Parallel()
	v := testvolume.CreateSample(t, testvolume.StartStore(t, ""))
	expected := meta.Preallocation{Ranges: meta.BlockRanges{{Start: 0, End: 16}}, UnwrittenBlocks: 16}
	v.EditInode("/empty", func(inode *meta.Inode) { inode.Preallocation = expected })
	deleteEntries("/empty")(v)
	require.Empty(t, repairVolume(t, v).Violations)
	require.Equal(t, expected, v.GetInode("/empty").Preallocation)
}

func TestRepairSavesALargeRecordInReadableAttributes(t *testing.T) {
	t.Parallel()
	v := testvolume.CreateSample(t, testvolume.StartStore(t, ""))
	key, value := v.GetEntryKey("/small"), bytes.Repeat(garbage, 40_000)
	v.Put(key, value)
	require.Empty(t, repairVolume(t, v).Violations)
	var saved map[string]string
	for _, file := range v.ReadTree() {
		if file.Xattrs[fsck.KeyXattr] == key {
			saved = file.Xattrs
		}
	}
	require.Equal(t, 64<<10, len(saved[fsck.ValueXattr]))
	require.True(t, string(value) == saved[fsck.ValueXattr]+saved[fsck.ValueXattr+".1"])
}

func TestScrubFindsDamageBehindAChunkThatKeepsChanging(t *testing.T) {
	t.Parallel()
	v := testvolume.CreateSample(t, testvolume.StartStore(t, ""))
	chunks := v.GetInode("/medium").FirstExtentBlock
	damagedBlock := chunks[2].Runs[0].Block
	v.OverwriteDisk(int64(damagedBlock)*disk.BlockSize, garbage)
	// Each version of the first chunk is replaced, and its blocks are reused, before the scrub reads it.
	replaceFirstChunk := func() {
		v.EditInode("/medium", func(inode *meta.Inode) {
			inode.FirstExtentBlock[0].Runs = []meta.Run{{Block: inode.FirstExtentBlock[0].Runs[0].Block + 1, Count: chunks[0].CountBlocks()}}
		})
	}
	replaceFirstChunk()
	report, err := fsck.Scrub(t.Context(), v.Client, interceptedDisk{v.Device, damagedBlock, replaceFirstChunk}, fsck.ScrubOptions{})
	require.NoError(t, err)
	require.Len(t, report.Violations, 1)
	require.Contains(t, report.Violations[0].Message, "at offset 131072")
}

// unreadableDisk fails the reads that isFailing selects.
type unreadableDisk struct {
	*disk.Device
	isFailing func(firstBlock, endBlock uint64) bool
}

func (d unreadableDisk) ReadAt(buffer []byte, offset int64) error {
	if first := uint64(offset / disk.BlockSize); d.isFailing(first, first+meta.CountBlocks(len(buffer))) {
		return syscall.EIO
	}
	return d.Device.ReadAt(buffer, offset)
}

func TestScrubTellsAnUnreachableDiskFromDamage(t *testing.T) {
	t.Parallel()
	v := testvolume.CreateSample(t, testvolume.StartStore(t, ""))
	block := v.GetInode("/small").FirstExtentBlock[0].Runs[0].Block
	scrubDisk := func(isFailing func(first, end uint64) bool) (fsck.ScrubReport, error) {
		return fsck.Scrub(t.Context(), v.Client, unreadableDisk{v.Device, isFailing}, fsck.ScrubOptions{})
	}
	_, err := scrubDisk(func(uint64, uint64) bool { return true })
	require.ErrorContains(t, err, "unreachable")

	var failureCount atomic.Int32
	report, err := scrubDisk(func(first, _ uint64) bool { return first == block && failureCount.Add(1) <= 2 })
	require.NoError(t, err)
	require.Empty(t, report.Violations, "a transient error is no damage")

	report, err = scrubDisk(func(first, end uint64) bool { return first <= block && block < end })
	require.NoError(t, err)
	require.True(t, hasViolation(report.Violations, fsck.KindDamagedData, "/small"))
}
