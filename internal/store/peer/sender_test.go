package peer

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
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

// Each direction exceeds the kernel's socket buffers before anything reads it.
func TestResponsesShareTheConnectionOfTheAppends(t *testing.T) {
	const messageCount = 64
	flushMessages := func(sender *Sender) {
		for index := range uint64(messageCount) {
			payload := make([]byte, 256<<10)
			_, _ = rand.Read(payload) // It never fails.
			require.True(t, sender.TryQueue(&raftpb.Message{Index: &index, Context: payload}))
			sender.Flush()
		}
	}
	requireMessages := func(connection *Connection) {
		for index := range uint64(messageCount) {
			message, err := connection.ReadMessage()
			require.NoError(t, err)
			require.Equal(t, index, message.GetIndex())
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed := make(chan *Connection)
	appends, run := NewSender(t.Context(), listener.Addr().String(), nil, Hello{Purpose: PurposeLog, From: 1, ReadsResponses: true}, func() {},
		func(connection *Connection, receiver Hello) error {
			assert.EqualValues(t, 2, receiver.From)
			dialed <- connection
			<-t.Context().Done()
			return t.Context().Err()
		})
	go run()
	socket, err := listener.Accept()
	require.NoError(t, err)
	accepted, hello, err := Accept(t.Context(), socket, nil)
	require.NoError(t, err)
	require.True(t, hello.ReadsResponses)
	accepted.Timeout = 0
	responses, err := NewResponseSender(accepted, Hello{Purpose: PurposeLog, From: 2})
	require.NoError(t, err)
	connection := <-dialed

	flushMessages(responses)
	flushMessages(appends)
	requireMessages(connection)
	requireMessages(accepted)
}
