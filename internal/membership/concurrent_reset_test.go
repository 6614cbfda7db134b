package membership_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// slowReset is a fakeReservation whose fence takes a second.
type slowReset struct {
	*fakeReservation
	runningCount *atomic.Int32
	hasOverlap   *atomic.Bool
}

func (r slowReset) Fence(context.Context, fence.Identity) error {
	if r.runningCount.Add(1) > 1 {
		r.hasOverlap.Store(true)
	}
	time.Sleep(time.Second)
	r.runningCount.Add(-1)
	return nil
}

func (r slowReset) FenceAndReportDrain(ctx context.Context, victim fence.Identity) (bool, error) {
	return true, r.Fence(ctx, victim)
}

// checkConcurrentResets starts two fencers at once, on the first and the last of victimCount members.
func checkConcurrentResets(t *testing.T, victimCount int) error {
	v := memvolume.Format(t, 4)
	var runningCount atomic.Int32
	var hasOverlap atomic.Bool
	newConfig := func(hostname string) membership.Config {
		config := v.NewConfig(nil, nil)
		config.Fence = slowReset{&fakeReservation{hostname: hostname, quiescedCount: new(atomic.Int32)}, &runningCount, &hasOverlap}
		return config
	}
	for index := range victimCount {
		v.Join(newConfig(fmt.Sprint("victim", index)))
	}
	members, err := membership.ListMembers(t.Context(), v.Client)
	assert.NoError(t, err)
	var fencers sync.WaitGroup
	for hostname, victim := range map[string]membership.Member{"first": members[0], "second": members[victimCount-1]} {
		config := newConfig(hostname)
		fencers.Go(func() { assert.NoError(t, membership.FenceMember(t.Context(), config, victim.Member)) })
	}
	fencers.Wait()
	if hasOverlap.Load() {
		return errors.New("two hosts have reset the logical unit at once, which can stall its I/O for 30 s")
	}
	return nil
}

func TestTwoFencersOfOneVictimDoNotResetTheDiskAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { assert.NoError(t, checkConcurrentResets(t, 1)) })
}

func TestKnownBugFencersOfTwoVictimsResetTheDiskAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectViolation(t, "E12", "two hosts have reset", checkConcurrentResets(t, 2))
	})
}

// timedReset is a fakeReservation that records the time of its fence.
type timedReset struct {
	*fakeReservation
	resetTime *time.Time
}

func (r timedReset) FenceAndReportDrain(context.Context, fence.Identity) (bool, error) {
	*r.resetTime = time.Now()
	return true, nil
}

// Each run drops the reply to another request of the fencer, up to the first one after the put of its pending key.
func TestResetAfterALostReplyPrecedesTheEndOfQuiescence(t *testing.T) {
	const quiesceTimeout = 9 * membership.HeartbeatInterval
	for requestIndex, isKeyStored := int32(1), false; !isKeyStored; requestIndex++ {
		require.Less(t, requestIndex, int32(20), "the fencer has stored no pending key")
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			victim := v.NewConfig(nil, nil)
			victim.Fence = &fakeReservation{hostname: "victim", quiescedCount: new(atomic.Int32)}
			v.Join(victim)
			members, err := membership.ListMembers(t.Context(), v.Client)
			require.NoError(t, err)
			var requestCount atomic.Int32
			var hasPendingKey atomic.Bool
			fencer := v.NewConfig(func() memstore.Delivery {
				dropsReply := requestCount.Add(1) == requestIndex
				if dropsReply {
					hasPendingKey.Store(v.CountKeys(meta.ClassPendingFence) > 0)
				}
				return memstore.Delivery{RequestDelay: time.Millisecond, DropsReply: dropsReply}
			}, nil)
			start, resetTime := time.Now(), new(time.Time)
			fencer.Fence = timedReset{&fakeReservation{hostname: "fencer"}, resetTime}
			require.NoError(t, membership.FenceMember(t.Context(), fencer, members[0].Member))
			assert.WithinRange(t, *resetTime, start, start.Add(quiesceTimeout), "requestIndex=%d", requestIndex)
			isKeyStored = hasPendingKey.Load()
		})
	}
}
