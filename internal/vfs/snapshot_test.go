package vfs_test

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

const areaBytes = memvolume.AreaBlocks * disk.BlockSize

// The first use of the compressor and decompressor creates channels, which must not belong to a synctest bubble.
func init() { meta.Volume{}.AddHolds(nil, []kv.Pair{{Value: meta.EncodeHold(meta.Bitmap{0})}}) }

// memoryImage is a snapshot.Image of the files of a volume.
type memoryImage []kv.Pair

// copyImage requires that no file changes.
func copyImage(t *testing.T, v *memvolume.Volume) (image memoryImage) {
	for _, class := range append([]meta.Class{meta.ClassSnapshotCreator}, meta.FileClasses...) {
		for pair, err := range v.Client.Scan(t.Context(), class.GetSpan()) {
			require.NoError(t, err)
			image = append(image, pair)
		}
	}
	return image
}

func (memoryImage) Close() error { return nil }

func (i memoryImage) Scan(_ context.Context, span kv.Span) iter.Seq2[kv.Pair, error] {
	return func(yield func(kv.Pair, error) bool) {
		for _, pair := range i {
			if pair.Key >= span.Start && pair.Key < span.End && !yield(pair, nil) {
				return
			}
		}
	}
}

func createSnapshot(t *testing.T, v *memvolume.Volume) {
	_, err := snapshot.Create(t.Context(), v.Client, "snapshot", func(func() error) (snapshot.Image, error) { return copyImage(t, v), nil })
	require.NoError(t, err)
}

func TestSpaceIsReusedWhileASnapshotIsBeingCreated(t *testing.T) {
	t.Parallel()
	for _, delays := range [][2]time.Duration{{0, 0}, {600 * time.Millisecond, 0}, {3100 * time.Millisecond, 0}, {0, 10 * time.Second}} {
		imageDelay, reportDelay := delays[0], delays[1]
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 8), t.Context()
			fs := startNode(t, v, nil)
			writeFile := func(seed, size uint64) uint64 {
				handle, number := createFile(t, fs, fmt.Sprint(seed))
				defer handle.Close()
				require.NoError(t, handle.Write(ctx, 0, model.GetData(seed, size), vfs.WriteOptions{IsSynchronous: true}))
				return number
			}
			var image memoryImage
			var keptNumber uint64
			record, err := snapshot.Create(ctx, v.Client, "snapshot", func(reportStart func() error) (snapshot.Image, error) {
				time.Sleep(imageDelay)
				keptNumber = writeFile(0, areaBytes/4) // Its allocation follows the creator's key, and is not yet merged.
				image = copyImage(t, v)
				_, err := fs.SetAttributes(ctx, keptNumber, vfs.AttributeChange{Size: new(uint64(0))})
				require.NoError(t, err)
				time.Sleep(reportDelay)
				require.NoError(t, reportStart())
				time.Sleep(3 * time.Second)
				for seed := uint64(1); seed <= 4; seed++ {
					writeFile(seed, 8*areaBytes-areaBytes/4)
					require.NoError(t, fs.Remove(ctx, meta.RootInode, fmt.Sprint(seed), false))
				}
				return image, nil
			})
			require.NoError(t, err)
			pair, err := snapshot.ReadKey(ctx, image, meta.ClassInode.Key(keptNumber))
			require.NoError(t, err)
			kept, err := meta.DecodeInode(pair)
			require.NoError(t, err)
			_, err = chunkio.Read(v.Disk, kept.FirstExtentBlock)
			require.NoError(t, err)

			time.Sleep(10 * time.Second)
			usage, err := fs.GetUsage(ctx)
			require.NoError(t, err)
			require.EqualValues(t, areaBytes/4, record.ReferencedBytes)
			require.EqualValues(t, memvolume.AreaBlocks/4, usage.UsedBlocks, "no provisional hold remains")
		})
	}
}
