package replica

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/test/knownbug"
)

// appendMemberChange appends the entry of a change of member id, after which the cluster consists of members.
func appendMemberChange(t *testing.T, entries []*raftpb.Entry, changeType raftpb.ConfChangeType, id uint64, members ...state.Member) []*raftpb.Entry {
	encoded, err := json.Marshal(members)
	require.NoError(t, err)
	change, err := proto.Marshal(&raftpb.ConfChange{Type: &changeType, NodeId: &id, Context: encoded})
	require.NoError(t, err)
	last := entries[len(entries)-1]
	return append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: last.Term, Index: new(last.GetIndex() + 1), Data: change})
}

// A directory of 0.4.0 or earlier has no identity, and can have the name of an added member only in its log.
func TestMovedDirectoryFindsItsOwnerInTheLog(t *testing.T) {
	t.Parallel()
	const ownerID, replacementID = 7, 9
	checkpoint := state.Metadata{Term: 2, Index: 10, Members: []state.Member{{ID: ownerID, PeerAddress: "old:2380", IsLearner: true}}}
	entries := []*raftpb.Entry{{Term: new(checkpoint.Term), Index: new(checkpoint.Index)}}
	for _, id := range []uint64{ownerID, replacementID} {
		entries = appendMemberChange(t, entries, raftpb.ConfChangeUpdateNode, id, state.Member{ID: id, Name: "added", PeerAddress: "old:2380"})
	}
	identityFile, _, err := openIdentityFile(t.TempDir())
	require.NoError(t, err)
	findOwner := func(name string, checkpoint state.Metadata) uint64 {
		replica := &Replica{config: Config{Name: name, InitialCluster: map[string]string{name: "new:2380"}}, identityFile: identityFile}
		id, isCertain := replica.findDirectoryOwner(checkpoint, entries)
		require.False(t, isCertain)
		return id
	}
	require.EqualValues(t, ownerID, findOwner("added", checkpoint))
	require.Zero(t, findOwner("other", checkpoint))
	checkpoint.Index += 100
	require.Zero(t, findOwner("added", checkpoint), "owner from a log that predates the checkpoint")
}

func TestReplacementOfTheSameNameFindsItsOwner(t *testing.T) {
	t.Parallel()
	removed, replacement := state.Member{ID: 7, Name: "r2", PeerAddress: "old:2380"}, state.Member{ID: 9, Name: "r2", PeerAddress: "new:2380"}
	checkpoint := state.Metadata{Term: 2, Index: 10, Members: []state.Member{removed}}
	identityFile, _, err := openIdentityFile(t.TempDir())
	require.NoError(t, err)
	findOwner := func(address string, entries []*raftpb.Entry) (id uint64, isCertain bool) {
		replica := &Replica{config: Config{Name: "r2", InitialCluster: map[string]string{"r2": address}}, identityFile: identityFile}
		return replica.findDirectoryOwner(checkpoint, entries)
	}
	initialEntries := []*raftpb.Entry{{Term: new(checkpoint.Term), Index: new(checkpoint.Index)}}
	removalEntries := appendMemberChange(t, initialEntries, raftpb.ConfChangeRemoveNode, removed.ID)
	replacementEntries := appendMemberChange(t, removalEntries, raftpb.ConfChangeAddNode, replacement.ID, replacement)
	for _, address := range []string{removed.PeerAddress, replacement.PeerAddress, "moved:2380"} {
		id, _ := findOwner(address, removalEntries)
		require.Equal(t, removed.ID, id, "owner at %s of a log that ends with the removal", address)
		id, isCertain := findOwner(address, replacementEntries)
		require.Equal(t, replacement.ID, id, "owner at %s of a log that continues after the removal", address)
		require.False(t, isCertain)
	}

	// If the removal is the last change, both members can have this log.
	entries := appendMemberChange(t, initialEntries, raftpb.ConfChangeAddNode, replacement.ID, removed, replacement)
	entries = appendMemberChange(t, entries, raftpb.ConfChangeRemoveNode, removed.ID, replacement)
	id, isCertain := findOwner("moved:2380", entries)
	require.False(t, isCertain)
	var violation error
	if id != replacement.ID {
		violation = fmt.Errorf("the moved replacement has member ID %d, expected %d", id, replacement.ID)
	}
	knownbug.ExpectViolation(t, "E32", "the moved replacement has member ID", violation)
}
