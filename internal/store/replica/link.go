package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/wait"
)

// Entries wait for up to maxDeferral for a follower that the quorum does not need, so that it writes many at once, or
// until a commit has taken slowCommitTime. No timer enforces these: the next event does, which is a tick at the latest.
// After slowCommitLimit slow commits without a fast one, the faster of two followers is worth more than the saving.
const (
	slowCommitLimit = 3
	maxDeferral     = 8 * time.Millisecond
	slowCommitTime  = 4 * time.Millisecond
)

// deferredAppends has the senders with such entries, and the monotonic time of the oldest.
type deferredAppends struct {
	senders         []*peer.Sender
	since           time.Duration
	slowCommitCount int
}

// peerLink is the pair of connections to one peer. Appends and their responses have their own,
// because their reader may wait for its disk, which must not delay heartbeats and votes.
type peerLink struct {
	control, log *peer.Sender
	// responses is the other direction of the connection that has brought the peer's latest appends, or nil.
	responses      *peer.Sender
	unsentOutcomes []byte
	paced          pacedAppends
}

func (link *peerLink) stopSenders() {
	link.control.Stop()
	link.log.Stop()
}

// connectPeer makes messages for id go to address. The caller holds mutex and Raft is running.
func (replica *Replica) connectPeer(id uint64, address string) {
	if existing := replica.links[id]; existing != nil {
		if existing.control.Address == address {
			return
		}
		existing.stopSenders()
	}
	startSender := func(purpose peer.Purpose) *peer.Sender {
		sender, run := peer.NewSender(replica.ctx, address, replica.config.DialTLS, replica.buildHello(purpose, id), func() {
			replica.hasLostConnection.Store(true)
			replica.driveRaft(func() { replica.raw.ReportUnreachable(id) })
		}, func(connection *peer.Connection, receiver peer.Hello) error {
			return replica.readResponses(connection, receiver, id)
		})
		replica.workers.Go(run)
		return sender
	}
	replica.links[id] = &peerLink{control: startSender(peer.PurposeControl), log: startSender(peer.PurposeLog)}
}

// queueMessage queues message for the flush at the end of driveRaft, or for a deferred one. The
// caller holds mutex.
func (replica *Replica) queueMessage(link *peerLink, message *raftpb.Message) {
	sender := link.control
	if message.GetType() == raftpb.MsgAppResp && link.responses != nil {
		sender = link.responses
	} else if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgAppResp {
		sender = link.log
	}
	switch {
	case message.GetType() == raftpb.MsgApp && replica.tryPaceAppend(link, message):
	case !sender.TryQueue(message):
		replica.raw.ReportUnreachable(message.GetTo())
	case message.GetType() == raftpb.MsgApp && replica.deferred.slowCommitCount < slowCommitLimit && replica.mayDeferAppend(message.GetTo()):
		if len(replica.deferred.senders) == 0 {
			replica.deferred.since = wait.GetMonotonicTime()
		}
		replica.deferred.senders = addSender(replica.deferred.senders, sender)
	default:
		replica.unflushed = addSender(replica.unflushed, sender)
	}
}

func addSender(senders []*peer.Sender, sender *peer.Sender) []*peer.Sender {
	if slices.Contains(senders, sender) {
		return senders
	}
	return append(senders, sender)
}

// releaseDeferredAppends adds the deferred senders to the next flush once they are due. The caller holds mutex.
func (replica *Replica) releaseDeferredAppends() {
	if len(replica.deferred.senders) == 0 {
		return
	}
	now, nextCommit := wait.GetMonotonicTime(), replica.hardState.Commit+1
	isCommitSlow := nextCommit <= replica.stableIndex && now-replica.proposalTimes[nextCommit%maxUncommittedEntries] >= slowCommitTime
	if isCommitSlow || now-replica.deferred.since >= maxDeferral {
		for _, sender := range replica.deferred.senders {
			go sender.Flush() // The caller would encode and compress them before its log write or its responses.
		}
		replica.deferred.senders = replica.deferred.senders[:0]
	}
}

// noteCommit follows the commit of the leader's entry at index. The caller holds mutex.
func (replica *Replica) noteCommit(index uint64) {
	duration := wait.GetMonotonicTime() - replica.proposalTimes[index%maxUncommittedEntries]
	if replica.status.Load().Serving { // The empty entry that starts a term has no proposal time.
		replicationSeconds.Observe(duration.Seconds())
	}
	if duration >= slowCommitTime {
		replica.deferred.slowCommitCount++
	} else if duration < slowCommitTime/2 {
		replica.deferred.slowCommitCount = 0
	}
}

// mayDeferAppend reports whether follower id is up to date with what was sent, and enough other
// voters for a quorum have acknowledged more than it. The lower ID wins a tie.
func (replica *Replica) mayDeferAppend(id uint64) bool {
	match, isReplicating, voterCount, aheadCount := replica.getMatchIndex(id), false, 0, 0
	replica.raw.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			isReplicating = progress.State == tracker.StateReplicate && progress.Next > replica.lastEntry.Index
		}
		if progress.IsLearner {
			return
		}
		voterCount++
		if other != replica.id && progress.State == tracker.StateReplicate && (progress.Match > match || progress.Match == match && other < id) {
			aheadCount++
		}
	})
	return isReplicating && aheadCount >= voterCount/2
}
