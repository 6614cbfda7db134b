package membership_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// keyListFence has a disk that lists only the reservation keys of registered.
type keyListFence struct {
	*fakeReservation
	registered []*membership.Incarnation
}

func (f keyListFence) CheckLivePeer(_ context.Context, peer fence.Identity) error {
	if slices.ContainsFunc(f.registered, func(member *membership.Incarnation) bool {
		return slices.Equal(member.Fence.(keyListFence).Identity(), peer)
	}) {
		return nil
	}
	return fence.ErrPeerKeyMissing
}

func TestMemberWithoutAKeyBlocksNoJoinOnTheSameDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		newConfig := func(hostname string, registered ...*membership.Incarnation) membership.Config {
			config := v.NewConfig(nil, nil)
			config.Fence = keyListFence{&fakeReservation{hostname: hostname}, registered}
			return config
		}
		stalled := v.Join(newConfig("stalled"))
		predecessor := v.Join(newConfig("healthy", stalled))

		require.NoError(t, predecessor.Retire(t.Context()))
		config := newConfig("healthy")
		config.Predecessor = predecessor.ID
		successor := v.Join(config)

		v.Join(newConfig("third", successor))
		_, err := membership.Join(t.Context(), newConfig("on a clone"), v.Volume)
		require.ErrorIs(t, err, fence.ErrPeerKeyMissing)
	})
}
