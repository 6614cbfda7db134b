package peer

import (
	"bytes"
	"encoding/binary"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

var repetitivePayload = bytes.Repeat([]byte("key"), minCompressedBytes)

// startSender returns the accepted socket of a new Sender, and a function that sends repetitivePayload.
func startSender(t *testing.T) (socket net.Conn, send func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, run := NewSender(t.Context(), listener.Addr().String(), nil, Hello{Purpose: PurposeLog}, func() {}, nil)
	go run()
	socket, err = listener.Accept()
	require.NoError(t, err)
	return socket, func() {
		require.True(t, sender.TryQueue(&raftpb.Message{Context: repetitivePayload}))
		sender.Flush()
	}
}

func TestLargeMessageIsCompressed(t *testing.T) {
	socket, send := startSender(t)
	receiver, _, err := Accept(t.Context(), socket, nil)
	require.NoError(t, err)
	receiver.Timeout = 0
	send()
	message, err := receiver.ReadMessage()
	require.NoError(t, err)
	require.Equal(t, repetitivePayload, message.Context)
	require.Less(t, len(receiver.input), len(repetitivePayload)/10)
}

func TestDecompressionIsBounded(t *testing.T) {
	_, err := new(compressor).decompressMessage(binary.AppendUvarint([]byte{compressionMarker}, maxFrameBytes+1))
	require.ErrorContains(t, err, "the limit is")
}
