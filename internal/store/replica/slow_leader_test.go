package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/slowness"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

func TestSlowLeaderIsDemotedOnlyBesideAFasterVoter(t *testing.T) {
	replica := &Replica{id: 1, leader: 1, members: []state.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true}}}
	replica.hardState.Term = 2
	answeredAt := readBootTime() + int64(time.Hour) // A slow test must not outdate the reports.
	replica.acknowledged = map[uint64]int64{2: answeredAt, 3: answeredAt, 4: answeredAt}
	slow, fast := slowness.Report{LocalDelay: 25 * time.Millisecond}, slowness.Report{LocalDelay: time.Millisecond}
	replica.reports = map[uint64]slowness.Report{2: slow, 3: fast, 4: fast}
	runWindows := func(logWriteTime time.Duration) {
		for range 5 {
			replica.meter.LogWrites.AddSample(logWriteTime)
			replica.meter.Commits.AddSample(logWriteTime)
			replica.endWindow(slowness.WindowLength)
		}
	}
	runWindows(time.Millisecond)
	require.False(t, replica.TryDemote(), "the leader is fast")
	require.False(t, replica.isPreferredSuccessor(2), "a planned stop avoids the slow voter")

	runWindows(25 * time.Millisecond)
	replica.acknowledged[3] = 0
	require.False(t, replica.TryDemote(), "the fast voter is silent")
	require.True(t, replica.isPreferredSuccessor(2))
	replica.acknowledged[3], replica.reports[3] = answeredAt, slow
	require.False(t, replica.TryDemote(), "only a learner is fast")
	replica.reports[3] = fast
	require.True(t, replica.TryDemote())
	replica.reports[2] = fast
	require.False(t, replica.isPreferredSuccessor(2))
	require.True(t, replica.isPreferredSuccessor(3))
}

func TestHeartbeatResponseCarriesTheReport(t *testing.T) {
	follower, leader := &Replica{id: 2}, &Replica{id: 1}
	follower.lag.NoteProgress(1, 1, wait.GetBootTime())
	follower.selector.NoteFollowerWindow(slowness.Window{LocalDelay: time.Millisecond, StealRatio: 0.25})
	response := &raftpb.Message{From: &follower.id}
	follower.attachReport(response)
	leader.recordReport(response)
	require.Equal(t, slowness.Report{LocalDelay: time.Millisecond, StealRatio: 0.25}, leader.reports[2])
	require.Zero(t, response.GetRejectHint(), "a leader of 0.6 takes that for a fitness")
}

func TestReplicaIsNoSuccessorAfterASnapshot(t *testing.T) {
	replica := &Replica{id: 2, leader: 1}
	replica.meter.LogWrites.AddSample(time.Millisecond)
	replica.endWindow(slowness.WindowLength)
	isSuccessor := func() bool {
		replica.lag.NoteProgress(1, 1, wait.GetBootTime())
		response := &raftpb.Message{}
		replica.attachReport(response)
		return response.GetIndex() != 0
	}
	require.True(t, isSuccessor())
	replica.logWriteTicks = maxSuccessorWriteTicks
	require.False(t, isSuccessor(), "its disk hangs")
	replica.logWriteTicks = 0
	replica.lag.NoteSnapshot(wait.GetBootTime())
	require.False(t, isSuccessor())
}
