package testvolume

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Record is a stored pair. Its key is bytes, so that JSON preserves it.
type Record struct {
	Key, Value []byte
	Revision   int64
}

// Image is a copy of a volume that does not depend on a key store.
type Image struct {
	// Records are in the order of their revisions.
	Records  []Record
	DiskSize int64
	// Blocks has the blocks of the disk that are not all zeros, without trailing zeros.
	Blocks map[int64][]byte
}

// SaveImage copies a volume that has no members.
func (v *Volume) SaveImage() Image {
	content, err := os.ReadFile(v.Device.Path())
	require.NoError(v.t, err)
	image := Image{DiskSize: int64(len(content)), Blocks: map[int64][]byte{}}
	zeros := make([]byte, disk.BlockSize)
	for block := range image.DiskSize / disk.BlockSize {
		if data := content[block*disk.BlockSize:][:disk.BlockSize]; !bytes.Equal(data, zeros) {
			image.Blocks[block] = bytes.TrimRight(data, "\x00")
		}
	}
	for pair, err := range v.Client.Scan(v.t.Context(), kv.Span{Start: "\x00", End: "\xff"}) {
		require.NoError(v.t, err)
		image.Records = append(image.Records, Record{[]byte(pair.Key), pair.Value, pair.ModRevision})
	}
	slices.SortStableFunc(image.Records, func(x, y Record) int { return cmp.Compare(x.Revision, y.Revision) })
	return image
}

// LoadImage returns a new volume with the content of image. Its revisions differ, but have the same
// order and the same equalities.
func LoadImage(t *testing.T, endpoints []string, image Image) *Volume {
	file, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(image.DiskSize))
	for block, data := range image.Blocks {
		_, err := file.WriteAt(data, block*disk.BlockSize)
		require.NoError(t, err)
	}
	v := Connect(t, endpoints, file.Name())
	newRevisions := map[int64]int64{}
	for remaining := image.Records; len(remaining) > 0; {
		revision := remaining[0].Revision
		newRevisions[revision] = v.Apply(func(operation *kv.Operation) {
			for ; len(remaining) > 0 && remaining[0].Revision == revision; remaining = remaining[1:] {
				operation.Put(string(remaining[0].Key), remaining[0].Value)
			}
		})
	}
	state, err := meta.DecodeMergeState(v.Get(meta.ClassMergeState.Key()))
	require.NoError(t, err)
	var freeBound int64
	for oldRevision, newRevision := range newRevisions {
		if oldRevision <= state.FreeBound {
			freeBound = max(freeBound, newRevision)
		}
	}
	state.FreeBound = freeBound
	v.Put(meta.ClassMergeState.Key(), state.Encode())
	v.restoreDirectoryTimes(image)
	return v
}

// restoreDirectoryTimes replaces the times that depend on the image's revisions with explicit ones.
func (v *Volume) restoreDirectoryTimes(image Image) {
	pairs := map[string]kv.Pair{}
	for _, record := range image.Records {
		pairs[string(record.Key)] = kv.Pair{Key: string(record.Key), Value: record.Value, ModRevision: record.Revision}
	}
	for key, pair := range pairs {
		if directory := meta.GetKeyNumber(key, 0); key == meta.ClassDirectoryTime.Key(directory) {
			times, err := meta.DecodeDirectoryTime(pair, pairs[meta.ClassLateChange.Key(directory)])
			if require.NoError(v.t, err); times.Base != 0 {
				v.Put(key, times.Encode())
			}
		}
	}
}
