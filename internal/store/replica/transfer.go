package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	transferPollInterval = 500 * time.Microsecond
	// transferContext is how Raft marks the vote requests of a replica that its leader has told to campaign.
	transferContext = "CampaignTransfer"
)

// transferState has the terms in which the steps of a leadership transfer took place.
type transferState struct {
	// In drainingTerm, this replica adds no proposal to the log.
	drainingTerm uint64
	// In abdicatedTerm it has no lease, because the order to campaign can arrive at any later time.
	abdicatedTerm uint64
	// In abandonedTerm a transfer has failed. This replica then sends no heartbeats, which causes an election.
	abandonedTerm uint64
	// In successorTerm it has campaigned on such an order.
	successorTerm uint64
}

// isTransferVote reports whether the leader of the term before request has given up its lease.
func isTransferVote(request *raftpb.Message) bool { return string(request.Context) == transferContext }

// TransferLeadership finishes the proposals that are in the log, and returns once another replica leads. That one
// waits for no lease, so all that the caller has granted must have expired. After an error this replica gives
// up term, and an election follows.
func (replica *Replica) TransferLeadership(ctx context.Context, term uint64) error {
	for isDone := false; !isDone; {
		replica.driveRaft(func() {
			isDone = replica.leader != 0 && replica.hardState.Term > term
			replica.drainingTerm = term
			if !replica.isLeader() || isDone || replica.abdicatedTerm == term || replica.applied != replica.lastEntry {
				return
			}
			if successor := replica.findSuccessor(replica.lastEntry.Index); successor != 0 {
				replica.abdicatedTerm = term
				replica.setLeaseExpiry(0)
				replica.raw.TransferLeader(successor)
			}
		})
		if err := wait.Sleep(ctx, transferPollInterval); err != nil {
			replica.driveRaft(func() { replica.abandonedTerm = term })
			return fmt.Errorf("no other replica has become the leader after term %d: %w", term, err)
		}
	}
	return nil
}

// HasSuccessor reports whether this replica leads and another voter could take over.
func (replica *Replica) HasSuccessor() (hasSuccessor bool) {
	replica.driveRaft(func() { hasSuccessor = replica.findSuccessor(0) != 0 })
	return hasSuccessor
}

// findSuccessor returns the voter with the latest heartbeat response among those that have minIndex, or 0.
// It returns only a preferred successor.
func (replica *Replica) findSuccessor(minIndex uint64) (successor uint64) {
	for _, member := range replica.members {
		if !replica.isPreferredSuccessor(member.ID) {
			continue
		}
		if id := member.ID; !member.IsLearner && replica.acknowledged[id] > replica.acknowledged[successor] && replica.getMatchIndex(id) >= minIndex {
			successor = id
		}
	}
	return successor
}
