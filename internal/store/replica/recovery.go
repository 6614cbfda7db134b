package replica

import (
	"fmt"
	"hash/fnv"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/state"
)

const probeInterval = 50 * time.Millisecond

// recoveryState protects Raft from a replica that has forgotten votes or entries.
//
// A replica is trusted at its start only with a valid stamp and a log that the log high-water mark confirms. Any
// other first probes every other voter. Each term in which it voted and each entry that it
// acknowledged is known to one of them. It then never votes in the highest reported term, and never
// for a log that ends before the most up-to-date reported one, the floor. It answers clients, and is
// trusted, once it has applied the floor.
type recoveryState struct {
	// stampHash is 0 while the data directory is known to be new, copied or outdated.
	stampHash uint64
	trusted   bool
	stamping  bool
	floor     entryID
	recovery  string
}

type probeReply struct {
	ClusterID, Term     uint64
	LastEntry, Applied  entryID
	Members             []state.Member
	IsStamped, HasLease bool
	// MatchIndex is the last entry that the replying leader counts as stored by the probing replica.
	MatchIndex uint64
}

// assessData decides whether to trust the data directory. It precedes all log writes.
func (replica *Replica) assessData(stampHash uint64) error {
	frameNumber := replica.log.GetFrameNumber()
	verdict := replica.highWaterMark.verifyLog(stampHash, frameNumber)
	if stampHash != 0 && (verdict == logRolledBack || replica.hardState.Term == 0 || replica.Engine.GetMetadata().Index == 0) {
		slog.Warn("the data directory lacks writes of this replica's last run")
		if err := removeStamp(replica.config.State.Directory); err != nil {
			return err
		}
		stampHash = 0
	}
	replica.stampHash, replica.trusted = stampHash, stampHash != 0 && (verdict == logComplete || replica.config.TrustData)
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

// findOwnMember finds a replica by its peer address or, if that has changed, by its name.
func findOwnMember(members []state.Member, name, peerAddress string) int {
	if index := slices.IndexFunc(members, func(member state.Member) bool { return member.PeerAddress == peerAddress }); index >= 0 {
		return index
	}
	return slices.IndexFunc(members, func(member state.Member) bool { return member.Name == name })
}

func (replica *Replica) buildProbeReply(hello peer.Hello) probeReply {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	reply := probeReply{
		ClusterID: replica.clusterID, Term: replica.hardState.Term, LastEntry: replica.lastEntry, Applied: replica.applied,
		Members: replica.members, IsStamped: replica.stampHash != 0, HasLease: replica.HasLease(),
	}
	if index := findOwnMember(replica.members, hello.Name, hello.PeerAddress); index >= 0 && replica.isLeader() {
		reply.MatchIndex = replica.getMatchIndex(replica.members[index].ID)
	}
	return reply
}

// probePeers returns the replies of the reachable addresses.
func (replica *Replica) probePeers(addresses map[string]bool) map[string]probeReply {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	replies := map[string]probeReply{}
	for address := range addresses {
		probes.Go(func() {
			connection, err := peer.Dial(replica.ctx, address, replica.config.DialTLS, replica.buildHello(peer.PurposeProbe, 0))
			if err != nil {
				slog.Debug("probe failed", "address", address, "error", err)
				return
			}
			defer connection.Close()
			var reply probeReply
			if connection.ReadJSON(&reply) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[address] = reply
			}
		})
	}
	probes.Wait()
	return replies
}

// recoveryPlan is the conclusion from one round of probes.
type recoveryPlan struct {
	clusterID, term uint64
	members         []state.Member
	self            int
	floor           entryID
	// obstacle says why the replica must keep waiting, or is empty.
	obstacle string
}

// planRecovery evaluates replies, which include the replica's own under its peer address.
func planRecovery(config Config, replies map[string]probeReply) (plan recoveryPlan) {
	ownAddress := config.InitialCluster[config.Name]
	own := replies[ownAddress]
	var newest probeReply
	newest.ClusterID, newest.Members = BuildInitialMembers(config.InitialCluster)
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
		clusterID, plan.term = max(clusterID, reply.ClusterID), max(plan.term, reply.Term)
		lacksMatch = lacksMatch || reply.MatchIndex > 0 && own.LastEntry.isBefore(entryID{reply.Term, reply.MatchIndex})
		hasLeader = hasLeader || reply.HasLease
	}
	if lacksMatch {
		plan.term++ // a leader forgets what a follower has stored only in a new term
	}
	plan.clusterID, plan.members = newest.ClusterID, newest.Members
	if plan.self = findOwnMember(plan.members, config.Name, ownAddress); plan.self < 0 {
		plan.obstacle = fmt.Sprintf("%s is not a member; run `leasefs store member add`", ownAddress)
		return plan
	}
	if plan.members[plan.self].IsLearner && hasLeader {
		return plan // a learner has never voted and is in no quorum
	}
	var unreachable []string
	voterCount, stampedCount := 0, 0
	for index, member := range plan.members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if reply, found := replies[member.PeerAddress]; !found && index != plan.self {
			unreachable = append(unreachable, member.PeerAddress)
		} else if reply.IsStamped {
			stampedCount++
		}
	}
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

// recoverIdentity determines the replica's IDs and, for an untrusted data directory, its floor.
func (replica *Replica) recoverIdentity() error {
	config := replica.config
	ownAddress := config.InitialCluster[config.Name]
	if index := findOwnMember(replica.members, config.Name, ownAddress); replica.trusted && index >= 0 {
		replica.mutex.Lock()
		defer replica.mutex.Unlock()
		replica.id, replica.recovery = replica.members[index].ID, ""
		return nil
	} else if replica.trusted {
		return fmt.Errorf("the data directory's cluster has no member named %q or at %s", config.Name, ownAddress)
	}
	addresses := map[string]bool{}
	for _, address := range config.InitialCluster {
		addresses[address] = true
	}
	for ; replica.ctx.Err() == nil; time.Sleep(probeInterval) {
		delete(addresses, ownAddress)
		replies := replica.probePeers(addresses)
		replies[ownAddress] = replica.buildProbeReply(peer.Hello{})
		plan := planRecovery(config, replies)
		if plan.obstacle == "" {
			return replica.adoptPlan(plan)
		}
		for _, member := range plan.members {
			addresses[member.PeerAddress] = true
		}
		replica.mutex.Lock()
		if replica.recovery != plan.obstacle {
			slog.Warn("replica is waiting", "reason", plan.obstacle)
		}
		replica.recovery = plan.obstacle
		replica.publishStatus()
		replica.mutex.Unlock()
	}
	return replica.ctx.Err()
}

// adoptPlan holds mutex during I/O, which delays only probes because Raft is not running yet.
func (replica *Replica) adoptPlan(plan recoveryPlan) error {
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
	replica.clusterID, replica.id, replica.floor = plan.clusterID, plan.members[plan.self].ID, plan.floor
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
	stampHash := replica.stampHash
	replica.startWorker(func() (err error) {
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
