package membership_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// interruptRecovery cancels a recovery of v when it writes its stamps, which precedes its commit of the volume record.
func interruptRecovery(t *testing.T, v *memvolume.Volume) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config, writeCount := v.NewConfig(nil, nil), 0
	config.RecoveryDisk = interceptedDisk{v.Disk, func() error {
		if writeCount++; writeCount == 2 {
			cancel()
		}
		return nil
	}}
	require.Error(t, admin.RecoverVolume(ctx, config))
	require.ErrorIs(t, membership.CheckNotRestored(t.Context(), v.Client, v.Disk, v.Volume), membership.ErrStoreRestored)
}

func TestOnlyAMemberOfAnotherStoreCopyCountsAsLostWrites(t *testing.T) {
	writeAndLeave := func(t *testing.T, v *memvolume.Volume) {
		var err error
		v.Volume, _, err = meta.ReadVolume(t.Context(), v.Client)
		require.NoError(t, err)
		member := v.Join(v.NewConfig(nil, nil))
		member.TryAdvanceGeneration(t.Context())
		require.NoError(t, writeDataBlock(member))
		member.TryRecordLeave(t.Context())
		require.NoError(t, member.Close(t.Context()))
	}
	for name, test := range map[string]struct {
		prepare       func(t *testing.T, other, recovered *memvolume.Volume)
		hasLostWrites bool
	}{
		"interrupted recoveries": {func(t *testing.T, _, recovered *memvolume.Volume) {
			interruptRecovery(t, recovered)
			interruptRecovery(t, recovered)
		}, false},
		"member before an interrupted recovery": {func(t *testing.T, other, recovered *memvolume.Volume) {
			writeAndLeave(t, other)
			interruptRecovery(t, recovered)
		}, true},
		"member after the recovery of another copy": {func(t *testing.T, other, recovered *memvolume.Volume) {
			interruptRecovery(t, recovered)
			require.NoError(t, admin.RecoverVolume(t.Context(), other.NewConfig(nil, nil)))
			writeAndLeave(t, other)
		}, true},
		"member whose stamp a recovery overwrites": {func(t *testing.T, other, recovered *memvolume.Volume) {
			config, writeCount := recovered.NewConfig(nil, nil), 0
			member := other.Join(other.NewConfig(nil, nil))
			defer member.End()
			recoveryBlock := disk.AllocateAligned(disk.BlockSize)
			config.RecoveryDisk = interceptedDisk{recovered.Disk, func() error {
				if writeCount++; writeCount == 2 { // The member reads the recovery block as it was before the first write.
					require.NoError(t, recovered.Disk.ReadAt(recoveryBlock, meta.RecoveryBlockOffset))
					require.NoError(t, recovered.Disk.WriteAt(disk.AllocateAligned(disk.BlockSize), meta.RecoveryBlockOffset))
					require.NoError(t, member.AdvanceGeneration(t.Context()))
					require.NoError(t, recovered.Disk.WriteAt(recoveryBlock, meta.RecoveryBlockOffset))
				}
				return nil
			}}
			require.NoError(t, admin.RecoverVolume(t.Context(), config))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				other, recovered := formatStoreCopies(t)
				test.prepare(t, other, recovered)
				require.NoError(t, admin.RecoverVolume(t.Context(), recovered.NewConfig(nil, nil)))
				volume, _, err := meta.ReadVolume(t.Context(), recovered.Client)
				require.NoError(t, err)
				require.Equal(t, test.hasLostWrites, volume.MayHaveReusedBlocks)
			})
		})
	}
}
