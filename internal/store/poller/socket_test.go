package poller

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// floodBytes exceeds the backlog's limit and the kernel's socket buffers together.
const floodBytes = 2 * maxBacklogBytes

func startPoller(t *testing.T) *Poller {
	poller, err := Start()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, poller.Close()) })
	return poller
}

func connectPair(t *testing.T) (*net.TCPConn, *Socket) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	require.NoError(t, client.SetReadBuffer(256<<10))
	require.NoError(t, accepted.SetWriteBuffer(256<<10))
	return client, NewSocket(accepted)
}

// serveInBackground returns a function that waits for the result of Serve.
func serveInBackground(t *testing.T, poller *Poller, socket *Socket, reader func() error) func() error {
	getResult := sync.OnceValue(func() error { return socket.Serve(poller, reader) })
	go getResult() //nolint:errcheck // Later calls return the same error.
	t.Cleanup(func() {
		_ = socket.Close()
		_ = getResult()
	})
	return getResult
}

func serveEcho(t *testing.T, poller *Poller, socket *Socket) func() error {
	return serveInBackground(t, poller, socket, func() error {
		_, err := io.Copy(socket, socket)
		return err
	})
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func assertInput(t *testing.T, client net.Conn, expected []byte) {
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(client, actual)
	assert.NoError(t, err)
	assert.True(t, bytes.Equal(expected, actual), "content of %d bytes", len(expected))
}

func assertEcho(t *testing.T, client net.Conn, data []byte) {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		_, err := client.Write(data)
		assert.NoError(t, err)
	})
	assertInput(t, client, data)
}

func TestConcurrentSocketsEchoAllSizes(t *testing.T) {
	poller := startPoller(t)
	var clients sync.WaitGroup
	for seed := range byte(16) {
		client, socket := connectPair(t)
		getResult := serveEcho(t, poller, socket)
		clients.Go(func() {
			for step := range 200 {
				assertEcho(t, client, generateBytes(seed, 1<<(step%19)))
			}
			assert.NoError(t, client.CloseWrite())
			assert.NoError(t, getResult())
		})
	}
	clients.Wait()
}

func TestInputAndItsEndInOneEvent(t *testing.T) {
	poller := startPoller(t)
	client, socket := connectPair(t)
	_, err := client.Write([]byte("last"))
	require.NoError(t, err)
	require.NoError(t, client.CloseWrite())
	require.NoError(t, serveEcho(t, poller, socket)())
	assertInput(t, client, []byte("last"))
}

// serveFlood returns once the socket has written flood. The reader then echoes its input.
func serveFlood(t *testing.T, poller *Poller, socket *Socket, flood []byte) func() error {
	written := make(chan struct{})
	defer func() { <-written }()
	return serveInBackground(t, poller, socket, func() error {
		_, err := socket.Write(flood)
		close(written)
		for buffer := make([]byte, 1); err == nil; {
			if _, err = socket.Read(buffer); err == nil {
				assert.LessOrEqual(t, socket.backlog.Len(), maxBacklogBytes, "backlog after a read")
				_, err = socket.Write(buffer)
			}
		}
		return err
	})
}

func TestClientsThatDoNotReadSuspendOnlyTheirOwnReaders(t *testing.T) {
	poller, flood := startPoller(t), generateBytes(0, floodBytes)
	var stalledClients []net.Conn
	for range ThreadCount + 1 {
		client, socket := connectPair(t)
		_, err := client.Write([]byte("request"))
		require.NoError(t, err)
		serveFlood(t, poller, socket, flood)
		stalledClients = append(stalledClients, client)
	}
	client, socket := connectPair(t)
	serveEcho(t, poller, socket)
	assertEcho(t, client, []byte("other"))
	for _, stalled := range stalledClients {
		assertInput(t, stalled, flood)
		assertInput(t, stalled, []byte("request"))
	}
}

func TestCloseEndsASuspendedReaderAndAWaitingWriter(t *testing.T) {
	poller := startPoller(t)
	_, socket := connectPair(t)
	getResult := serveFlood(t, poller, socket, make([]byte, floodBytes))
	writeErrors := make(chan error)
	go func() {
		socket.WaitForRoom()
		_, err := socket.Write([]byte("late"))
		writeErrors <- err
	}()
	require.NoError(t, socket.Close())
	require.ErrorIs(t, getResult(), net.ErrClosed)
	require.ErrorIs(t, <-writeErrors, net.ErrClosed)
}
