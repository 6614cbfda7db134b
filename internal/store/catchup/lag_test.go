package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagMeterFollowsTheDelayOfTheEntries(t *testing.T) {
	var meter LagMeter
	second := uint64(100)
	// The leader applies 1,000 entries a second.
	runWithLag := func(lagSeconds, seconds uint64) (results []bool) {
		for range seconds {
			second++
			meter.NoteProgress(1000*(second-lagSeconds), 1000*second, time.Duration(second)*time.Second)
			results = append(results, meter.IsCaughtUp())
		}
		return results
	}
	require.NotContains(t, runWithLag(20, 60), true)
	require.NotContains(t, runWithLag(2, 60)[4:], false)
	require.NotContains(t, runWithLag(7, 60)[7:], true)
	require.NotContains(t, runWithLag(0, 2), false)
	require.NotContains(t, runWithLag(4, 60), false)
}

func TestReplicaIsWarmOnlyAfterAPeriodWithoutLag(t *testing.T) {
	var meter LagMeter
	now := time.Hour
	meter.NoteProgress(1, 5, now)
	meter.NoteProgress(5, 9, now+2*maxWarmLag)
	require.True(t, meter.IsWarm(now+2*maxWarmLag), "only the heartbeat was late")
	now += time.Minute
	meter.NoteProgress(8, 20, now)
	meter.NoteProgress(20, 20, now+time.Second)
	require.True(t, meter.IsCaughtUp())
	require.False(t, meter.IsWarm(now+warmUpPeriod-1))
	require.True(t, meter.IsWarm(now+warmUpPeriod))
}
