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

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/knownbug"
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
	synctest.Test(t, func(t *testing.T) { knownbug.ExpectFailure(t, checkConcurrentResets(t, 2)) })
}
