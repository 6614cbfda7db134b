package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

// maxPromotionLag is how many entries a learner may lack and still be promoted.
const maxPromotionLag = 256

// removalCheckTimeout is how long a removal waits for the remaining voters to store a new entry.
const removalCheckTimeout = 3 * time.Second

func findMember(members []state.Member, id uint64) int {
	return slices.IndexFunc(members, func(member state.Member) bool { return member.ID == id })
}

// setMembers replaces the member list. The caller holds mutex and Raft is running.
func (replica *Replica) setMembers(members []state.Member) {
	for _, member := range replica.members {
		if link := replica.links[member.ID]; link != nil && findMember(members, member.ID) < 0 {
			delete(replica.links, member.ID)
			time.AfterFunc(time.Second, link.stopSenders) // the queued commit index tells the member of its removal
		}
	}
	replica.members = members
	replica.rememberPeers(listPeerAddresses(members))
	for _, member := range members {
		if member.ID != replica.id && replica.links[member.ID] == nil {
			replica.connectPeer(member.ID, member.PeerAddress)
		}
	}
}

func (replica *Replica) applyMemberChange(change *raftpb.ConfChange, members []state.Member) {
	if replica.isLeader() && change.GetType() == raftpb.ConfChangeRemoveNode {
		// Followers learn the commit index from later messages, and the removal may end those.
		replica.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			replica.sendMessage(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: new(replica.id), To: &id,
				Term: new(replica.hardState.Term), Commit: new(min(progress.Match, replica.hardState.Commit)),
			})
		})
	}
	replica.raw.ApplyConfChange(change)
	replica.setMembers(members)
	// A member that was added again replays lists from before its addition, which also lack it.
	if change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == replica.id {
		replica.dispatchReady(false)
		time.AfterFunc(time.Second, func() { replica.fail(errRemoved) }) // lets the response reach the client
		return
	}
	replica.updateLease()
}

// hasUnsavedMembers reports whether a restart would begin with an outdated member list, and so could wait for a removed voter.
func (replica *Replica) hasUnsavedMembers() bool {
	return replica.membersIndex.Load() > replica.checkpointIndex.Load()
}

// isResponsive reports whether this replica leads and id has answered a recent heartbeat.
func (replica *Replica) isResponsive(id uint64) bool {
	return replica.hasAnsweredWithin(id, time.Second)
}

func (replica *Replica) hasAnsweredWithin(id uint64, interval time.Duration) bool {
	return replica.isLeader() && (id == replica.id || readBootTime()-replica.acknowledged[id] < int64(interval))
}

func (replica *Replica) hasCaughtUp(id uint64) bool {
	match := replica.getMatchIndex(id)
	return replica.isResponsive(id) && match > 0 && match+maxPromotionLag >= replica.hardState.Commit
}

func (replica *Replica) getMatchIndex(id uint64) (match uint64) {
	replica.raw.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			match = progress.Match
		}
	})
	return match
}

// proposeMemberChange proposes to add, replace or remove member. The entry has the whole new member
// list, so it is proposed only if no other change is pending. The caller holds mutex.
func (replica *Replica) proposeMemberChange(changeType raftpb.ConfChangeType, member state.Member) {
	if !replica.status.Load().Serving || replica.memberChange.Term == replica.hardState.Term && replica.memberChange.Index > replica.applied.Index {
		return
	}
	members := slices.Clone(replica.members)
	switch index := findMember(members, member.ID); {
	case index < 0:
		members = append(members, member)
	case changeType == raftpb.ConfChangeRemoveNode:
		members = slices.Delete(members, index, index+1)
	default:
		members[index] = member
	}
	encoded, err := json.Marshal(members)
	if err == nil && replica.raw.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &member.ID, Context: encoded}) == nil {
		replica.dispatchReady(false)
		replica.memberChange = replica.lastEntry
	}
}

// decodeMemberChange returns the change in an entry of proposeMemberChange, and the member list after it.
func decodeMemberChange(entry *raftpb.Entry) (change *raftpb.ConfChange, members []state.Member, err error) {
	change = &raftpb.ConfChange{}
	if err := errors.Join(proto.Unmarshal(entry.Data, change), json.Unmarshal(change.Context, &members)); err != nil {
		return nil, nil, fmt.Errorf("decode membership change at index %d: %w", entry.GetIndex(), err)
	}
	return change, members, nil
}

// reconcileMembers records the names and addresses that members announce, and promotes learners.
func (replica *Replica) reconcileMembers() {
	if !replica.isLeader() {
		return
	}
	replica.hellos[replica.id] = replica.buildHello("", 0)
	for _, member := range replica.members {
		updated := member
		if hello, found := replica.hellos[member.ID]; found && replica.isResponsive(member.ID) {
			updated.Name, updated.PeerAddress, updated.ClientAddress = hello.Name, hello.PeerAddress, hello.ClientAddress
		}
		if updated != member {
			replica.proposeMemberChange(raftpb.ConfChangeUpdateNode, updated)
		} else if member.AutoPromote && replica.hasCaughtUp(member.ID) {
			replica.proposePromotion(member)
		}
	}
}

func (replica *Replica) proposePromotion(member state.Member) {
	member.IsLearner, member.AutoPromote = false, false
	replica.proposeMemberChange(raftpb.ConfChangeAddNode, member)
}

// changeMembers calls step with mutex held, once per tick, until it is done. member is the current
// entry of id or nil, and isRetry is false on the first call.
func (replica *Replica) changeMembers(ctx context.Context, id uint64, step func(member *state.Member, isRetry bool) (done bool, err error)) error {
	for isRetry := false; ; isRetry = true {
		done, err := false, ErrNotLeader
		replica.driveRaft(func() {
			var member *state.Member
			if index := findMember(replica.members, id); index >= 0 {
				member = new(replica.members[index])
			}
			if isRetry || replica.isLeader() {
				done, err = step(member, isRetry)
			}
			if isRetry && !done && !replica.isLeader() {
				err = rpctypes.ErrGRPCTimeoutDueToLeaderFail
			}
		})
		if done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(tickInterval):
		}
	}
}

// AddMember adds a learner at peerAddress and returns its ID.
func (replica *Replica) AddMember(ctx context.Context, peerAddress string, autoPromote bool) (uint64, error) {
	added := state.Member{ID: rand.Uint64()>>1 | 1, PeerAddress: peerAddress, IsLearner: true, AutoPromote: autoPromote}
	return added.ID, replica.changeMembers(ctx, added.ID, func(member *state.Member, _ bool) (bool, error) {
		if member != nil {
			return true, nil
		}
		if slices.ContainsFunc(replica.members, func(other state.Member) bool { return other.PeerAddress == peerAddress }) {
			return false, rpctypes.ErrGRPCPeerURLExist
		}
		replica.proposeMemberChange(raftpb.ConfChangeAddLearnerNode, added)
		return false, nil
	})
}

// PromoteMember makes a learner that has caught up a voter.
func (replica *Replica) PromoteMember(ctx context.Context, id uint64) error {
	return replica.changeMembers(ctx, id, func(member *state.Member, isRetry bool) (bool, error) {
		switch {
		case member == nil:
			return false, rpctypes.ErrGRPCMemberNotFound
		case !member.IsLearner && isRetry:
			return true, nil
		case !member.IsLearner:
			return false, rpctypes.ErrGRPCMemberNotLearner
		case !isRetry && !replica.hasCaughtUp(id):
			return false, rpctypes.ErrGRPCLearnerNotReady
		}
		replica.proposePromotion(*member)
		return false, nil
	})
}

// RemoveMember removes a member, unless the remaining voters would lack a majority that answers and stores entries.
// It returns once a checkpoint of this replica has the removal.
func (replica *Replica) RemoveMember(ctx context.Context, id uint64) error {
	err := replica.commitRemoval(ctx, id)
	for err == nil && replica.hasUnsavedMembers() && replica.ctx.Err() == nil {
		err = wait.Sleep(ctx, tickInterval)
	}
	return err
}

// commitRemoval first adds an entry that changes nothing, because a replica with a hung disk still answers heartbeats.
func (replica *Replica) commitRemoval(ctx context.Context, id uint64) error {
	var testIndex uint64
	deadline := wait.GetMonotonicTime() + removalCheckTimeout
	return replica.changeMembers(ctx, id, func(member *state.Member, isRetry bool) (bool, error) {
		switch {
		case member == nil && isRetry:
			return true, nil
		case member == nil:
			return false, rpctypes.ErrGRPCMemberNotFound
		case !replica.hasMajorityWithout(id, 0):
			return false, rpctypes.ErrGRPCMemberNotEnoughStarted
		case !isRetry:
			replica.proposeMemberChange(raftpb.ConfChangeUpdateNode, *member) // If it adds none, an earlier entry is still pending.
			testIndex = replica.lastEntry.Index
		case replica.hasMajorityWithout(id, testIndex):
			replica.proposeMemberChange(raftpb.ConfChangeRemoveNode, *member)
		case wait.GetMonotonicTime() > deadline:
			return false, rpctypes.ErrGRPCMemberNotEnoughStarted
		}
		return false, nil
	})
}

// hasMajorityWithout reports whether most voters other than id are responsive, and have stored the entry at minIndex.
func (replica *Replica) hasMajorityWithout(id, minIndex uint64) bool {
	voterCount, workingCount := 0, 0
	for _, other := range replica.members {
		if other.ID != id && !other.IsLearner {
			if voterCount++; replica.isResponsive(other.ID) && replica.getMatchIndex(other.ID) >= minIndex {
				workingCount++
			}
		}
	}
	return workingCount > voterCount/2
}
