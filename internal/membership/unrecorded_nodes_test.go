package membership_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestRecoveryRefusesOlderNodesThatJoinedAfterTheBackup(t *testing.T) {
	for name, test := range map[string]struct {
		isFormat1, hasJoined, assumesFenced, isRepairSlot bool
		slotID                                            uint64
		expectedErr                                       error
	}{
		"no join":                 {expectedErr: membership.ErrUnrecordedNodes},
		"join":                    {hasJoined: true, expectedErr: membership.ErrUnrecordedNodes},
		"format 1":                {isFormat1: true, expectedErr: membership.ErrUnrecordedNodes},
		"--assume-fenced":         {hasJoined: true, assumesFenced: true},
		"later conversion":        {hasJoined: true, slotID: olderIncarnation + 1},
		"later repair":            {hasJoined: true, slotID: olderIncarnation + 1, isRepairSlot: true, expectedErr: membership.ErrUnrecordedNodes},
		"join after a conversion": {hasJoined: true, slotID: olderIncarnation - 1, expectedErr: membership.ErrUnrecordedNodes},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 4)
				if v.FormatVersion = 2; test.isFormat1 {
					v.FormatVersion = 1
				}
				putKey(t, v, meta.ClassVolume.Key(), v.Encode(), 0)
				config := v.NewConfig(nil, nil)
				writer, err := config.Fence.Attach(t.Context(), olderIncarnation)
				require.NoError(t, err)
				if stamp := (meta.GenerationStamp{Generation: 1, LastIncarnation: olderIncarnation}); test.hasJoined {
					require.NoError(t, writer.Write(stamp.GetOffset(), [][]byte{v.EncodeStamp(stamp)}))
				}
				if slot := (meta.MemberSlot{Member: meta.Member{Incarnation: test.slotID, HasMarker: true, IsOfflineCommand: test.isRepairSlot}}); test.slotID != 0 {
					value, err := v.EncodeMemberSlot(slot)
					require.NoError(t, err)
					require.NoError(t, writer.Write(v.GetSlotOffset(slot.Incarnation), [][]byte{value}))
				}
				config.AssumesFenced = test.assumesFenced
				require.ErrorIs(t, admin.RecoverVolume(t.Context(), config), test.expectedErr)
			})
		})
	}
}
