package replica

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft's CheckQuorum counts any message, so it keeps a leader that cannot serve. Three rules complete it:
//
//   - A leader whose heartbeats no majority answers gives up its term. It gets no lease, and another replica may.
//   - A leader that cannot commit stops extending its lease, so that nodes and monitoring see a lost quorum. It keeps its role, because
//     a follower may need it for a snapshot or a recovery.
//   - But it gives up its term if a majority without it is idle meanwhile. Its entries then do not arrive, as after an MTU mismatch.
const (
	maxUnansweredTicks  = 50
	maxUncommittedTicks = 100
)

// quorumStallState counts ticks, so a pause of the leader itself adds nothing.
type quorumStallState struct {
	// unansweredTicks counts those for which getQuorumTime has returned tickQuorumTime.
	unansweredTicks int
	tickQuorumTime  int64
	// uncommittedTicks counts those for which the log has had entries after the commit index tickCommit.
	uncommittedTicks int
	tickCommit       uint64
	// undeliveredTicks counts those of them with an idle majority whose match indexes have had the sum tickMatchSum.
	undeliveredTicks int
	tickMatchSum     uint64
	// isIdle has the last result of each follower's reportIdleness.
	isIdle map[uint64]bool
}

// countQuorumTick requires mutex.
func (replica *Replica) countQuorumTick() {
	if !replica.isLeader() {
		replica.quorumStallState = quorumStallState{}
		return
	}
	quorumTime, commit := replica.getQuorumTime(), replica.hardState.Commit
	if replica.unansweredTicks++; quorumTime != replica.tickQuorumTime {
		replica.unansweredTicks, replica.tickQuorumTime = 0, quorumTime
	} else if replica.unansweredTicks > maxUnansweredTicks {
		replica.abandonTerm("no majority answers its heartbeats; check that the others reach its peer port")
	}
	if replica.uncommittedTicks++; commit != replica.tickCommit || commit == replica.lastEntry.Index {
		replica.uncommittedTicks, replica.tickCommit = 0, commit
	}
	hasMajority, matchSum := replica.findIdleMajority()
	if replica.undeliveredTicks++; replica.uncommittedTicks == 0 || !hasMajority || matchSum != replica.tickMatchSum {
		replica.undeliveredTicks, replica.tickMatchSum = 0, matchSum
	} else if replica.undeliveredTicks > maxUncommittedTicks {
		replica.abandonTerm("its entries do not reach the idle followers; check the MTU and the bandwidth of its link")
	}
}

func (replica *Replica) abandonTerm(reason string) {
	if term := replica.hardState.Term; replica.abandonedTerm != term {
		slog.Warn("this leader gives up its role", "term", term, "reason", reason)
		replica.abandonedTerm = term
	}
}

// findIdleMajority reports whether most voters are idle followers that lack entries, and wait for no snapshot.
func (replica *Replica) findIdleMajority() (hasMajority bool, matchSum uint64) {
	voterCount, idleCount := 0, 0
	replica.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner {
			return
		}
		voterCount++
		if replica.isIdle[id] && replica.isResponsive(id) && progress.State != tracker.StateSnapshot && progress.Match < replica.lastEntry.Index {
			idleCount, matchSum = idleCount+1, matchSum+progress.Match
		}
	})
	return idleCount > voterCount/2, matchSum
}

// reportIdleness sets Vote, which Raft does not use in the response to a heartbeat, if this follower would store an entry at once.
func (replica *Replica) reportIdleness(response *raftpb.Message) {
	if replica.stableIndex == replica.lastEntry.Index && replica.applied.Index >= replica.hardState.Commit && replica.recovery == "" {
		response.Vote = new(uint64(1))
	}
}

func (replica *Replica) recordIdleness(response *raftpb.Message) {
	if replica.isIdle == nil {
		replica.isIdle = map[uint64]bool{}
	}
	replica.isIdle[response.GetFrom()] = response.GetVote() != 0
}

// isCommitStalled requires mutex.
func (replica *Replica) isCommitStalled() bool { return replica.uncommittedTicks > maxUncommittedTicks }

// CheckProgress returns an error if this replica cannot write its log, or leads and cannot commit.
func (replica *Replica) CheckProgress() error {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	switch {
	case replica.logWriteTicks > maxLogWriteTicks:
		return fmt.Errorf("a write of the replica's log has lasted %s", (time.Duration(replica.logWriteTicks) * tickInterval).Truncate(time.Second))
	case replica.isCommitStalled():
		return fmt.Errorf("no majority has stored the leader's entries for %s", (time.Duration(replica.uncommittedTicks) * tickInterval).Truncate(time.Second))
	}
	return nil
}
