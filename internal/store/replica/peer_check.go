package replica

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	peerCheckInterval = 500 * time.Millisecond
	// emptyRevision is that of a store to which no key was ever written.
	emptyRevision = 1
)

var errMistakenBootstrap = fmt.Errorf("%w: it holds a new, empty cluster, but another cluster has a member at this address", ErrLogRegressed)

// runPeerChecker probes the other replicas while this one has no leader or loses connections. They reject the messages
// of a directory that is removed or outdated, and after a move it has only their old addresses.
func (replica *Replica) runPeerChecker() error {
	for wait.Sleep(replica.ctx, peerCheckInterval) == nil {
		if !replica.hasLostConnection.Swap(false) && replica.GetStatus().Leader != 0 {
			continue
		}
		addresses := map[string]bool{}
		addAddresses(addresses, maps.Values(replica.config.InitialCluster))
		replica.driveRaft(func() { addAddresses(addresses, listPeerAddresses(replica.members)) })
		replies := replica.probePeers(addresses, peer.Hello{})
		var err error
		if replica.driveRaft(func() { err = replica.evaluatePeerReplies(replies) }); err != nil {
			return err
		}
	}
	return nil
}

// evaluatePeerReplies fails if this replica must stop, and reconnects members that have moved. The caller holds mutex.
func (replica *Replica) evaluatePeerReplies(replies map[string]probeReply) error {
	maps.DeleteFunc(replies, func(_ string, reply probeReply) bool { return reply.ClusterID != replica.clusterID })
	for address, reply := range replies {
		if reply.Epochs[replica.id] > replica.epoch {
			return fmt.Errorf("%w: its epoch is %d, but the replica at %s knows epoch %d", ErrLogRegressed, replica.epoch, address, reply.Epochs[replica.id])
		}
		if findMember(replica.members, replica.id) >= 0 && reply.Applied.Index > replica.applied.Index && findMember(reply.Members, replica.id) < 0 {
			if findOwnMember(reply.Members, replica.id, replica.config.getPeerAddress()) < 0 {
				return errRemoved
			}
			return fmt.Errorf("%w: member %x was removed, and its address was added again", ErrLogRegressed, replica.id)
		}
		link := replica.links[reply.MemberID]
		if link == nil || reply.Epochs[reply.MemberID] < replica.identityFile.getEpoch(reply.MemberID) {
			continue
		}
		if current, isAnswering := replies[link.control.Address]; !isAnswering || current.MemberID != 0 && current.MemberID != reply.MemberID {
			replica.connectPeer(reply.MemberID, address)
		}
	}
	return nil
}

// detectMistakenBootstrap stops a replica that has created a cluster of its own, if that is still empty and another
// cluster sends hello to its address. The directory of a member was then emptied or new, and --initial-cluster listed
// no other member. The caller holds mutex.
func (replica *Replica) detectMistakenBootstrap(hello peer.Hello) {
	isAlone := len(replica.members) == 1 && replica.members[0].ID == replica.id && replica.applied == replica.lastEntry
	if hello.ClusterID == replica.clusterID || !isAlone || replica.Engine.GetRevision() != emptyRevision {
		return
	}
	replica.rememberPeers(slices.Values([]string{hello.PeerAddress}))
	replica.fail(errMistakenBootstrap)
}

// rememberPeers records the addresses that --initial-cluster lacks, for a later start with an emptied data directory.
func (replica *Replica) rememberPeers(addresses iter.Seq[string]) {
	configured := slices.Collect(maps.Values(replica.config.InitialCluster))
	unlisted := slices.DeleteFunc(slices.Collect(addresses), func(address string) bool { return slices.Contains(configured, address) })
	if err := replica.highWaterMark.writePeerAddresses(unlisted); err != nil {
		slog.Warn("cannot record the peer addresses in --runtime-dir", "error", err)
	}
}

// discardCluster deletes the state and the log of a closed replica.
func (replica *Replica) discardCluster() error {
	directory := replica.config.State.Directory
	return errors.Join(os.RemoveAll(filepath.Join(directory, logDirectory)), os.RemoveAll(replica.identityFile.path), state.RemoveDatabases(directory))
}
