package replica

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/state"
)

const (
	probeInterval = 50 * time.Millisecond
	// An epoch rises by a random amount up to maxEpochIncrement, so that two copies of a directory choose different ones.
	maxEpochIncrement = 1 << 24
)

// recoveryState protects Raft from a replica that has forgotten votes or entries.
//
// A replica is trusted at its start only with a valid stamp, a known owner and a log that the log high-water mark
// confirms. Any other first probes every other voter, which stores its new epoch. Each term in which it voted and each entry that it
// acknowledged is known to one of them. It then never votes in the highest reported term, and never
// for a log that ends before the most up-to-date reported one, the floor. It answers clients, and is
// trusted, once it has applied the floor.
type recoveryState struct {
	// stampHash is 0 while the data directory is known to be new, copied or outdated.
	stampHash uint64
	trusted   bool
	stamping  bool
	floor     entryID
	// hasOnlyCopies is that of the recoveryPlan.
	hasOnlyCopies bool
	recovery      string
	// ownerID is the result of findDirectoryOwner at the start. epoch is that of this run; see identity.
	ownerID, epoch uint64
	// nonce is random and not 0. It identifies this run in probe replies.
	nonce uint64
}

// assessData decides whether to trust the data directory. It precedes all log writes.
func (replica *Replica) assessData(stampHash uint64, entries []*raftpb.Entry) error {
	frameNumber := replica.log.GetFrameNumber()
	verdict := replica.highWaterMark.verifyLog(stampHash, frameNumber)
	if stampHash != 0 && (verdict == logRolledBack || replica.hardState.Term == 0 || replica.Engine.GetMetadata().Index == 0) {
		slog.Warn("the data directory lacks writes of this replica's last run")
		if err := removeStamp(replica.config.State.Directory); err != nil {
			return err
		}
		stampHash = 0
	}
	checkpoint := replica.Engine.GetMetadata()
	ownerID, isCertain := replica.findDirectoryOwner(checkpoint, entries)
	isMember := isCertain && findMember(checkpoint.Members, ownerID) >= 0
	replica.ownerID, replica.nonce = ownerID, rand.Uint64()|1
	replica.stampHash, replica.trusted = stampHash, stampHash != 0 && isMember && (verdict == logComplete || replica.config.TrustData)
	if !replica.trusted {
		stampHash = 0
	}
	replica.highWaterMark.stampHash.Store(stampHash)
	replica.highWaterMark.frameNumber.Store(frameNumber)
	return nil
}

func hashText(text string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return hash.Sum64()>>1 | 1
}

// BuildInitialMembers derives the cluster ID and the members of a new cluster from its names and
// peer addresses, so that all replicas agree on them.
func BuildInitialMembers(initialCluster map[string]string) (clusterID uint64, members []state.Member) {
	for _, name := range slices.Sorted(maps.Keys(initialCluster)) {
		members = append(members, state.Member{ID: hashText(name + "=" + initialCluster[name]), Name: name, PeerAddress: initialCluster[name]})
	}
	return hashText(fmt.Sprint(initialCluster)), members
}

// recoveryPlan is the conclusion from one round of probes.
type recoveryPlan struct {
	clusterID, term uint64
	members         []state.Member
	self            int
	floor           entryID
	// epochs has the highest reported epoch of each member.
	epochs map[uint64]uint64
	// hasOnlyCopies means that the cluster has a log, but no voter has a stamp.
	hasOnlyCopies bool
	// obstacle says why the replica must keep waiting, or is empty.
	obstacle string
}

// planRecovery evaluates replies, which include the replica's own under its peer address. formerPeers are the
// addresses that an earlier run knew beyond --initial-cluster.
func planRecovery(config Config, replies map[string]probeReply, formerPeers []string) (plan recoveryPlan) {
	ownAddress := config.getPeerAddress()
	own := replies[ownAddress]
	var newest probeReply
	newest.ClusterID, newest.Members = buildNewCluster(config.InitialCluster, replies)
	lacksMatch, hasLeader, clusterID := false, false, uint64(0)
	for _, address := range slices.Sorted(maps.Keys(replies)) { // A changed obstacle is logged again.
		reply := replies[address]
		if reply.Applied.Index > newest.Applied.Index {
			newest = reply
		}
		if reply.ClusterID != 0 && clusterID != 0 && reply.ClusterID != clusterID {
			plan.obstacle = fmt.Sprintf("the replica at %s belongs to cluster %x, and another one to cluster %x; "+
				"after a restore, repeat it on all replicas with the same file and the same --initial-cluster", address, reply.ClusterID, clusterID)
			return plan
		}
		if plan.floor.isBefore(reply.LastEntry) {
			plan.floor = reply.LastEntry
		}
		clusterID, plan.term, plan.epochs = max(clusterID, reply.ClusterID), max(plan.term, reply.Term), mergeEpochs(plan.epochs, reply.Epochs)
		lacksMatch = lacksMatch || reply.MatchIndex > 0 && own.LastEntry.isBefore(entryID{reply.Term, reply.MatchIndex})
		hasLeader = hasLeader || reply.HasLease
	}
	if lacksMatch {
		plan.term++ // a leader forgets what a follower has stored only in a new term
	}
	plan.clusterID, plan.members = cmp.Or(clusterID, newest.ClusterID), newest.Members
	silentPeers := slices.DeleteFunc(slices.Clone(formerPeers), func(address string) bool { _, found := replies[address]; return found })
	if newest.Applied.Index == 0 && len(silentPeers) > 0 && !config.AcceptDataLoss {
		plan.obstacle = fmt.Sprintf("the data directory is empty, but belonged to a cluster with members that --initial-cluster lacks; waiting for %v; "+
			"to create a new, empty cluster instead, restart with --accept-data-loss", silentPeers)
		return plan
	}
	plan.self = findOwnMember(plan.members, own.MemberID, ownAddress)
	if plan.obstacle = plan.checkOwnMember(ownAddress, replies); plan.obstacle != "" || plan.members[plan.self].IsLearner && hasLeader {
		return plan // a learner has never voted and is in no quorum
	}
	var unreachable []string
	voterCount, stampedCount := 0, 0
	for index, member := range plan.members {
		if member.IsLearner {
			continue
		}
		voterCount++
		reply, found := own, true
		if index != plan.self {
			reply, found = plan.findReply(member, replies)
		}
		if !found {
			unreachable = append(unreachable, member.PeerAddress)
		} else if reply.IsStamped {
			stampedCount++
		}
	}
	plan.hasOnlyCopies = stampedCount == 0 && plan.floor.Index > 1
	if len(unreachable) > 0 && own.IsStamped {
		plan.obstacle = fmt.Sprintf("after a reboot only the other voters can tell whether the disk was rolled back; waiting for %v; if it was not, restart with --trust-data; "+
			"with the packaged unit, run on this replica: echo LEASEFS_TRUST_DATA=true > /run/leasefs-store.env && systemctl restart leasefs-store", unreachable)
	} else if len(unreachable) > 0 {
		plan.obstacle = fmt.Sprintf("the data directory is new, copied or outdated, so every other voter must answer first; waiting for %v; "+
			"if a restore listed a replica that is gone, repeat it with the current --initial-cluster", unreachable)
	} else if stampedCount > 0 && voterCount-stampedCount > voterCount/2 && !hasLeader && !config.AcceptDataLoss {
		plan.obstacle = fmt.Sprintf("only %d of %d voters have their data, so committed writes may be lost; restart with --accept-data-loss to continue from the newest remaining log", stampedCount, voterCount)
	}
	return plan
}

// buildNewCluster is BuildInitialMembers with a cluster ID that no earlier bootstrap had, so that emptied replicas
// cannot vote in their former cluster.
func buildNewCluster(initialCluster map[string]string, replies map[string]probeReply) (clusterID uint64, members []state.Member) {
	clusterID, members = BuildInitialMembers(initialCluster)
	var nonces []uint64
	for _, member := range members {
		nonces = append(nonces, replies[member.PeerAddress].Nonce)
	}
	return hashText(fmt.Sprint(clusterID, nonces)), members
}

// checkOwnMember returns an obstacle unless the replica at ownAddress may act as member plan.self.
func (plan recoveryPlan) checkOwnMember(ownAddress string, replies map[string]probeReply) (obstacle string) {
	if ownerID := replies[ownAddress].MemberID; plan.self < 0 && ownerID != 0 {
		return fmt.Sprintf("%s is not a member: its data directory belongs to member %x, which was removed from the cluster; "+
			"run `leasefs store member add`, or empty the directory if this address is a member's", ownAddress, ownerID)
	} else if plan.self < 0 {
		return fmt.Sprintf("%s is not a member; run `leasefs store member add`", ownAddress)
	}
	member := plan.members[plan.self]
	if reply, found := replies[member.PeerAddress]; found && member.PeerAddress != ownAddress && (reply.MemberID == 0 || reply.MemberID == member.ID) {
		return fmt.Sprintf("the data directory belongs to member %x, which is running at %s; stop that replica if it has moved here", member.ID, member.PeerAddress)
	}
	return ""
}

// findReply returns the reply of member: from its recorded address, or from its current data directory at another one.
func (plan recoveryPlan) findReply(member state.Member, replies map[string]probeReply) (probeReply, bool) {
	if reply, found := replies[member.PeerAddress]; found && (reply.MemberID == 0 || reply.MemberID == member.ID) {
		return reply, true
	}
	for _, reply := range replies {
		if reply.MemberID == member.ID && reply.Epochs[member.ID] == plan.epochs[member.ID] {
			return reply, true
		}
	}
	return probeReply{}, false
}

// recoverIdentity determines the replica's IDs and, for an untrusted data directory, its floor.
func (replica *Replica) recoverIdentity() error {
	if replica.trusted {
		return replica.resumeIdentity()
	}
	formerPeers, addresses := replica.highWaterMark.formerPeers, map[string]bool{}
	addAddresses(addresses, maps.Values(replica.config.InitialCluster))
	if replica.applied.Index == 0 {
		addAddresses(addresses, slices.Values(formerPeers))
	}
	var announced peer.Hello
	for replica.ctx.Err() == nil {
		replies := replica.probePeers(addresses, announced)
		replies[replica.config.getPeerAddress()] = replica.buildProbeReply(peer.Hello{})
		plan := planRecovery(replica.config, replies, formerPeers)
		switch {
		case addAddresses(addresses, listPeerAddresses(plan.members)):
		case plan.obstacle != "":
			replica.reportObstacle(plan.obstacle)
			time.Sleep(probeInterval)
		case announced.From == plan.members[plan.self].ID && announced.ClusterID == plan.clusterID && announced.Epoch == plan.epochs[announced.From]:
			// Each replica has stored the epoch before its reply, so no earlier directory of this member can get beyond the floor.
			return replica.adoptPlan(plan, announced.Epoch)
		default:
			id := plan.members[plan.self].ID
			plan.epochs[id] += 1 + rand.Uint64N(maxEpochIncrement)
			if err := replica.saveIdentity(id, plan.epochs); err != nil {
				return err
			}
			announced = peer.Hello{ClusterID: plan.clusterID, From: id, Epoch: plan.epochs[id]}
		}
	}
	return replica.ctx.Err()
}

// resumeIdentity continues as the owner of a trusted data directory.
func (replica *Replica) resumeIdentity() error {
	epoch := max(replica.identityFile.getEpoch(replica.ownerID), 1)
	if err := replica.saveIdentity(replica.ownerID, map[uint64]uint64{replica.ownerID: epoch}); err != nil {
		return err
	}
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	replica.id, replica.epoch, replica.recovery = replica.ownerID, epoch, ""
	return nil
}

func (replica *Replica) reportObstacle(obstacle string) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if replica.recovery != obstacle {
		slog.Warn("replica is waiting", "reason", obstacle)
	}
	replica.recovery = obstacle
	replica.publishStatus()
}

// adoptPlan holds mutex during I/O, which delays only probes because Raft is not running yet.
func (replica *Replica) adoptPlan(plan recoveryPlan, epoch uint64) error {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if plan.floor.Index <= 1 && replica.applied.Index == 0 {
		if err := replica.Engine.Bootstrap(plan.clusterID, plan.members); err != nil {
			return err
		}
		if err := replica.loadStorage(nil); err != nil {
			return err
		}
	}
	replica.clusterID, replica.id, replica.epoch, replica.floor = plan.clusterID, plan.members[plan.self].ID, epoch, plan.floor
	replica.hasOnlyCopies = plan.hasOnlyCopies
	replica.hardState.Term, replica.hardState.Vote = max(replica.hardState.Term, plan.term), replica.id
	replica.recovery = fmt.Sprintf("catching up to log index %d", plan.floor.Index)
	return replica.appendToLog(replica.hardState, nil)
}

// finishRecovery marks the replica as trusted once it has caught up. The caller holds mutex.
func (replica *Replica) finishRecovery() {
	if replica.trusted || replica.stamping || replica.leader == 0 || replica.applied.Term != replica.hardState.Term || replica.applied.isBefore(replica.floor) {
		return
	}
	replica.stamping = true
	stampHash, hasOnlyCopies := replica.stampHash, replica.hasOnlyCopies
	replica.startWorker(func() (err error) {
		if hasOnlyCopies {
			if err := replica.waitForCopyRecord(); err != nil {
				return err
			}
		}
		if stampHash == 0 {
			if stampHash, err = writeStamp(replica.config.State.Directory); err != nil {
				return err
			}
		}
		replica.highWaterMark.stampHash.Store(stampHash)
		replica.driveRaft(func() {
			replica.stampHash, replica.trusted, replica.recovery = stampHash, true, ""
			replica.publishStatus()
		})
		return nil
	})
}
