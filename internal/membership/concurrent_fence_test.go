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
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const preemptionDuration = 30 * time.Second

// slowPreemption is a fakeReservation for an NVMe array that drops the victim's key, and then drains for preemptionDuration.
type slowPreemption struct {
	*fakeReservation
	// commandDelay passes before the command reaches the array.
	commandDelay time.Duration
	isKeyGone    *atomic.Bool
}

func (slowPreemption) NeedsQuiescence() bool { return false }

func (p slowPreemption) Fence(ctx context.Context, victim fence.Identity) error {
	_, err := p.FenceAndReportDrain(ctx, victim)
	return err
}

func (p slowPreemption) FenceAndReportDrain(context.Context, fence.Identity) (bool, error) {
	if time.Sleep(p.commandDelay); p.isKeyGone.Swap(true) {
		return false, nil
	}
	time.Sleep(preemptionDuration)
	return true, nil
}

// measureTwoFences returns the time until the victim's fence is recorded. The second fencer starts a second after the first.
func measureTwoFences(t *testing.T, firstCommandDelay time.Duration) time.Duration {
	v := memvolume.Format(t, 4)
	var isKeyGone atomic.Bool
	newConfig := func(hostname string, commandDelay time.Duration) membership.Config {
		config := v.NewConfig(func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Millisecond}
		}, nil)
		config.Fence = slowPreemption{&fakeReservation{hostname: hostname}, commandDelay, &isKeyGone}
		return config
	}
	v.Join(newConfig("victim", 0))
	members, err := membership.ListMembers(t.Context(), v.Client)
	require.NoError(t, err)
	first, second, start := newConfig("first", firstCommandDelay), newConfig("second", 0), time.Now()
	go func() { _ = membership.FenceMember(t.Context(), first, members[0].Member) }() // It may outlast the test.
	time.Sleep(time.Second)
	require.NoError(t, membership.FenceMember(t.Context(), second, members[0].Member))
	require.Zero(t, v.CountKeys(meta.ClassMember))
	return time.Since(start)
}

func TestSecondFenceWaitsUntilThePreemptionHasDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.GreaterOrEqual(t, measureTwoFences(t, 0), preemptionDuration)
	})
}

func TestSecondFenceDoesNotWaitForAFencerThatHasNotPreempted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, measureTwoFences(t, 10*time.Minute), preemptionDuration+5*time.Second)
	})
}
