package membership_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// joinFencers adds members whose fences follow plan, and returns the number of fences that they have started.
func joinFencers(v *memvolume.Volume, memberCount int, plan memdisk.Plan) *atomic.Int64 {
	var fenceCount atomic.Int64
	for range memberCount {
		v.Join(v.NewConfig(nil, func(memdisk.Request) memdisk.Plan {
			fenceCount.Add(1)
			return plan
		}))
	}
	return &fenceCount
}

func TestEachOfManyDeadMembersIsFencedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const survivorCount, victimCount = 50, 50
		v := memvolume.Format(t, 4)
		for range victimCount {
			joinAndPartition(v)
		}
		fenceCount := joinFencers(v, survivorCount, memdisk.Plan{Latency: time.Second})
		time.Sleep(9 * time.Second)
		require.Equal(t, survivorCount, v.CountKeys(meta.ClassMember))
		time.Sleep(10 * time.Second)
		require.EqualValues(t, victimCount, fenceCount.Load())
	})
}

func TestSlowFencesAreNotRepeatedByEveryMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const survivorCount, victimCount, maxFencesPerVictim = 50, 50, 6
		v := memvolume.Format(t, 4)
		fenceCount := joinFencers(v, survivorCount, memdisk.Plan{Latency: 30 * time.Second})
		for range victimCount {
			joinAndPartition(v)
		}
		time.Sleep(40 * time.Second)
		require.Equal(t, survivorCount, v.CountKeys(meta.ClassMember))
		require.LessOrEqual(t, fenceCount.Load(), int64(maxFencesPerVictim*victimCount))
	})
}

func TestHungFencerIsReplacedWithinTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const otherCount = 100
		v := memvolume.Format(t, 4)
		hungCount := joinFencers(v, 1, memdisk.Plan{Latency: time.Minute})
		fenceCount := joinFencers(v, otherCount, memdisk.Plan{Latency: time.Millisecond})
		joinAndPartition(v)
		time.Sleep(10 * time.Second)
		require.Equal(t, 1+otherCount, v.CountKeys(meta.ClassMember))
		require.EqualValues(t, 1, hungCount.Load())
		require.EqualValues(t, 1, fenceCount.Load())
	})
}

func TestYoungerMemberFencesIfTheOldestCannot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failingCount, workingCount = 3, 5
		v := memvolume.Format(t, 4)
		joinFencers(v, failingCount, memdisk.Plan{Latency: time.Millisecond, Fails: true})
		joinFencers(v, workingCount, memdisk.Plan{Latency: time.Millisecond})
		joinAndPartition(v)
		time.Sleep(30 * time.Second)
		require.Equal(t, failingCount+workingCount, v.CountKeys(meta.ClassMember))
	})
}

func TestConcurrentJoinsNeedFewRequestsEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, maxRequestsPerJoin = 200, 40
		v := formatNewVolume(t)
		var requestCount atomic.Int64
		var joins sync.WaitGroup
		for range memberCount {
			joins.Go(func() {
				var ownCount atomic.Int64
				member := v.Join(v.NewConfig(func() memstore.Delivery {
					ownCount.Add(1)
					return memstore.Delivery{RequestDelay: 10 * time.Millisecond}
				}, nil))
				requestCount.Add(ownCount.Load())
				member.End()
			})
		}
		joins.Wait()
		require.LessOrEqual(t, requestCount.Load(), int64(maxRequestsPerJoin*memberCount))
	})
}
