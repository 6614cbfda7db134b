package replica

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/store/state"
)

// A directory of 0.4.0 or earlier has no identity, and can have the name of an added member only in its log.
func TestMovedDirectoryFindsItsOwnerInTheLog(t *testing.T) {
	t.Parallel()
	const ownerID, replacementID = 7, 9
	checkpoint := state.Metadata{Term: 2, Index: 10, Members: []state.Member{{ID: ownerID, PeerAddress: "old:2380", IsLearner: true}}}
	entries := []*raftpb.Entry{{Term: new(checkpoint.Term), Index: new(checkpoint.Index)}}
	for _, id := range []uint64{ownerID, replacementID} {
		members, err := json.Marshal([]state.Member{{ID: id, Name: "added", PeerAddress: "old:2380"}})
		require.NoError(t, err)
		change, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), NodeId: &id, Context: members})
		require.NoError(t, err)
		entries = append(entries, &raftpb.Entry{
			Type: raftpb.EntryConfChange.Enum(), Term: new(checkpoint.Term), Index: new(checkpoint.Index + uint64(len(entries))), Data: change,
		})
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
