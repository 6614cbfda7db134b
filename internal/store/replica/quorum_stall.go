package replica

import (
	"fmt"
	"log/slog"
	"time"
)

// Raft's CheckQuorum counts any message, so it keeps a leader that cannot serve. Two rules complete it:
//
//   - A leader whose heartbeats no majority answers gives up its term. It gets no lease, and another replica may.
//   - A leader that cannot commit stops extending its lease, so that nodes and monitoring see a lost quorum. It keeps its role: no other
//     replica could commit either, and a follower may need it for a snapshot or a recovery.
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
}

// countQuorumTick requires mutex.
func (replica *Replica) countQuorumTick() {
	if !replica.isLeader() {
		replica.quorumStallState = quorumStallState{}
		return
	}
	term, quorumTime, commit := replica.hardState.Term, replica.getQuorumTime(), replica.hardState.Commit
	if replica.unansweredTicks++; quorumTime != replica.tickQuorumTime {
		replica.unansweredTicks, replica.tickQuorumTime = 0, quorumTime
	} else if replica.unansweredTicks > maxUnansweredTicks && replica.abandonedTerm != term {
		slog.Warn("this leader gives up its role, because no majority answers its heartbeats; check that the others reach its peer port", "term", term)
		replica.abandonedTerm = term
	}
	if replica.uncommittedTicks++; commit != replica.tickCommit || commit == replica.lastEntry.Index {
		replica.uncommittedTicks, replica.tickCommit = 0, commit
	}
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
