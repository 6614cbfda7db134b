package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/slowness"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// minDiskStallTicks is how long the log may be behind a majority's before that counts as a stall.
	minDiskStallTicks = 2
	// demotionPeriod is how long a replica that has been a slow leader is no fit successor. If the role itself makes
	// every replica slow, it therefore moves at most once to each in that time.
	demotionPeriod = 2 * time.Minute
	// maxFitnessAge is the age up to which a follower's report counts.
	maxFitnessAge = 500 * time.Millisecond
)

// fitnessState decides whether a slow leader hands over, and to whom. Each replica measures itself. Two fields that Raft
// does not use carry the rest: LogTerm of a heartbeat has the leader's applied index, and RejectHint of its response is 1
// if the follower is fit to lead.
type fitnessState struct {
	slowness slowness.Meter
	lag      catchup.LagMeter
	// demotedUntil is the boot time at which the demotionPeriod of this replica ends.
	demotedUntil time.Duration
	// isFit has the last report of each follower.
	isFit map[uint64]bool
}

// measureFitness follows countStalledTick, and requires mutex.
func (replica *Replica) measureFitness() {
	now := wait.GetBootTime()
	if replica.slowness.NoteTick(now, replica.stalledTicks >= minDiskStallTicks); replica.isLeader() {
		replica.lag.NoteProgress(replica.applied.Index, replica.applied.Index, now)
	}
}

// reportFitness requires mutex.
func (replica *Replica) reportFitness(response *raftpb.Message) {
	if replica.slowness.IsFast() && replica.lag.IsCaughtUp() && replica.recovery == "" && wait.GetBootTime() >= replica.demotedUntil {
		response.RejectHint = new(uint64(1))
	}
}

// recordFitness requires mutex.
func (replica *Replica) recordFitness(response *raftpb.Message) {
	if replica.isFit == nil {
		replica.isFit = map[uint64]bool{}
	}
	replica.isFit[response.GetFrom()] = response.GetRejectHint() == 1
}

// isFitSuccessor requires mutex.
func (replica *Replica) isFitSuccessor(id uint64) bool {
	return id != replica.id && replica.isFit[id] && replica.hasAnsweredWithin(id, maxFitnessAge)
}

// hasFitSuccessor requires mutex.
func (replica *Replica) hasFitSuccessor() bool {
	for _, member := range replica.members {
		if !member.IsLearner && replica.isFitSuccessor(member.ID) {
			return true
		}
	}
	return false
}

// TryDemote reports whether this replica is a slow leader beside a fit follower. The caller must then transfer the role.
func (replica *Replica) TryDemote() (isDemoted bool) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if isDemoted = replica.slowness.IsSlow() && replica.hasFitSuccessor() && replica.drainingTerm != replica.hardState.Term; isDemoted {
		replica.demotedUntil = wait.GetBootTime() + demotionPeriod
	}
	return isDemoted
}

// IsCaughtUp reports whether this replica leads, or applies its leader's entries within catchup.MaxLag.
func (replica *Replica) IsCaughtUp() bool {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	return replica.lag.IsCaughtUp()
}
