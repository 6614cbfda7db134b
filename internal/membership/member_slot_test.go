package membership_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// addMemberRecords occupies the slots of count ids from firstID, and makes the last of them the last one issued.
func addMemberRecords(t *testing.T, v *memvolume.Volume, firstID, count uint64) {
	for id := firstID; id < firstID+count; id++ {
		putKey(t, v, meta.ClassMember.Key(id), meta.Member{Incarnation: id, HasMarker: true}.Encode(), 0)
	}
	putKey(t, v, meta.ClassIncarnation.Key(), meta.EncodeCounter(firstID+count-1, meta.FormatVersion), 0)
}

func formatNewVolume(t *testing.T) *memvolume.Volume {
	record, err := meta.NewVolume(meta.MinDiskSize)
	require.NoError(t, err)
	record.UUID = [16]byte{1} // Two calls return copies of one store.
	return memvolume.FormatWithRecord(t, record)
}

func TestRecoveryFencesMoreMembersThanTheBaseSlotsHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, restored := formatNewVolume(t), formatNewVolume(t)
		restored.Disk = original.Disk
		var members []*membership.Incarnation
		for range meta.BaseSlotCount + 8 {
			member := original.Join(original.NewConfig(nil, nil))
			require.NoError(t, member.AdvanceGeneration(t.Context()))
			members = append(members, member)
		}
		require.NoError(t, admin.RecoverVolume(t.Context(), restored.NewConfig(nil, nil)))
		for _, member := range members {
			require.ErrorIs(t, member.Writer.Write(int64(original.GetFirstBlock(0))*disk.BlockSize, [][]byte{{1}}), fence.ErrFenced, "incarnation %d", member.ID)
		}
	})
}

func TestEachSlotHasItsOwnReservedBlock(t *testing.T) {
	volume, err := meta.NewVolume(meta.MinDiskSize)
	require.NoError(t, err)
	require.GreaterOrEqual(t, volume.CountSlots(), uint64(1024))
	require.Equal(t, volume.CountSlots(), meta.GetSuperblockVolume(disk.Superblock{FormatVersion: volume.FormatVersion}).CountSlots())
	require.EqualValues(t, meta.BaseSlotCount, meta.GetSuperblockVolume(disk.Superblock{FormatVersion: 3}).CountSlots())
	offsets := map[int64]bool{}
	for id := range volume.CountSlots() {
		offset := volume.GetSlotOffset(id)
		require.True(t, offset >= meta.MemberSlotsOffset && offset < int64(volume.GetFirstBlock(0))*disk.BlockSize, "slot %d is at offset %d", id, offset)
		require.False(t, offset >= meta.StampOffset && offset < meta.StampOffset+meta.StampLength, "slot %d overlaps the stamps", id)
		offsets[offset] = true
	}
	require.Len(t, offsets, int(volume.CountSlots()))
}

func TestJoinIsRefusedWithoutAFreeSlot(t *testing.T) {
	for expectedMessage, format := range map[string]func(*testing.T) *memvolume.Volume{
		"supports 192 nodes": func(t *testing.T) *memvolume.Volume { return memvolume.Format(t, 4) }, "supports 1216 nodes": formatNewVolume,
	} {
		synctest.Test(t, func(t *testing.T) {
			v := format(t)
			victim := addRetainer(t, v)
			addMemberRecords(t, v, victim.ID+1, v.CountSlots()-1)
			_, err := membership.Join(t.Context(), newRemoteConfig(v), v.Volume)
			require.ErrorIs(t, err, membership.ErrNoMemberSlot)
			require.ErrorContains(t, err, expectedMessage)
			require.EqualValues(t, v.CountSlots()-1, v.CountKeys(meta.ClassMember))

			require.NoError(t, victim.Close(t.Context()))
			require.Equal(t, victim.ID+v.CountSlots(), v.Join(newRemoteConfig(v)).ID)
		})
	}
}

func TestReloadNeedsNoFreeSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		predecessor := v.Join(v.NewConfig(nil, nil))
		addMemberRecords(t, v, predecessor.ID+1, v.CountSlots()-1)
		require.NoError(t, predecessor.Retire(t.Context()))
		config := v.NewConfig(nil, nil)
		config.Predecessor = predecessor.ID
		require.Equal(t, predecessor.ID+v.CountSlots(), v.Join(config).ID)
	})
}

func TestConcurrentJoinsDoNotShareASlot(t *testing.T) {
	for name, joinCompetingNode := range map[string]func(*testing.T, *memvolume.Volume) *membership.Incarnation{
		"member": func(_ *testing.T, v *memvolume.Volume) *membership.Incarnation { return v.Join(newRemoteConfig(v)) }, "fenced writer": addRetainer,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 4)
				config := v.NewConfig(nil, nil)
				config.Fence = remoteFence{&memdisk.Port{Disk: v.Disk, OnAttach: func(id uint64) {
					putKey(t, v, meta.ClassIncarnation.Key(), meta.EncodeCounter(id+v.CountSlots()-1, meta.FormatVersion), 0)
					require.Equal(t, id+v.CountSlots(), joinCompetingNode(t, v).ID)
				}}}
				_, err := membership.Join(t.Context(), config, v.Volume)
				require.ErrorIs(t, err, membership.ErrNoMemberSlot)
			})
		})
	}
}
