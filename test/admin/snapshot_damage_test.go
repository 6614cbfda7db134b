package admin

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

// findSegment returns the first segment with records of class in the only snapshot.
func (v sampleVolume) findSegment(class meta.Class) kv.Pair {
	id := meta.GetKeyNumber(v.List(meta.ClassSnapshot.Key())[0].Key, 0)
	return v.List(meta.ClassSnapshotSegment.Key(id) + class.Key())[0]
}

// truncateSnapshotRecord cuts the last byte off the first record of class, and keeps the segment's checksum valid.
func (v sampleVolume) truncateSnapshotRecord(class meta.Class) {
	segment := v.findSegment(class)
	pairs, err := meta.DecodeSegment(segment)
	require.NoError(v.t, err)
	pairs[0].Value = pairs[0].Value[:len(pairs[0].Value)-1]
	var encoder meta.SegmentEncoder
	for _, pair := range pairs {
		encoder.AddPair(pair)
	}
	v.Put(encoder.TakeSegment(meta.GetKeyNumber(segment.Key, 0)))
}

func TestDamagedSnapshots(t *testing.T) {
	runWithSample := newSampleRunner(t, "")
	runWithSample("create refuses corrupt directory times", func(t *testing.T, v sampleVolume) {
		v.Put(meta.ClassDirectoryTime.Key(v.GetInode("/outer").Number), []byte{0xff})
		v.runCommand("snapshot", "create", "sample").RequireFailure(t, "corrupt", "leasefs fsck")
	})
	runWithSample("a restore repairs corrupt directory times", func(t *testing.T, v sampleVolume) {
		v.createSnapshot()
		v.truncateSnapshotRecord(meta.ClassDirectoryTime)
		v.runCommand("fsck", "--checksums").RequireFailure(t, "damaged-snapshot")
		v.runCommand("snapshot", "restore", "sample").RequireSuccess(t)
		require.Equal(t, v.expectedTree["/medium"], v.ReadTree()["/medium"])
	})
	runWithSample("a corrupt extent block stops a restore before any change", func(t *testing.T, v sampleVolume) {
		v.runCommand("snapshot", "create", "sample").RequireSuccess(t)
		v.truncateSnapshotRecord(meta.ClassExtentBlock)
		v.runCommand("snapshot", "restore", "sample").RequireFailure(t, "corrupt")
		require.Equal(t, v.expectedTree, v.ReadTree())
	})
	runWithSample("a restore whose repair fails leaves a usable volume", func(t *testing.T, v sampleVolume) {
		v.Use(v.overwriteFreeBlocks)
		chunks := v.GetInode("/filler").FirstExtentBlock[:4]
		v.EditInode("/empty", func(inode *meta.Inode) {
			inode.FirstExtentBlock, inode.Size, inode.Blocks = chunks, 4*meta.ChunkSize, meta.CountBlocks(4*meta.ChunkSize)
		})
		v.runCommand("snapshot", "create", "sample").RequireSuccess(t)
		v.runCommand("snapshot", "restore", "sample").RequireFailure(t, "grow the volume")
		v.runCommand("grow", "--new-size", "24MiB").RequireSuccess(t)
		v.runCommand("fsck", "--repair").RequireSuccess(t)
	})
	runWithSample("data that a current file shares", func(t *testing.T, v sampleVolume) {
		v.runCommand("snapshot", "create", "sample").RequireSuccess(t)
		v.OverwriteDisk(int64(v.GetInode("/medium").FirstExtentBlock[1].Runs[0].Block)*disk.BlockSize, []byte("damage"))
		v.runCommand("fsck", "--checksums").RequireFailure(t, "damaged-snapshot")
	})
	for _, class := range []meta.Class{meta.ClassAppend, meta.ClassEntry, meta.ClassExtentBlock, meta.ClassDirectoryTime} {
		runWithSample(fmt.Sprint("mount without the segment of class ", class), func(t *testing.T, v sampleVolume) {
			v.runCommand("snapshot", "create", "sample").RequireSuccess(t)
			v.Delete(v.findSegment(class).Key)
			mount := mountSnapshot(t, "sample", getVolumeFlags(v.Volume)...)
			for _, name := range []string{"/medium", "/sparse", "/appended", "/outer/inner/nested"} {
				content, err := os.ReadFile(mount + name)
				mayFail := class == meta.ClassEntry || (class != meta.ClassDirectoryTime && slices.Contains([]string{"/sparse", "/appended"}, name))
				if !mayFail || !errors.Is(err, syscall.EIO) {
					require.NoError(t, err)
					require.Equal(t, v.expectedTree[name].Content, testvolume.Digest(content), name)
				}
			}
		})
	}
	for name, damage := range map[string]func(v sampleVolume, key string){
		"corrupt": func(v sampleVolume, key string) { v.Put(key, []byte("{")) },
		"missing": func(v sampleVolume, key string) { v.Delete(key) },
	} {
		runWithSample("repair of a "+name+" record", func(t *testing.T, v sampleVolume) {
			v.createSnapshot()
			key := v.List(meta.ClassSnapshot.Key())[0].Key
			damage(v, key)
			require.Empty(t, decodeJSON[fsck.Report](t, v.runCommand("fsck", "--repair", "--checksums", "--json").RequireSuccess(t)).Violations)
			v.Use(v.overwriteFreeBlocks)
			mount := mountSnapshot(t, fmt.Sprintf("recovered-%x", meta.GetKeyNumber(key, 0)), getVolumeFlags(v.Volume)...)
			require.Equal(t, v.expectedTree, readMountedTree(t, mount))
		})
	}
}
