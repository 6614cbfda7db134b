package slowness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	networkFloor = 4 * millisecond
	idleDelay    = 700 * microsecond
)

// selectorCluster has the members 1 to 3.
type selectorCluster struct {
	selectors [4]Selector
	now       time.Duration
	// leaders has the first leader and each successor.
	leaders []uint64
}

func newSelectorCluster() *selectorCluster { return &selectorCluster{leaders: []uint64{1}} }

// runWindows gives each follower idleDelay, and the leader the result of measure.
func (cluster *selectorCluster) runWindows(duration time.Duration, measure func(leader uint64) Window) {
	for range duration / WindowLength {
		cluster.now += WindowLength
		leader, reports := cluster.leaders[len(cluster.leaders)-1], map[uint64]Report{}
		window := measure(leader)
		for id := uint64(1); id <= 3; id++ {
			if id != leader {
				cluster.selectors[id].NoteFollowerWindow(Window{LocalDelay: idleDelay + time.Duration(id)})
				reports[id] = cluster.selectors[id].BuildReport(cluster.now)
			}
		}
		cluster.selectors[leader].NoteLeaderWindow(window, reports)
		if successor := cluster.selectors[leader].TryDemote(reports, cluster.now, 0); successor != 0 {
			cluster.leaders = append(cluster.leaders, successor)
		}
	}
}

// buildWindow returns that of a leader whose local delay explains all of latency beyond networkFloor.
func buildWindow(latency time.Duration) Window {
	return Window{Latency: latency, LocalDelay: latency - networkFloor, NetworkFloor: networkFloor}
}

func TestLeadershipSettlesOnTheFastestReplica(t *testing.T) {
	for name, test := range map[string]struct {
		milliseconds    [3]float64
		expectedLeaders []uint64
	}{
		"the first is the fastest": {[3]float64{6, 9, 12}, []uint64{1}},
		"the last is the fastest":  {[3]float64{12, 9, 6}, []uint64{1, 2, 3}},
		"the role slows all":       {[3]float64{11, 11, 11}, []uint64{1, 2, 3}},
		"the successors are worse": {[3]float64{9, 20, 20}, []uint64{1, 2, 3, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(100) {
				cluster, random := newSelectorCluster(), rand.New(rand.NewPCG(seed, 0))
				cluster.runWindows(recordLifetime, func(leader uint64) Window {
					latency := time.Duration(test.milliseconds[leader-1] * (0.8 + 0.4*random.Float64()) * float64(millisecond))
					if cluster.now%time.Minute == 0 {
						latency += 50 * millisecond
					}
					return buildWindow(latency)
				})
				require.Equal(t, test.expectedLeaders, cluster.leaders, "seed %d", seed)
			}
		})
	}
}

func TestLeadershipReturnsFromADistantSuccessor(t *testing.T) {
	cluster := newSelectorCluster()
	cluster.runWindows(recordLifetime, func(leader uint64) Window {
		if leader == 1 {
			return buildWindow(10 * millisecond)
		}
		return Window{Latency: 40 * millisecond, LocalDelay: idleDelay, NetworkFloor: 39 * millisecond}
	})
	require.Equal(t, []uint64{1, 2, 1}, cluster.leaders[:3])
	require.Equal(t, uint64(1), cluster.leaders[len(cluster.leaders)-1])
	require.LessOrEqual(t, len(cluster.leaders), 5)
}

func TestEndedFaultDoesNotExcludeAReplica(t *testing.T) {
	cluster := newSelectorCluster()
	for _, latency := range []time.Duration{200 * millisecond, 100 * millisecond, 50 * millisecond} {
		previousCount := len(cluster.leaders)
		cluster.runWindows(3*time.Second, func(uint64) Window { return buildWindow(latency) })
		require.Len(t, cluster.leaders, previousCount+1)
		cluster.runWindows(3*time.Second, func(uint64) Window { return buildWindow(networkFloor + idleDelay) })
	}
}

// Each leader is fast at first, and then very slow, so that it ignores the records.
func TestTransfersAreBoundedUnderAnyLoad(t *testing.T) {
	cluster := newSelectorCluster()
	var previousLeader uint64
	var electedAt time.Duration
	cluster.runWindows(time.Hour, func(leader uint64) Window {
		if leader != previousLeader {
			previousLeader, electedAt = leader, cluster.now
		}
		if cluster.now-electedAt < 2*WindowLength {
			return buildWindow(networkFloor + idleDelay)
		}
		return buildWindow(time.Second)
	})
	require.Less(t, len(cluster.leaders), 45, "a constant score limit gives 720")
}

func TestScoreLimitGrowsOnlyWhileDemotionsRecur(t *testing.T) {
	var selector Selector
	now, reports := time.Hour, map[uint64]Report{2: {LocalDelay: idleDelay}}
	countWindowsUntilDemotion := func() (windowCount int) {
		for ; selector.TryDemote(reports, now, 0) == 0; windowCount++ {
			now += WindowLength
			selector.NoteLeaderWindow(buildWindow(time.Minute), reports)
		}
		return windowCount
	}
	for _, expectedCount := range []int{3, 9, 33, 129, 129} {
		require.Equal(t, expectedCount, countWindowsUntilDemotion())
	}
	now += recordLifetime
	require.Equal(t, 3, countWindowsUntilDemotion())
}
