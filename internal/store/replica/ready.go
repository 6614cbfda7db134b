package replica

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/raftlog"
	"github.com/leasefs/leasefs/internal/wait"
)

// lazyApplyBytes of committed entries make a follower apply before its next tick.
const lazyApplyBytes = 256 << 10

// driveRaft calls action with mutex held, if Raft is running, and dispatches the resulting output.
// It does not block.
func (replica *Replica) driveRaft(action func()) bool { return replica.driveRaftAndWork(false, action) }

// driveRaftAndWork is driveRaft. With mayBlock, the caller saves the hand-off that a client would wait
// for: on a follower it writes the log, and on the leader it applies.
func (replica *Replica) driveRaftAndWork(mayBlock bool, action func()) bool {
	return replica.runRaftStep(stepOptions{mayBlock: mayBlock, mayPropose: true}, action)
}

// stepOptions selects the work that the caller of a step does itself.
type stepOptions struct{ mayBlock, mayPropose bool }

func (replica *Replica) runRaftStep(options stepOptions, action func()) bool {
	replica.mutex.Lock()
	if replica.raw == nil {
		replica.mutex.Unlock()
		return false
	}
	action()
	replica.dispatchReady(false)
	for options.mayPropose && replica.flushProposals() {
		replica.dispatchReady(false)
	}
	replica.releaseDeferredAppends()
	isLeader, toAppend, toSpeculate := replica.isLeader(), replica.appendQueue.claimGroup(), replica.claimSpeculation()
	toApply := replica.claimApplyGroup()
	appliesInline := options.mayBlock && isLeader && toApply.isSmall
	senders := append(make([]*peer.Sender, 0, 8), replica.unflushed...)
	replica.unflushed, replica.isApplyDue = replica.unflushed[:0], false
	replica.mutex.Unlock()
	if !appliesInline {
		replica.processGroup(toApply, false)
	}
	if toSpeculate != nil {
		replica.speculator.sendTask(toSpeculate)
	}
	for _, sender := range senders {
		sender.Flush()
	}
	replica.processGroup(toAppend, options.mayBlock && !isLeader && toAppend.isSmall)
	if appliesInline {
		replica.processGroup(toApply, true)
	}
	return true
}

// dispatchReady hands Raft's output to the queues. Raft follows each commit with an empty append,
// which doubles the message count; those are dropped unless sendEmptyAppends is set. The next
// append or heartbeat carries the commit index instead.
func (replica *Replica) dispatchReady(sendEmptyAppends bool) {
	for replica.raw.HasReady() {
		ready := replica.raw.Ready()
		wasLeader, previous := replica.isLeader(), replica.hardState
		if ready.SoftState != nil {
			replica.leader = ready.Lead
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			replica.hardState = raftlog.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
		}
		if wasLeader && (!replica.isLeader() || replica.hardState.Term != previous.Term) {
			replica.resignLeadership()
		} else if wasLeader && replica.hardState.Commit > previous.Commit {
			replica.noteCommit(replica.hardState.Commit)
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			replica.lastEntry = getSnapshotID(ready.Snapshot)
			replica.restoredIndex = replica.lastEntry.Index
		}
		if count := len(ready.Entries); count > 0 {
			replica.lastEntry = entryID{ready.Entries[count-1].GetTerm(), ready.Entries[count-1].GetIndex()}
		}
		if replica.isLeader() {
			replica.bindBatches(ready.Entries)
		}
		replica.publishStatus()
		for _, message := range ready.Messages {
			switch {
			case message.GetTo() == raft.LocalAppendThread:
				replica.queueAppend(message, previous)
			case message.GetTo() == raft.LocalApplyThread:
				replica.applyQueue.pushMessage(message)
			case sendEmptyAppends || message.GetType() != raftpb.MsgApp || len(message.Entries) > 0:
				replica.sendMessage(message)
			}
		}
	}
}

// queueAppend drops a message that only advances the commit index, which the next write records. Its
// response would repeat that of an earlier message in the same term.
func (replica *Replica) queueAppend(message *raftpb.Message, previous raftlog.HardState) {
	if len(message.Entries) == 0 && message.Snapshot == nil && replica.hardState.Term == previous.Term && replica.hardState.Vote == previous.Vote &&
		!slices.ContainsFunc(message.Responses, func(response *raftpb.Message) bool { return response.GetType() != raftpb.MsgStorageAppendResp }) {
		return
	}
	message.Commit = new(replica.hardState.Commit)
	replica.appendQueue.pushMessage(message)
}

// sendMessage sends a message to a peer. The caller holds mutex.
func (replica *Replica) sendMessage(message *raftpb.Message) {
	link := replica.links[message.GetTo()]
	if link == nil {
		return
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !replica.mayVoteFor(message) || replica.isDiskStalled() {
			return
		} else if isTransferVote(message) {
			replica.successorTerm = message.GetTerm()
		}
	case raftpb.MsgSnap:
		replica.startSnapshotTransfer(message, link.control.Address)
		return
	case raftpb.MsgHeartbeat:
		// The context returns the send time. Index, otherwise unused, keeps Raft's commit index.
		message.Context, message.Index = binary.LittleEndian.AppendUint64(nil, uint64(readBootTime())), message.Commit
		message.LogTerm = new(replica.applied.Index) // See successionState.
		message.RejectHint = new(replica.advanceCommonIndex())
		fallthrough
	case raftpb.MsgApp:
		if replica.isDiskStalled() || replica.abandonedTerm == replica.hardState.Term {
			return
		}
		if message.GetType() == raftpb.MsgApp {
			message.Context, link.unsentOutcomes = link.unsentOutcomes, nil
		}
		// No follower may apply an entry before the leader does. See ConfirmLeadership.
		message.Commit = new(min(message.GetCommit(), replica.applied.Index))
	case raftpb.MsgHeartbeatResp:
		replica.attachReport(message)
		replica.reportIdleness(message)
	default:
	}
	replica.queueMessage(link, message)
}

// stepPeerMessage processes a message from a peer. The caller holds mutex.
func (replica *Replica) stepPeerMessage(message *raftpb.Message) {
	replica.noteLeaderMessage(message)
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !replica.mayVoteFor(message) {
			return
		}
	case raftpb.MsgHeartbeat:
		if message.GetTerm() < replica.hardState.Term {
			break
		}
		replica.voteEmbargo = readBootTime() + voteEmbargoDuration
		replica.lag.NoteProgress(replica.applied.Index, message.GetLogTerm(), wait.GetBootTime())
		replica.commonIndex = max(replica.commonIndex, message.GetRejectHint())
		if message.GetIndex() > replica.lastEntry.Index {
			replica.fail(ErrLogRegressed)
			return
		}
		// Raft trusts the commit index of a heartbeat. That is safe even on an outdated disk if
		// the log ends in the leader's term, because it is then a prefix of the leader's log.
		if replica.lastEntry.Term != message.GetTerm() {
			message.Commit = nil
		}
	case raftpb.MsgApp:
		replica.receiveOutcomes(message)
	case raftpb.MsgHeartbeatResp:
		replica.recordHeartbeatResponse(message)
		replica.recordReport(message)
		replica.recordIdleness(message)
		message.Context = nil
	default:
	}
	if err := replica.raw.Step(message); err != nil {
		slog.Debug("Raft message ignored", "type", message.GetType(), "error", err)
	}
	// These responses make Raft probe the follower's log with an empty append.
	replica.dispatchReady(message.GetType() == raftpb.MsgHeartbeatResp || message.GetReject())
}

// deliverResponses delivers the responses of a finished storage message. The caller holds mutex.
func (replica *Replica) deliverResponses(message *raftpb.Message) {
	for _, response := range message.Responses {
		if response.GetTo() != replica.id {
			replica.sendMessage(response)
		} else if err := replica.raw.Step(response); err != nil {
			slog.Debug("Raft response ignored", "type", response.GetType(), "error", err)
		}
	}
}

// raftLogger sends Raft's informational output to the debug level.
type raftLogger struct{ *raft.DefaultLogger }

func newRaftLogger() raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn)}}
}

func (raftLogger) Infof(format string, arguments ...any) {
	slog.Debug(fmt.Sprintf(format, arguments...))
}
