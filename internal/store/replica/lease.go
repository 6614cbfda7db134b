package replica

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/vmpause"
	"github.com/leasefs/leasefs/internal/wait"
)

// A replica neither votes nor campaigns for voteEmbargoDuration after it received a heartbeat or
// started. So once a majority has answered a heartbeat, no other leader can be elected within
// leaseDuration of the time at which it was sent. The difference allows for 12% of clock drift.
const (
	leaseDuration       = int64(250 * time.Millisecond)
	voteEmbargoDuration = int64(280 * time.Millisecond)
)

// readBootTime returns CLOCK_BOOTTIME in nanoseconds. Unlike Go's clock, it counts a suspend.
func readBootTime() int64 { return wait.GetBootTime().Nanoseconds() }

// readLeaseTime returns the time that a lease must outlast to be valid now. After a pause that has stopped the boot clock, only a lease
// from a later heartbeat does.
func readLeaseTime() int64 {
	return max(vmpause.GetResumeTime().Nanoseconds()+leaseDuration, readBootTime())
}

type leaseState struct {
	// Pacing follows the round trips of the heartbeats.
	Pacing      frame.Pacing
	voteEmbargo int64
	// acknowledged has the send time of the last heartbeat that each peer answered in this term.
	acknowledged map[uint64]int64
	// leaseChanged is closed when leaseExpiry changes, if a reader waits.
	leaseChanged chan struct{}
}

func (replica *Replica) mayVoteFor(request *raftpb.Message) bool {
	return (readBootTime() >= replica.voteEmbargo || isTransferVote(request)) && !(entryID{request.GetLogTerm(), request.GetIndex()}).isBefore(replica.floor)
}

func (replica *Replica) recordHeartbeatResponse(response *raftpb.Message) {
	if !replica.isLeader() || response.GetTerm() != replica.hardState.Term || len(response.Context) != 8 {
		return
	}
	if replica.acknowledged == nil {
		replica.acknowledged = map[uint64]int64{}
	}
	replica.acknowledged[response.GetFrom()] = max(replica.acknowledged[response.GetFrom()], int64(binary.LittleEndian.Uint64(response.Context)))
	previous := replica.leaseExpiry.Load()
	replica.updateLease()
	if expiry, now := replica.leaseExpiry.Load(), readBootTime(); expiry > previous {
		roundTrip := time.Duration(now - expiry + leaseDuration)
		replica.Pacing.NoteRoundTrip(roundTrip, time.Duration(now))
		replica.meter.RoundTrips.AddSample(roundTrip)
		roundTripSeconds.Observe(roundTrip.Seconds())
	}
}

func (replica *Replica) updateLease() {
	if replica.mayHaveLease() && !replica.isCommitStalled() {
		replica.setLeaseExpiry(replica.getQuorumTime() + leaseDuration)
	}
}

func (replica *Replica) mayHaveLease() bool {
	return replica.status.Load().Serving && replica.abdicatedTerm != replica.hardState.Term
}

// isSoleLeader is HasLease, except that it also holds while commits stall. It requires mutex.
func (replica *Replica) isSoleLeader() bool {
	return replica.mayHaveLease() && readLeaseTime() < replica.getQuorumTime()+leaseDuration
}

// getQuorumTime returns the send time of the last heartbeat that a majority has answered. It requires mutex.
func (replica *Replica) getQuorumTime() int64 {
	sendTimes := make([]int64, 0, 8)
	for _, member := range replica.members {
		if member.ID == replica.id {
			sendTimes = append(sendTimes, readBootTime())
		} else if !member.IsLearner {
			sendTimes = append(sendTimes, replica.acknowledged[member.ID])
		}
	}
	slices.Sort(sendTimes)
	return sendTimes[(len(sendTimes)-1)/2]
}

func (replica *Replica) setLeaseExpiry(expiry int64) {
	replica.leaseExpiry.Store(expiry)
	if replica.leaseChanged != nil {
		close(replica.leaseChanged)
		replica.leaseChanged = nil
	}
}

// resignLeadership runs before any message of the replica's new role is sent.
func (replica *Replica) resignLeadership() {
	replica.acknowledged = nil
	replica.Pacing.Reset()
	replica.setLeaseExpiry(0)
	replica.failProposals()
}

// HasLease reports whether ConfirmLeadership would succeed without waiting.
func (replica *Replica) HasLease() bool { return readLeaseTime() < replica.leaseExpiry.Load() }

// ConfirmLeadership returns nil if this replica was the only leader at some instant of the call.
// A read of Engine afterwards is linearizable: a write becomes visible anywhere only after the
// leader has applied it, so the read need not wait for entries that are merely committed.
// Without a valid lease it waits for a heartbeat round, as ReadIndex does.
func (replica *Replica) ConfirmLeadership(ctx context.Context) error {
	for start := readLeaseTime(); start >= replica.leaseExpiry.Load(); {
		replica.mutex.Lock()
		if replica.leaseChanged == nil {
			replica.leaseChanged = make(chan struct{})
		}
		changed, isLeader, expiry := replica.leaseChanged, replica.isLeader(), replica.leaseExpiry.Load()
		replica.mutex.Unlock()
		if !isLeader {
			return ErrNotLeader
		}
		if start < expiry {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
