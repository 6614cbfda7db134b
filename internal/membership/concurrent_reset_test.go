package membership_test

import (
	"context"
	"errors"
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

func TestKnownBugTwoFencersResetTheDiskAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var runningCount atomic.Int32
		var hasOverlap atomic.Bool
		newConfig := func(hostname string) membership.Config {
			config := v.NewConfig(nil, nil)
			config.Fence = slowReset{&fakeReservation{hostname: hostname, quiescedCount: new(atomic.Int32)}, &runningCount, &hasOverlap}
			return config
		}
		v.Join(newConfig("victim"))
		members, err := membership.ListMembers(t.Context(), v.Client)
		assert.NoError(t, err)
		var fencers sync.WaitGroup
		for _, hostname := range []string{"first", "second"} {
			config := newConfig(hostname)
			fencers.Go(func() { assert.NoError(t, membership.FenceMember(t.Context(), config, members[0].Member)) })
		}
		fencers.Wait()
		var violation error
		if hasOverlap.Load() {
			violation = errors.New("two hosts have reset the logical unit at once, which can stall its I/O for 30 s")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
