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
// A replica without a valid stamp first probes every other voter. Each term in which it voted and
// each entry that it acknowledged is known to one of them. It then never votes in the highest
// reported term, and never for a log that ends before the most up-to-date reported one, the floor.
// It answers clients, and writes the stamp, once it has applied the floor.
type recoveryState struct {
	trusted  bool
	stamping bool
	floor    entryID
	recovery string
}

type probeReply struct {
	ClusterID, Term    uint64
	LastEntry, Applied entryID
	Members            []state.Member
	Trusted, HasLease  bool
	// Acknowledged means that the replying leader counts entries as stored by the probing replica.
	Acknowledged bool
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
		Members: replica.members, Trusted: replica.trusted, HasLease: replica.HasLease(),
	}
	if index := findOwnMember(replica.members, hello.Name, hello.PeerAddress); index >= 0 && replica.isLeader() {
		reply.Acknowledged = replica.getMatchIndex(replica.members[index].ID) > 0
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
	var newest probeReply
	newest.ClusterID, newest.Members = BuildInitialMembers(config.InitialCluster)
	acknowledged, hasLeader, clusterID := false, false, uint64(0)
	for address, reply := range replies {
		if reply.Applied.Index > newest.Applied.Index {
			newest = reply
		}
		if reply.ClusterID != 0 && clusterID != 0 && reply.ClusterID != clusterID {
			plan.obstacle = fmt.Sprintf("the replica at %s belongs to cluster %x, and another one to cluster %x", address, reply.ClusterID, clusterID)
			return plan
		}
		if plan.floor.isBefore(reply.LastEntry) {
			plan.floor = reply.LastEntry
		}
		clusterID, plan.term = max(clusterID, reply.ClusterID), max(plan.term, reply.Term)
		acknowledged, hasLeader = acknowledged || reply.Acknowledged, hasLeader || reply.HasLease
	}
	if acknowledged {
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
	voterCount, trustedCount := 0, 0
	for index, member := range plan.members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if reply, found := replies[member.PeerAddress]; !found && index != plan.self {
			unreachable = append(unreachable, member.PeerAddress)
		} else if reply.Trusted {
			trustedCount++
		}
	}
	if len(unreachable) > 0 {
		plan.obstacle = fmt.Sprintf("the data directory is new, copied or outdated, so every other voter must answer first; waiting for %v", unreachable)
	} else if trustedCount > 0 && voterCount-trustedCount > voterCount/2 && !hasLeader && !config.AcceptDataLoss {
		plan.obstacle = fmt.Sprintf("only %d of %d voters have their data, so committed writes may be lost; restart with --accept-data-loss to continue from the newest remaining log", trustedCount, voterCount)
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
	return replica.log.Append(replica.hardState, nil)
}

// finishRecovery writes the stamp once the replica has caught up. The caller holds mutex.
func (replica *Replica) finishRecovery() {
	if replica.trusted || replica.stamping || replica.leader == 0 || replica.applied.Term != replica.hardState.Term || replica.applied.isBefore(replica.floor) {
		return
	}
	replica.stamping = true
	replica.startWorker(func() error {
		if err := writeStamp(replica.config.State.Directory); err != nil {
			return err
		}
		replica.driveRaft(func() {
			replica.trusted, replica.recovery = true, ""
			replica.publishStatus()
		})
		return nil
	})
}
