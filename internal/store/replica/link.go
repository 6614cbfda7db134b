package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/leasefs/leasefs/internal/store/peer"
)

// deferredAppendDelay is how long entries wait for a follower that the quorum does not need, so that
// it writes many at once. It is also what a commit loses when a needed follower stalls.
const deferredAppendDelay = 4 * time.Millisecond

// peerLink is the pair of connections to one peer. Appends and their responses have their own,
// because their reader may wait for its disk, which must not delay heartbeats and votes.
type peerLink struct {
	control, log *peer.Sender
	// deferredFlush flushes log. isDeferred, which Replica.mutex guards, means that it is armed.
	deferredFlush *time.Timer
	isDeferred    bool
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
			replica.driveRaft(func() { replica.raw.ReportUnreachable(id) })
		})
		replica.workers.Go(run)
		return sender
	}
	link := &peerLink{control: startSender(peer.PurposeControl), log: startSender(peer.PurposeLog)}
	link.deferredFlush = time.AfterFunc(0, func() {
		replica.mutex.Lock()
		link.isDeferred = false
		replica.mutex.Unlock()
		link.log.Flush()
	})
	replica.links[id] = link
}

// queueMessage queues message for the flush at the end of driveRaft, or for a deferred one. The
// caller holds mutex.
func (replica *Replica) queueMessage(link *peerLink, message *raftpb.Message) {
	sender := link.control
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgAppResp {
		sender = link.log
	}
	switch {
	case !sender.TryQueue(message):
		replica.raw.ReportUnreachable(message.GetTo())
	case message.GetType() == raftpb.MsgApp && replica.mayDeferAppend(message.GetTo()):
		if !link.isDeferred {
			link.isDeferred = true
			link.deferredFlush.Reset(deferredAppendDelay)
		}
	case !slices.Contains(replica.unflushed, sender):
		replica.unflushed = append(replica.unflushed, sender)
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
