package replica

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/peer"
)

func TestResponsesOfAnOutdatedDirectoryAreRejected(t *testing.T) {
	const followerID = 2
	identityFile, _, err := openIdentityFile(t.TempDir())
	require.NoError(t, err)
	raw, err := raft.NewRawNode(&raft.Config{ID: 1, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: raft.NewMemoryStorage(), MaxInflightMsgs: 1, Logger: newRaftLogger()})
	require.NoError(t, err)
	replica := &Replica{id: 1, raw: raw, identityFile: identityFile}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()

	// deliverResponse returns why the replica has stopped reading a connection that carries one response.
	deliverResponse := func(from, epoch uint64) error {
		dialed, err := peer.Dial(t.Context(), listener.Addr().String(), nil, peer.Hello{Purpose: peer.PurposeLog})
		require.NoError(t, err)
		socket, err := listener.Accept()
		require.NoError(t, err)
		accepted, _, err := peer.Accept(t.Context(), socket, nil)
		require.NoError(t, err)
		require.NoError(t, accepted.WriteMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &from}))
		require.NoError(t, accepted.Flush())
		require.NoError(t, accepted.Close())
		return replica.readResponses(dialed, peer.Hello{Purpose: peer.PurposeLog, From: from, Epoch: epoch}, followerID)
	}
	require.ErrorIs(t, deliverResponse(followerID, 5), io.EOF)
	require.ErrorContains(t, deliverResponse(followerID, 4), "its epoch is 4, expected 5")
	require.ErrorContains(t, deliverResponse(followerID+1, 5), "expected member 2")
}
