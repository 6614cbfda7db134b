package membership_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

type detectingFence struct {
	fence.Method
	hasOtherWriter bool
}

func (f detectingFence) HasOtherWriter([]fence.Identity) (bool, error) { return f.hasOtherWriter, nil }

func TestRecoveryRefusesOlderNodesThatJoinedAfterTheBackup(t *testing.T) {
	for name, test := range map[string]struct {
		isFormat1, hasJoined, assumesFenced, hasDetector, isRunning bool
		slotID                                                      uint64
		expectedErr                                                 error
	}{
		"no join":                 {},
		"join":                    {hasJoined: true, expectedErr: membership.ErrUnrecordedNodes},
		"format 1":                {isFormat1: true, expectedErr: membership.ErrUnrecordedNodes},
		"--assume-fenced":         {hasJoined: true, assumesFenced: true},
		"later conversion":        {hasJoined: true, slotID: olderIncarnation + 1},
		"join after a conversion": {hasJoined: true, slotID: olderIncarnation - 1, expectedErr: membership.ErrUnrecordedNodes},
		"file fence, node exited": {hasJoined: true, hasDetector: true},
		"file fence, node runs":   {hasJoined: true, hasDetector: true, isRunning: true, expectedErr: membership.ErrUnrecordedNodes},
		"file fence, no join, a fenced node runs": {hasDetector: true, isRunning: true},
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
				if slot := (meta.MemberSlot{Member: meta.Member{Incarnation: test.slotID, HasMarker: true}}); test.slotID != 0 {
					value, err := v.EncodeMemberSlot(slot)
					require.NoError(t, err)
					require.NoError(t, writer.Write(slot.GetOffset(), [][]byte{value}))
				}
				if config.AssumesFenced = test.assumesFenced; test.hasDetector {
					config.Fence = detectingFence{config.Fence, test.isRunning}
				}
				require.ErrorIs(t, admin.RecoverVolume(t.Context(), config), test.expectedErr)
			})
		})
	}
}
