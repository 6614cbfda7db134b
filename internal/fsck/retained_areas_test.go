package fsck_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

func TestRepairKeepsRetainedAreasAndWritesElsewhere(t *testing.T) {
	t.Parallel()
	const retainer = 1
	v := createOverlappingSample(t, testvolume.StartStore(t, ""))
	record, _, err := meta.ReadVolume(t.Context(), v.Client)
	require.NoError(t, err)
	retainedCount := record.AreaCount / 2
	for area := range retainedCount {
		v.Put(meta.ClassAreaOwner.Key(area), meta.AreaOwner{Incarnation: retainer}.Encode())
	}
	v.Put(meta.RetainedAreas.GetKey(retainer), []byte("corrupt"))
	readRetainedAreas := func() string {
		blocks := disk.AllocateAligned(int(retainedCount*record.AreaBlocks) * disk.BlockSize)
		require.NoError(t, v.Device.ReadAt(blocks, firstDataOffset))
		return testvolume.Digest(blocks)
	}
	expected, hasWrittenData := readRetainedAreas(), false
	report, err := fsck.Repair(t.Context(), v.Client, v.Device, interceptWrites(v, true, func() error {
		hasWrittenData = true
		return nil
	}))
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.True(t, hasWrittenData)
	require.Equal(t, expected, readRetainedAreas())
	// The node that has written the sample had the same id, and may have left an area of its own.
	ownerByArea := meta.FindRetainedAreas(v.List(meta.ClassAreaOwner.Key()), v.List(meta.ClassRetention.Key()))
	for area := range retainedCount {
		require.EqualValues(t, retainer, ownerByArea[area], "area %d", area)
	}
}
