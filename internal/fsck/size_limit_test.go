package fsck_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

func TestRepairOfAppendsPastTheSizeLimitIsPermanent(t *testing.T) {
	t.Parallel()
	endpoints := testvolume.StartStore(t, "")
	sample := testvolume.CreateSample(t, endpoints)
	image, originalBlocks, original := sample.SaveImage(), collectStoredBlocks(t, sample), sample.GetInode("/appended")
	for name, c := range map[string]struct{ storedSize, expectedSize uint64 }{
		"inode past the limit":         {meta.MaxFileSize + 15, meta.MaxFileSize},
		"second append past the limit": {meta.MaxFileSize - 6, meta.MaxFileSize - 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := testvolume.LoadImage(t, endpoints, image)
			v.EditInode("/appended", func(inode *meta.Inode) { inode.Size = c.storedSize })
			require.NotEmpty(t, v.Check().Violations)
			require.Empty(t, repairVolume(t, v).Violations)
			require.Subset(t, slices.Collect(maps.Keys(collectStoredBlocks(t, v))), slices.Collect(maps.Keys(originalBlocks)))

			v.Use(func(*headless.Node) { v.WaitForPendingWork() })
			require.Empty(t, v.Check().Violations)
			repaired := v.GetInode("/appended")
			require.Equal(t, c.expectedSize, repaired.Size)
			require.Equal(t, original.FirstExtentBlock, repaired.FirstExtentBlock)
		})
	}
}
