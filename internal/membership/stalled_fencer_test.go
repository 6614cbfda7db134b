package membership_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// stalledReservation is a fakeReservation whose disk path does not answer.
type stalledReservation struct{ *fakeReservation }

func (stalledReservation) Fence(ctx context.Context, _ fence.Identity) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestStalledFencerDoesNotBlockTheSuccessorOfAFencedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		newReservation := func(hostname string) *fakeReservation {
			return &fakeReservation{hostname: hostname, quiescedCount: new(atomic.Int32), quiescedCountAtFence: new(atomic.Int32)}
		}
		victim, stalled, fencer := v.NewConfig(nil, nil), v.NewConfig(nil, nil), v.NewConfig(nil, nil)
		victim.Fence, stalled.Fence, fencer.Fence = newReservation("victim"), stalledReservation{newReservation("stalled")}, newReservation("fencer")
		v.Join(victim).End()
		members, err := membership.ListMembers(t.Context(), v.Client)
		require.NoError(t, err)
		go func() { _ = membership.FenceMember(t.Context(), stalled, members[0].Member) }()
		time.Sleep(10 * time.Second)
		require.NoError(t, membership.FenceMember(t.Context(), fencer, members[0].Member))

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		successor, err := membership.Join(ctx, victim, v.Volume)
		require.NoError(t, err)
		require.NoError(t, successor.Close(t.Context()))
	})
}
