package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func buildAppend(term, previousIndex uint64, entryBytes ...int) *raftpb.Message {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &term, Index: &previousIndex}
	for offset, size := range entryBytes {
		message.Entries = append(message.Entries, &raftpb.Entry{Index: new(previousIndex + 1 + uint64(offset)), Data: make([]byte, size)})
	}
	return message
}

func TestOnlyABacklogOfCommittedEntriesIsPaced(t *testing.T) {
	replica, link := &Replica{}, &peerLink{paced: pacedAppends{isSending: true}}
	replica.hardState.Commit = 100
	require.False(t, replica.tryPaceAppend(link, buildAppend(2, 10)), "a probe")
	require.False(t, replica.tryPaceAppend(link, buildAppend(2, 10, 100)), "a small append")
	require.False(t, replica.tryPaceAppend(link, buildAppend(2, 99, minPacedBytes, 100)), "a client waits for entry 101")

	require.True(t, replica.tryPaceAppend(link, buildAppend(2, 98, minPacedBytes, 100)))
	require.True(t, replica.tryPaceAppend(link, buildAppend(2, 100)), "it must not overtake")
	require.True(t, replica.tryPaceAppend(link, buildAppend(2, 100, 100)), "it must not overtake")
	require.False(t, replica.tryPaceAppend(link, buildAppend(2, 98)), "a probe replaces the backlog")
	require.Empty(t, link.paced.messages)

	require.True(t, replica.tryPaceAppend(link, buildAppend(2, 98, minPacedBytes)))
	require.False(t, replica.tryPaceAppend(link, buildAppend(3, 99)), "a new term replaces the backlog")
}
