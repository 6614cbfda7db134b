package peer

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The messages exceed the kernel's socket buffers, and nothing reads them until all are flushed.
func TestFlushDoesNotBlockAndKeepsOrder(t *testing.T) {
	const messageCount = 64
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	wrapped, err := newSenderSocket(dialed.(*net.TCPConn))
	require.NoError(t, err)
	sender := &Sender{connection: newConnection(t.Context(), wrapped)}
	require.NoError(t, sender.connection.WriteJSON(Hello{Version: protocolVersion, Purpose: PurposeLog}))
	socket, err := listener.Accept()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	receiver, _, err := Accept(ctx, socket, nil)
	require.NoError(t, err)
	receiver.Timeout = 0
	payload := make([]byte, 256<<10)
	for index := range uint64(messageCount) {
		require.True(t, sender.TryQueue(&raftpb.Message{Index: &index, Context: payload}))
		sender.Flush()
	}
	for index := range uint64(messageCount) {
		message, err := receiver.ReadMessage()
		require.NoError(t, err)
		require.Equal(t, index, message.GetIndex())
		require.Len(t, message.Context, len(payload))
	}

	var reader sync.WaitGroup
	reader.Go(func() { _, err = receiver.ReadMessage() })
	cancel()
	reader.Wait()
	require.Error(t, err, "the end of the context must end a blocked read")
}
