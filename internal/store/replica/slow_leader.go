package replica

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/slowness"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// minDiskStallTicks is how long the log may be behind a majority's before that counts as a stall.
	minDiskStallTicks = 2
	// A replica that has been a slow leader is no fit successor for minDemotionPeriod, which is short because its successor can turn
	// out slower. The period doubles up to maxDemotionPeriod with each demotion within that time of the end of the last one. If the
	// role itself makes every replica slow, it therefore soon moves only once to each in maxDemotionPeriod.
	minDemotionPeriod, maxDemotionPeriod = 8 * time.Second, 2 * time.Minute
	// maxFitnessAge is the age up to which a follower's report counts.
	maxFitnessAge = 500 * time.Millisecond
)

// fitness orders the replicas as successors of a leader.
type fitness uint64

const (
	unfit fitness = iota
	// fit means that the replica is caught up and does not stall.
	fit
	// uncontended means that, in addition, its virtual machine gets its CPUs when it needs them.
	uncontended
)

// fitnessState decides whether a slow leader hands over, and to whom. Each replica measures itself. Two fields that Raft
// does not use carry the rest: LogTerm of a heartbeat has the leader's applied index, and RejectHint of its response has
// the follower's fitness.
type fitnessState struct {
	slowness slowness.Meter
	steal    slowness.StealMeter
	lag      catchup.LagMeter
	// demotedUntil is the boot time at which the last demotionPeriod of this replica ends.
	demotedUntil, demotionPeriod time.Duration
	// reportedFitness has the last report of each follower.
	reportedFitness map[uint64]fitness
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
		if response.RejectHint = new(uint64(fit)); replica.steal.IsLow() {
			*response.RejectHint = uint64(uncontended)
		}
	}
}

// recordFitness requires mutex.
func (replica *Replica) recordFitness(response *raftpb.Message) {
	if replica.reportedFitness == nil {
		replica.reportedFitness = map[uint64]fitness{}
	}
	replica.reportedFitness[response.GetFrom()] = fitness(response.GetRejectHint())
}

// getSuccessorFitness requires mutex.
func (replica *Replica) getSuccessorFitness(id uint64) fitness {
	if id == replica.id || !replica.hasAnsweredWithin(id, maxFitnessAge) {
		return unfit
	}
	return replica.reportedFitness[id]
}

// findBestFitness returns the highest fitness of another voter. It requires mutex.
func (replica *Replica) findBestFitness() (best fitness) {
	for _, member := range replica.members {
		if !member.IsLearner {
			best = max(best, replica.getSuccessorFitness(member.ID))
		}
	}
	return best
}

// runStealMeter feeds the machine's CPU times to the replica's StealMeter. Without them, that is neither high nor low.
func (replica *Replica) runStealMeter() error {
	for wait.Sleep(replica.ctx, slowness.StealWindow) == nil {
		times, err := slowness.ReadCPUTimes()
		if err != nil {
			slog.Debug("cannot measure the steal time", "error", err)
		}
		replica.mutex.Lock()
		if err == nil {
			replica.steal.NoteTimes(times)
		} else {
			replica.steal = slowness.StealMeter{}
		}
		replica.mutex.Unlock()
	}
	return nil
}

// TryDemote reports whether this replica is a slow leader beside a faster follower. The caller must then transfer the role.
func (replica *Replica) TryDemote() (isDemoted bool) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	best := replica.findBestFitness()
	hasFasterFollower := replica.slowness.IsSlow() && best >= fit || replica.steal.IsHigh() && best >= uncontended
	if isDemoted = hasFasterFollower && replica.drainingTerm != replica.hardState.Term; isDemoted {
		replica.startDemotion(wait.GetBootTime())
	}
	return isDemoted
}

func (s *fitnessState) startDemotion(now time.Duration) {
	if now > s.demotedUntil+maxDemotionPeriod {
		s.demotionPeriod = 0
	}
	s.demotionPeriod = min(max(2*s.demotionPeriod, minDemotionPeriod), maxDemotionPeriod)
	s.demotedUntil = now + s.demotionPeriod
}

// IsCaughtUp reports whether this replica leads, or applies its leader's entries within catchup.MaxLag.
func (replica *Replica) IsCaughtUp() bool {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	return replica.lag.IsCaughtUp()
}
