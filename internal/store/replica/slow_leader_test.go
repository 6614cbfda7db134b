package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/store/slowness"
	"github.com/leasefs/leasefs/internal/store/state"
)

func TestContendedLeaderIsDemotedOnlyBesideAnUncontendedVoter(t *testing.T) {
	replica := &Replica{id: 1, leader: 1, members: []state.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true}}}
	replica.hardState.Term = 2
	answeredAt := readBootTime() + int64(time.Hour) // A slow test must not outdate the reports.
	replica.acknowledged = map[uint64]int64{2: answeredAt, 3: answeredAt, 4: answeredAt}
	replica.reportedFitness = map[uint64]fitness{2: fit, 3: uncontended, 4: uncontended}
	require.False(t, replica.TryDemote(), "without steal time")

	for total := time.Duration(0); total < 5*time.Second; total += time.Second {
		replica.steal.NoteTimes(slowness.CPUTimes{Busy: total, Steal: total})
	}
	require.True(t, replica.TryDemote())
	replica.acknowledged[3] = 0
	require.False(t, replica.TryDemote(), "the uncontended voter is silent")
	replica.acknowledged[3], replica.reportedFitness[3] = answeredAt, fit
	require.False(t, replica.TryDemote(), "only a learner is uncontended")
}

func TestDemotionPeriodGrowsOnlyWhileDemotionsRecur(t *testing.T) {
	var s fitnessState
	now := time.Hour
	for _, expectedSeconds := range []int{8, 16, 32, 64, 120, 120} {
		s.startDemotion(now)
		require.Equal(t, now+time.Duration(expectedSeconds)*time.Second, s.demotedUntil)
		now = s.demotedUntil + time.Minute
	}
	now += 2 * time.Minute
	s.startDemotion(now)
	require.Equal(t, now+8*time.Second, s.demotedUntil)
}
