package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/store/followerread"
	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/store/wire"
	"github.com/leasefs/leasefs/internal/wait"
)

// This file has the leader's side of followerReads.

// commitNotice is what a follower with a lease was last told.
type commitNotice struct {
	index      uint64
	isWithheld bool
}

func (reads *followerReads) handleAcknowledgement(message *raftpb.Message) error {
	acknowledgement, err := followerread.DecodeAcknowledgement(message.Context)
	if hook.IsSet(hook.SkipFollowerHolds) {
		acknowledgement.Holds = nil
	}
	if err == nil {
		reads.leader.HandleAcknowledgement(wait.GetBootTime(), message.GetIndex(), acknowledgement)
	}
	return err
}

func (replica *Replica) handleLeaseRequest(message *raftpb.Message) error {
	reads, member, now := replica.followerReads, message.GetFrom(), wait.GetBootTime()
	request, _, err := followerread.Decode[followerread.Request](message.Context)
	if err != nil || reads.isStopping || findMember(replica.members, member) < 0 {
		return err
	}
	if grant, isGranted := reads.leader.HandleRequest(now, request, followerread.Progress{
		Member: member, MatchIndex: replica.getMatchIndex(member), CommitIndex: replica.hardState.Commit, AppliedIndex: replica.applied.Index,
		LastIndex: replica.lastEntry.Index, LeaseExpiry: time.Duration(replica.leaseExpiry.Load()),
	}); isGranted {
		replica.sendCommitNotice(now, member, followerread.Encode(grant))
	}
	return nil
}

// sendCommitNotice sends nothing that member knows already. The caller holds both mutexes.
func (replica *Replica) sendCommitNotice(now time.Duration, member uint64, grant []byte) {
	reads, link := replica.followerReads, replica.links[member]
	revealedIndex := reads.leader.GetRevealedIndex(now, replica.applied.Index)
	notice := commitNotice{revealedIndex, revealedIndex < replica.applied.Index}
	if link != nil && (grant != nil || notice != reads.notices[member]) {
		message := replica.buildFollowerReadMessage(member, grant)
		reads.notices[member], message.Commit, message.Reject = notice, new(min(revealedIndex, replica.getMatchIndex(member))), new(notice.isWithheld)
		replica.queueMessage(link, message)
	}
}

// claimAcknowledgedGroup claims what the followers' leases allow to apply. It also sends what a follower with a lease
// must not wait for, and such a follower applies at once. The caller holds Replica.mutex.
func (replica *Replica) claimAcknowledgedGroup(isApplyDue bool) claimedGroup {
	reads, queue, now := replica.followerReads, &replica.applyQueue, wait.GetBootTime()
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	for _, member := range replica.members {
		if link := replica.links[member.ID]; link != nil && replica.isLeader() && reads.leader.HasLease(now, member.ID) {
			replica.sendCommitNotice(now, member.ID, nil)
			replica.unflushed = addSender(replica.unflushed, link.log)
		}
	}
	if !isApplyDue && !reads.follower.HasLease(now) {
		return claimedGroup{}
	}
	limit := reads.leader.GetApplyLimit(now)
	count := slices.IndexFunc(queue.messages, func(message *raftpb.Message) bool { return message.Entries[len(message.Entries)-1].GetIndex() > limit })
	if count < 0 || queue.isClaimed || hook.IsSet(hook.SkipFollowerAcknowledgement) {
		return queue.claimGroup()
	} else if count == 0 {
		return claimedGroup{}
	}
	waiting := queue.messages[count:]
	queue.messages = queue.messages[:count:count]
	group := queue.claimGroup()
	for _, message := range waiting {
		queue.pushMessage(message)
	}
	return group
}

// hideCommands precedes the apply of entries, and returns how long each hidden command's result must wait.
func (reads *followerReads) hideCommands(entries []state.Entry) map[*state.Result]time.Duration {
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	now := wait.GetBootTime()
	if reads.attachReports(now, entries); !reads.leader.IsHiding(now) {
		return nil
	}
	delays := map[*state.Result]time.Duration{}
	for _, entry := range entries {
		for position, request := range state.ListRequests(&reads.applyParser, entry.Commands) {
			if delay := reads.leader.HideCommand(now, followerread.CommandID{Index: entry.Index, Position: position}, request); delay > 0 && entry.Results != nil {
				delays[entry.Results[position]] = delay
			}
		}
	}
	return delays
}

// attachReports sets the FormerHolders of each result. It requires mutex.
func (reads *followerReads) attachReports(now time.Duration, entries []state.Entry) {
	reports, isComplete := reads.leader.TakeReports(now, entries[len(entries)-1].Index)
	if isComplete && len(reports) == 0 {
		return
	}
	for _, entry := range entries {
		for position, result := range entry.Results {
			if !isComplete {
				result.FormerHolders = readlease.AllGroups
			}
			for _, report := range reports {
				if report.Index == entry.Index && report.Position == uint64(position) {
					result.FormerHolders |= report.FormerHolders
				}
			}
		}
	}
}

// deferHiddenProposals finishes the proposals in delays later, and returns the others.
func deferHiddenProposals(proposals []*Proposal, delays map[*state.Result]time.Duration) []*Proposal {
	return slices.DeleteFunc(proposals, func(proposal *Proposal) bool {
		delay := delays[&proposal.Result]
		if delay > 0 {
			hiddenWrites.Inc()
			time.AfterFunc(delay, func() { flushResponses(finishProposals([]*Proposal{proposal})) })
		}
		return delay > 0
	})
}

// GetHiddenDelay follows a read of the keys of request from Engine, and returns how long its result must wait.
func (replica *Replica) GetHiddenDelay(request *wire.Operation) time.Duration {
	if replica.followerReads == nil {
		return 0
	}
	return replica.followerReads.getHiddenDelay(request)
}

func (reads *followerReads) getHiddenDelay(request *wire.Operation) time.Duration {
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	return reads.leader.GetHiddenDelay(wait.GetBootTime(), request)
}
