package meta_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

func TestCheckRecordAgreesWithTheDecoders(t *testing.T) {
	for name, class := range map[string]meta.Class{
		"inode": meta.ClassInode, "entry": meta.ClassEntry, "page": meta.ClassExtentBlock, "append": meta.ClassAppend,
		"directory time": meta.ClassDirectoryTime, "area owner": meta.ClassAreaOwner, "merge state": meta.ClassMergeState,
		"space log": meta.ClassFreeLog, "advisory locks": meta.ClassAdvisory, "member": meta.ClassMember,
		"bitmap": meta.ClassAreaBitmap, "usage page": meta.ClassAreaUsage, "number": meta.ClassHorizon,
	} {
		c := binaryCodecs[name]
		for index := range min(len(c.sample), 128) {
			for _, replacement := range [][]byte{nil, {0}, {1}, {0x7f}, {0xff}} {
				value := append(append(c.sample[:index:index], replacement...), c.sample[index+1:]...)
				err := testVolume.CheckRecord(kv.Pair{Key: class.Key(testNumber), Value: value, ModRevision: testRevision})
				require.Equal(t, c.check(t, value) == nil, err == nil, "%s %x", name, value)
			}
		}
	}
}

// planPublication returns the writes with which a close publishes a small file.
func planPublication() *kv.Operation {
	operation, inode := &kv.Operation{}, sampleInode.Clone()
	inode.Xattrs = nil
	meta.PutInode(operation, inode)
	operation.Put(meta.ClassAllocationLog.Key(1, 1), meta.EncodeRuns(sampleRuns))
	return operation
}

func TestCheckOfAPublicationDoesNotAllocate(t *testing.T) {
	operation := planPublication()
	require.Zero(t, testing.AllocsPerRun(10, func() { require.NoError(t, operation.CheckValues(testVolume.CheckRecord)) }))
}

func BenchmarkCheckPublication(b *testing.B) {
	operation := planPublication()
	for b.Loop() {
		_ = operation.CheckValues(testVolume.CheckRecord)
	}
}
