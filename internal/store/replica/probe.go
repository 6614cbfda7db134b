package replica

import (
	"cmp"
	"iter"
	"log/slog"
	"sync"

	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/state"
)

type probeReply struct {
	ClusterID, Term     uint64
	LastEntry, Applied  entryID
	Members             []state.Member
	IsStamped, HasLease bool
	// MatchIndex is the last entry that the replying leader counts as stored by the probing replica.
	MatchIndex uint64
	// MemberID is 0 if the data directory has no owner.
	MemberID, Nonce uint64
	Epochs          map[uint64]uint64
}

func (replica *Replica) buildProbeReply(hello peer.Hello) probeReply {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	reply := probeReply{
		ClusterID: replica.clusterID, Term: replica.hardState.Term, LastEntry: replica.lastEntry, Applied: replica.applied,
		Members: replica.members, IsStamped: replica.stampHash != 0, HasLease: replica.isSoleLeader(),
		MemberID: cmp.Or(replica.id, replica.ownerID), Nonce: replica.nonce, Epochs: replica.identityFile.current.Load().Epochs,
	}
	if index := findOwnMember(replica.members, hello.From, hello.PeerAddress); index >= 0 && replica.isLeader() {
		reply.MatchIndex = replica.getMatchIndex(replica.members[index].ID)
	}
	return reply
}

// probePeers returns the replies of the other replicas at addresses. hello has the IDs and the epoch to announce, or none.
func (replica *Replica) probePeers(addresses map[string]bool, hello peer.Hello) map[string]probeReply {
	hello.Purpose, hello.Name, hello.PeerAddress = peer.PurposeProbe, replica.config.Name, replica.config.getPeerAddress()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	replies := map[string]probeReply{}
	for address := range addresses {
		if address == hello.PeerAddress {
			continue
		}
		probes.Go(func() {
			connection, err := peer.Dial(replica.ctx, address, replica.config.DialTLS, hello)
			if err != nil {
				slog.Debug("probe failed", "address", address, "error", err)
				return
			}
			defer connection.Close()
			var reply probeReply
			if connection.ReadJSON(&reply) == nil && reply.Nonce != replica.nonce {
				mutex.Lock()
				defer mutex.Unlock()
				replies[address] = reply
			}
		})
	}
	probes.Wait()
	return replies
}

// addAddresses reports whether set has grown.
func addAddresses(set map[string]bool, addresses iter.Seq[string]) bool {
	previousCount := len(set)
	for address := range addresses {
		set[address] = true
	}
	return len(set) > previousCount
}

func listPeerAddresses(members []state.Member) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, member := range members {
			if !yield(member.PeerAddress) {
				return
			}
		}
	}
}
