package membership_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// remoteFence hides the fence.LivenessInspector of a method, as if every victim were on another host.
type remoteFence struct{ fence.Method }

func newRemoteConfig(v *memvolume.Volume) membership.Config {
	config := v.NewConfig(nil, nil)
	config.Fence = remoteFence{config.Fence}
	return config
}

// addRetainer returns a fenced incarnation that has a pin and has not closed its writer.
func addRetainer(t *testing.T, v *memvolume.Volume) *membership.Incarnation {
	victim := v.Join(newRemoteConfig(v))
	putKey(t, v, meta.ClassPin.Key(meta.RootInode, victim.ID), nil, 0)
	victim.End()
	members, err := membership.ListMembers(t.Context(), v.Client)
	require.NoError(t, err)
	require.NoError(t, membership.FenceMember(t.Context(), newRemoteConfig(v), members[len(members)-1].Member))
	requireRetentions(t, v, meta.RetainedAreas, meta.RetainedPins, meta.RetainedHorizon)
	return victim
}

func requireRetentions(t *testing.T, v *memvolume.Volume, expected ...meta.RetentionKind) {
	t.Helper()
	retentions, err := membership.ListRetentions(t.Context(), v.Client)
	require.NoError(t, err)
	var kinds []meta.RetentionKind
	for _, retention := range retentions {
		kinds = append(kinds, retention.Kind)
	}
	require.Equal(t, expected, kinds)
}

func TestTimeReleasesNoRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		survivor := v.Join(newRemoteConfig(v))
		victim := addRetainer(t, v)
		sweepAfter := func(delay time.Duration) {
			time.Sleep(delay)
			require.NoError(t, survivor.SweepTombstones(t.Context(), func(context.Context) error { return nil }))
		}
		sweepAfter(0)
		sweepAfter(2 * time.Hour)
		requireRetentions(t, v, meta.RetainedAreas, meta.RetainedPins, meta.RetainedHorizon)

		require.NoError(t, victim.CloseForRejoin(t.Context()))
		requireRetentions(t, v, meta.RetainedPins, meta.RetainedHorizon)
		require.Equal(t, 1, v.CountKeys(meta.ClassPin))
		require.NoError(t, victim.Close(t.Context()))
		requireRetentions(t, v)
		require.Zero(t, v.CountKeys(meta.ClassPin))
	})
}

func TestJoinSkipsTheDiskSlotOfARevokedWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		victim := addRetainer(t, v)
		putKey(t, v, meta.ClassIncarnation.Key(), meta.EncodeCounter(victim.ID+v.CountSlots()-1, meta.FormatVersion), 0)
		require.Equal(t, victim.ID+v.CountSlots()+1, v.Join(newRemoteConfig(v)).ID)
	})
}

func TestRecoveryReleasesPinsAndKeepsAreas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		addRetainer(t, v)
		require.NoError(t, admin.RecoverVolume(t.Context(), newRemoteConfig(v)))
		requireRetentions(t, v, meta.RetainedAreas)
		require.Zero(t, v.CountKeys(meta.ClassPin))
	})
}
