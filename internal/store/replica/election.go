package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/wait"
)

// campaignSpacingTicks separates the campaigns of two followers by more than the tick's phase plus 1.5 round trips,
// so that they do not split the vote.
const campaignSpacingTicks = 3

// electionState replaces Raft's random timeout for the first campaign after the loss of a leader. That timeout
// averages 1.5 times electionTicks, and starts again after a split vote. It still governs all later campaigns.
//
// A stalled process misses ticks, so its own stall does not count as the leader's silence.
type electionState struct {
	// silentTicks counts the ticks since the last message of the leader.
	silentTicks int
	// campaignTicks counts down to this replica's campaign, unless its term is no longer campaignTerm by then.
	campaignTicks int
	campaignTerm  uint64
}

func (replica *Replica) noteLeaderMessage(message *raftpb.Message) {
	if kind := message.GetType(); (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && message.GetTerm() >= replica.hardState.Term {
		replica.silentTicks = 0
	}
}

// tickRaft advances the election timers. The caller holds mutex.
func (replica *Replica) tickRaft() {
	var err error
	if replica.leader == 0 || replica.isLeader() {
		replica.silentTicks = 0
		replica.raw.Tick()
		if replica.campaignTicks--; replica.campaignTicks == 0 && replica.hardState.Term == replica.campaignTerm {
			err = replica.raw.Campaign()
		}
	} else if replica.silentTicks++; replica.silentTicks >= electionTicks {
		// The first candidate waits until the other followers have forgotten the leader too.
		replica.campaignTicks, replica.campaignTerm = 2, replica.hardState.Term
		isWarm := replica.lag.IsWarm(wait.GetBootTime())
		for _, member := range replica.members {
			if member.IsLearner || member.ID == replica.leader {
				continue
			}
			if !isWarm { // It lets all warm replicas campaign first.
				replica.campaignTicks += campaignSpacingTicks
			}
			if member.ID < replica.id {
				replica.campaignTicks += campaignSpacingTicks
			}
		}
		err = replica.raw.ForgetLeader()
	}
	if err != nil {
		slog.Debug("election step ignored", "error", err)
	}
}
