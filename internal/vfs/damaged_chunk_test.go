package vfs_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestWriteToPartOfADamagedChunkFailsAtOnce(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 8), t.Context()
		creator, number := createFile(t, startNode(t, v, nil), "file")
		require.NoError(t, creator.Write(ctx, 0, make([]byte, meta.ChunkSize), synchronousWrite))
		block := readRecord(t, v, number).FirstExtentBlock[0].Runs[0].Block
		require.NoError(t, v.Disk.WriteAt(testfs.GenerateBytes(1, disk.BlockSize), int64(block*disk.BlockSize)))
		writer := openFile(t, startNode(t, v, nil), number, writable)
		if writer.Write(ctx, 1, []byte("x"), vfs.WriteOptions{}) == nil {
			require.ErrorIs(t, writer.Flush(ctx, 0), chunkio.ErrChecksum)
			violation = errors.New("the write was accepted, and only the close has failed")
		}
	})
	knownbug.ExpectViolation(t, "L160", "the write was accepted", violation)
}
