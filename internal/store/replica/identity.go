package replica

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/durable"
	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/state"
)

const identityName = "identity"

// identity says which member a data directory belongs to, and which directory of each member is the current one.
//
// A replica raises its epoch in each recovery, and every other voter stores the new epoch before the replica
// votes. So any voter rejects a directory that was copied or rolled back from an earlier epoch.
type identity struct {
	// MemberID is 0 in a directory that is new, restored, or from version 0.4.0 or earlier.
	MemberID uint64
	// Name and PeerAddress are the settings under which the directory last ran.
	Name, PeerAddress string
	// Epochs has the highest known epoch of each member, including this one.
	Epochs map[uint64]uint64
}

// identityRecord is the content of the file.
type identityRecord struct {
	identity
	// Checksum is the hash of the JSON encoding of identity.
	Checksum uint64 `json:",omitempty"`
}

func computeChecksum(stored identity) uint64 {
	content, _ := json.Marshal(stored) // never fails
	return hashText(string(content))
}

// identityFile is the durable identity of a data directory. Its mutex is a leaf.
type identityFile struct {
	path  string
	mutex sync.Mutex
	// current has the content of the file. Its target is immutable.
	current atomic.Pointer[identity]
}

// openIdentityFile treats a damaged file as an absent one. The data directory must then recover as a copy does, which
// restores the epochs from the other voters.
func openIdentityFile(directory string) (file *identityFile, isDamaged bool, err error) {
	file = &identityFile{path: filepath.Join(directory, identityName)}
	file.current.Store(&identity{})
	content, err := os.ReadFile(file.path)
	if errors.Is(err, os.ErrNotExist) {
		return file, false, nil
	} else if err != nil {
		return nil, false, err
	}
	var record identityRecord
	if isDamaged = json.Unmarshal(content, &record) != nil || record.Checksum != 0 && record.Checksum != computeChecksum(record.identity); isDamaged {
		slog.Warn("the identity file is damaged, so the data directory counts as outdated", "path", file.path)
	} else {
		file.current.Store(&record.identity)
	}
	return file, isDamaged, nil
}

func (file *identityFile) getEpoch(id uint64) uint64 { return file.current.Load().Epochs[id] }

// updateIdentity durably raises the stored epochs to epochs, and applies change. An ordinary restart writes nothing.
func (file *identityFile) updateIdentity(epochs map[uint64]uint64, change func(*identity)) error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	next := *file.current.Load()
	next.Epochs = mergeEpochs(next.Epochs, epochs)
	if change(&next); reflect.DeepEqual(&next, file.current.Load()) {
		return nil
	}
	content, err := json.Marshal(identityRecord{next, computeChecksum(next)})
	if err != nil {
		return err
	}
	if err := durable.WriteFile(file.path+".tmp", bytes.NewReader(content)); err != nil {
		return err
	}
	if err := durable.Rename(file.path+".tmp", file.path); err != nil {
		return err
	}
	file.current.Store(&next)
	return nil
}

// mergeEpochs returns a new map with the higher epoch of each member.
func mergeEpochs(first, second map[uint64]uint64) map[uint64]uint64 {
	merged := map[uint64]uint64{}
	maps.Copy(merged, first)
	for id, epoch := range second {
		merged[id] = max(merged[id], epoch)
	}
	return merged
}

// saveIdentity durably binds the data directory to member id, and raises the stored epochs to epochs.
func (replica *Replica) saveIdentity(id uint64, epochs map[uint64]uint64) error {
	return replica.identityFile.updateIdentity(epochs, func(next *identity) {
		next.MemberID, next.Name, next.PeerAddress = id, replica.config.Name, replica.config.getPeerAddress()
	})
}

// recordEpoch durably stores the epoch of the sender of hello, unless it is known or from another cluster.
func (replica *Replica) recordEpoch(hello peer.Hello) error {
	replica.mutex.Lock()
	isForeign := replica.clusterID != 0 && replica.clusterID != hello.ClusterID
	replica.mutex.Unlock()
	if isForeign || hello.Epoch <= replica.identityFile.getEpoch(hello.From) {
		return nil
	}
	return replica.identityFile.updateIdentity(map[uint64]uint64{hello.From: hello.Epoch}, func(*identity) {})
}

// checkEpoch fails if another data directory has replaced that of the sender of hello. The caller holds mutex.
func (replica *Replica) checkEpoch(hello peer.Hello) error {
	current := replica.identityFile.getEpoch(hello.From)
	if hello.Epoch >= current {
		return nil
	}
	return fmt.Errorf("replica %q at %s has an outdated data directory of member %x: its epoch is %d, expected %d", hello.Name, hello.PeerAddress, hello.From, hello.Epoch, current)
}

// findDirectoryOwner returns the member whose log the data directory holds, or 0. isCertain is false if only the
// name matches. checkpoint is the directory's state, and entries are its log.
func (replica *Replica) findDirectoryOwner(checkpoint state.Metadata, entries []*raftpb.Entry) (id uint64, isCertain bool) {
	config, stored, members := replica.config, replica.identityFile.current.Load(), checkpoint.Members
	if stored.MemberID != 0 {
		if stored.Name != config.Name && stored.PeerAddress != config.getPeerAddress() {
			return 0, false // The directory is a copy of another replica's.
		}
		return stored.MemberID, true
	}
	candidates := listOwnerCandidates(checkpoint, entries)
	if index := findMemberAt(members, config.getPeerAddress()); index >= 0 && findMember(candidates, members[index].ID) >= 0 {
		return members[index].ID, true
	}
	// A later member of the same name is a replacement, whose addition the directory's owner can have logged.
	if index := slices.IndexFunc(candidates, func(member state.Member) bool { return member.Name == config.Name }); index >= 0 {
		return candidates[index].ID, false
	}
	return 0, false
}

// listOwnerCandidates concatenates the member lists of checkpoint and entries, because an added member gets its name
// after its first checkpoint. It omits each member whose removal precedes another membership change: a leader proposes
// that change only after it has applied the removal, so the removed member has not received it.
func listOwnerCandidates(checkpoint state.Metadata, entries []*raftpb.Entry) []state.Member {
	candidates := slices.Clone(checkpoint.Members)
	if !startsAtCheckpoint(entries, checkpoint) {
		return candidates
	}
	var removedID uint64
	for _, entry := range entries[1:] {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		change, members, _ := decodeMemberChange(entry) // applyMessage reports the error.
		candidates = append(slices.DeleteFunc(candidates, func(member state.Member) bool { return member.ID == removedID }), members...)
		if change.GetType() == raftpb.ConfChangeRemoveNode {
			removedID = change.GetNodeId()
		}
	}
	return candidates
}

func findMemberAt(members []state.Member, peerAddress string) int {
	return slices.IndexFunc(members, func(member state.Member) bool { return member.PeerAddress == peerAddress })
}

// findOwnMember returns the index of the member that a replica at peerAddress may act as, or -1. ownerID is the result
// of findDirectoryOwner. A directory changes its owner only to a learner that was added at peerAddress and has never run.
func findOwnMember(members []state.Member, ownerID uint64, peerAddress string) int {
	index := findMemberAt(members, peerAddress)
	if ownerID == 0 || index >= 0 && members[index].IsLearner && members[index].Name == "" {
		return index
	}
	return findMember(members, ownerID)
}
