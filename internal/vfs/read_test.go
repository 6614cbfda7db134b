package vfs_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// corruptingDisk takes 10 ms for a read, and flips a bit wherever it returns pattern.
type corruptingDisk struct {
	chunkio.Disk
	pattern []byte
}

func (d corruptingDisk) ReadAt(buffer []byte, offset int64) error {
	time.Sleep(10 * time.Millisecond)
	err := d.Disk.ReadAt(buffer, offset)
	if index := bytes.Index(buffer, d.pattern); index >= 0 {
		buffer[index] ^= 1
	}
	return err
}

func TestCorruptChunkInReadaheadFailsOnlyItsOwnRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount, corruptIndex = 32, 5
		v, ctx := memvolume.Format(t, 64), t.Context()
		output, inode := createFile(t, startNode(t, v, nil), "file")
		for index := range uint64(chunkCount) {
			require.NoError(t, output.Write(ctx, index*meta.ChunkSize, model.GetData(index, meta.ChunkSize), vfs.WriteOptions{}))
		}
		require.NoError(t, output.Flush(ctx, 0))
		reader, err := vfs.Start(ctx, vfs.Config{
			Membership: v.NewConfig(nil, nil), Volume: v.Volume, Kernel: cachelessKernel{}, WallClock: time.Now,
			Disk: corruptingDisk{v.Disk, model.GetData(corruptIndex, meta.ChunkSize)},
		})
		require.NoError(t, err)
		defer func() { assert.NoError(t, reader.Close(context.Background())) }()

		input := openFile(t, reader, inode, vfs.OpenOptions{})
		for index := range chunkCount {
			if index != corruptIndex {
				requireContent(t, input, index*meta.ChunkSize, model.GetData(uint64(index), meta.ChunkSize))
				continue
			}
			_, err := input.Read(ctx, corruptIndex*meta.ChunkSize, make([]byte, meta.ChunkSize))
			require.ErrorContains(t, err, "checksum mismatch")
		}
	})
}
