package vfs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/testfs"
)

// The volume has more areas than one search offers as candidates.
func TestOneWriteCanUseAllFreeBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 80), t.Context()
		output, number := createFile(t, startNode(t, v, nil), "output")
		usage, err := alloc.ReadUsage(ctx, v.Client)
		require.NoError(t, err)
		expected := testfs.GenerateBytes(1, int(usage.TotalBlocks-usage.UsedBlocks)*disk.BlockSize)
		require.NoError(t, output.Write(ctx, 0, expected, vfs.WriteOptions{}))
		require.NoError(t, output.Flush(ctx, 0))
		requireContent(t, openFile(t, startNode(t, v, nil), number, vfs.OpenOptions{}), 0, expected)
	})
}
