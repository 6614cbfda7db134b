package frame

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/certificates"
	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
)

const (
	testRequestLimit   = 2 << 20
	largeResponseBytes = 32 << 20
	testTimeout        = time.Minute
)

// A request's Argument selects how the test server answers.
const (
	echoInline = iota
	echoFromGoroutine
	echoInHandler
	echoAfterRelease
	sendLargeResponse
	sendFullFrame
	sendError
)

type testServer struct {
	pacing          Pacing
	address         string
	tls             *tls.Config
	connectionCount atomic.Int32
	// connectionErrors has the result of each connection.
	connectionErrors chan error
	// held receives a value for each echoAfterRelease, which then waits for released.
	held, released chan struct{}
}

func createMutualTLS(t *testing.T) *tls.Config {
	directory := t.TempDir()
	require.NoError(t, certificates.Issue(directory, certificates.Request{Hosts: []string{"127.0.0.1"}, Validity: time.Hour}))
	certificate, err := tls.LoadX509KeyPair(certificates.GetPaths(directory, "127.0.0.1"))
	require.NoError(t, err)
	authority, err := tls.LoadX509KeyPair(certificates.GetPaths(directory, certificates.AuthorityName))
	require.NoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(authority.Leaf)
	return &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert}
}

func tryServeTestCall(call *Call) bool {
	response := Message{Kind: KindTxn, Argument: call.Request.Argument, Payload: bytes.Clone(call.Request.Payload)}
	switch response.Argument {
	case echoInline:
		call.Respond(response)
	case sendFullFrame:
		call.Respond(Message{Kind: KindTxn, Payload: make([]byte, MaxPayloadBytes)})
	case sendLargeResponse:
		call.Respond(Message{Kind: KindTxn, Payload: make([]byte, largeResponseBytes)})
	case echoFromGoroutine:
		go func() {
			call.Respond(response)
			call.Flush()
		}()
	default:
		return false
	}
	return true
}

func (s *testServer) serveRequest(_ context.Context, request Message) Message {
	switch request.Argument {
	case echoAfterRelease:
		s.held <- struct{}{}
		<-s.released
	case sendError:
		return NewErrorMessage(status.Error(codes.NotFound, string(request.Payload)))
	}
	return Message{Kind: KindTxn, Argument: request.Argument, Payload: bytes.Clone(request.Payload)}
}

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t *testing.T, tlsConfig *tls.Config) *testServer {
	listener := listenOnLoopback(t)
	s := &testServer{
		address: listener.Addr().String(), tls: tlsConfig,
		connectionErrors: make(chan error, 16), held: make(chan struct{}, 2*MaxCalls), released: make(chan struct{}),
	}
	server := &Server{MaxRequestBytes: testRequestLimit, Pacing: &s.pacing, TryServe: tryServeTestCall, Serve: s.serveRequest}
	serveConnection := func(accepted *net.TCPConn) error {
		defer accepted.Close()
		socket, err := rawio.WrapSocket(accepted)
		if tlsConfig != nil {
			socket = tls.Server(socket, tlsConfig)
		}
		if _, readErr := io.ReadFull(socket, make([]byte, len(Preface))); err != nil || readErr != nil {
			return errors.Join(err, readErr)
		}
		return server.ServeConnection(t.Context(), socket, eventloop.Main+1)
	}
	go func() {
		for accepted, err := listener.AcceptTCP(); err == nil; accepted, err = listener.AcceptTCP() {
			s.connectionCount.Add(1)
			go func() { s.connectionErrors <- serveConnection(accepted) }()
		}
	}()
	return s
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *testServer, *Client)) {
	for name, tlsConfig := range map[string]*tls.Config{"plaintext": nil, "tls": createMutualTLS(t)} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, tlsConfig)
			client := NewClient(server.address, tlsConfig)
			defer client.Close()
			test(t, server, client)
		})
	}
}

// dialSocket returns a connection after the prefaces.
func (s *testServer) dialSocket(t *testing.T) net.Conn {
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", s.address)
	require.NoError(t, err)
	if s.tls != nil {
		socket = tls.Client(socket, rawio.ConfigureClientTLS(s.tls, s.address))
	}
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, errors.Join(socket.SetDeadline(time.Now().Add(testTimeout)), exchangePrefaces(socket)))
	return socket
}

func assertEcho(t *testing.T, client *Client, mode uint64, payload []byte) {
	response, err := client.Call(context.Background(), Message{Kind: KindTxn, Argument: mode, Payload: payload}, testTimeout)
	if assert.NoError(t, err) {
		assert.True(t, response.Argument == mode && bytes.Equal(payload, response.Payload), "mode %d, %d bytes", mode, len(payload))
	}
}

func TestConcurrentCallsShareOneConnection(t *testing.T) {
	lengths := []int{0, 1, 100, 100, 100, 20_000, MaxPayloadBytes, MaxPayloadBytes + 1, 2 * MaxPayloadBytes, testRequestLimit}
	runWithAndWithoutTLS(t, func(t *testing.T, server *testServer, client *Client) {
		var callers sync.WaitGroup
		for seed := range byte(8) {
			callers.Go(func() {
				source := rand.NewChaCha8([32]byte{seed})
				for range 40 {
					payload := make([]byte, lengths[rand.New(source).IntN(len(lengths))])
					_, _ = source.Read(payload)
					assertEcho(t, client, source.Uint64()%(echoInHandler+1), payload)
				}
			})
		}
		callers.Wait()
		require.EqualValues(t, 1, server.connectionCount.Load())
		client.Close()
		require.ErrorIs(t, <-server.connectionErrors, io.EOF)
	})
}

func TestErrorsAndOversizedRequestsKeepTheConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, server *testServer, client *Client) {
		_, err := client.Call(t.Context(), Message{Kind: KindTxn, Argument: sendError, Payload: []byte("no such lease")}, testTimeout)
		require.ErrorIs(t, err, status.Error(codes.NotFound, "no such lease"))
		_, err = client.Call(t.Context(), Message{Kind: KindTxn, Argument: echoInline, Payload: make([]byte, testRequestLimit+1)}, testTimeout)
		require.ErrorIs(t, err, status.Error(codes.ResourceExhausted, "leasefs store: message has 2097153 bytes, the limit is 2097152"))
		assertEcho(t, client, echoInline, make([]byte, testRequestLimit))
		require.EqualValues(t, 1, server.connectionCount.Load())
	})
}

func TestDecoderDiscardsAnOversizedMessage(t *testing.T) {
	decoder := Decoder{MaxMessageBytes: testRequestLimit}
	fragment := Message{Payload: make([]byte, MaxPayloadBytes+1)}.AppendFrames(nil, 0)[:MaxFrameBytes]
	for range 4 * testRequestLimit / MaxPayloadBytes {
		_, err := decoder.Decode(fragment)
		require.NoError(t, err)
		require.LessOrEqual(t, len(decoder.fragments), testRequestLimit)
	}
}

func TestLateResponseReachesNoOtherCall(t *testing.T) {
	server := startServer(t, nil)
	client := NewClient(server.address, nil)
	defer client.Close()
	var callers sync.WaitGroup
	startHeldCall := func(payload string) {
		callers.Go(func() { assertEcho(t, client, echoAfterRelease, []byte(payload)) })
		<-server.held
	}
	startHeldCall("outlasts a timeout")
	_, err := client.Call(t.Context(), Message{Kind: KindTxn, Argument: echoAfterRelease, Payload: []byte("timed out")}, 20*time.Millisecond)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	<-server.held

	startHeldCall("outlasts a cancellation")
	ctx, cancel := context.WithCancel(t.Context())
	callers.Go(func() {
		<-server.held
		cancel()
	})
	_, err = client.Call(ctx, Message{Kind: KindTxn, Argument: echoAfterRelease, Payload: []byte("cancelled")}, testTimeout)
	require.ErrorIs(t, err, context.Canceled)

	startHeldCall("follows both")
	close(server.released)
	callers.Wait()
	for range 2 {
		require.Error(t, <-server.connectionErrors, "the client closes each retired connection")
	}
}

func TestCallsBeyondTheIDsUseAnotherConnection(t *testing.T) {
	server := startServer(t, nil)
	client := NewClient(server.address, nil)
	defer client.Close()
	var callers sync.WaitGroup
	for index := range MaxCalls + 1 {
		callers.Go(func() { assertEcho(t, client, echoAfterRelease, make([]byte, index)) })
		<-server.held
	}
	close(server.released)
	callers.Wait()
	require.EqualValues(t, 2, server.connectionCount.Load())
}

func TestSmallResponseOvertakesALargeOne(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, server *testServer, client *Client) {
		socket := server.dialSocket(t)
		_, err := socket.Write(Message{Kind: KindTxn, Argument: sendLargeResponse}.AppendFrames(nil, 0))
		require.NoError(t, err)
		firstByte := make([]byte, 1)
		_, err = socket.Read(firstByte)
		require.NoError(t, err)
		_, err = socket.Write(Message{Kind: KindTxn, Argument: echoAfterRelease}.AppendFrames(Message{Kind: KindTxn}.AppendFrames(nil, 1), 2))
		require.NoError(t, err)
		<-server.held
		defer close(server.released)
		assertEcho(t, client, echoInline, []byte("another client of the same event loop"))

		var callIDs []uint8
		decoder := Decoder{MaxMessageBytes: largeResponseBytes, Deliver: func(callID uint8, _ Message) error {
			if callIDs = append(callIDs, callID); len(callIDs) == 2 {
				return io.EOF
			}
			return nil
		}}
		require.ErrorIs(t, decoder.DecodeAll(io.MultiReader(bytes.NewReader(firstByte), socket)), io.EOF)
		require.Equal(t, []uint8{1, 0}, callIDs)
	})
}

func TestResponsesThatWaitForASlowClientAreBounded(t *testing.T) {
	const callCount = maxWaitingResponseBytes/largeResponseBytes + 2
	server := startServer(t, nil)
	socket := server.dialSocket(t)
	var requests []byte
	for callID := range uint8(callCount) {
		requests = Message{Kind: KindTxn, Argument: sendLargeResponse}.AppendFrames(requests, callID)
	}
	_, err := socket.Write(Message{Kind: KindTxn, Argument: echoAfterRelease}.AppendFrames(requests, callCount))
	require.NoError(t, err)
	<-server.held
	defer close(server.released)
	decoder := Decoder{MaxMessageBytes: largeResponseBytes, Deliver: func(_ uint8, response Message) error { return cmp.Or(response.getError(), io.EOF) }}
	require.ErrorIs(t, decoder.DecodeAll(socket), errResponsesWaiting)
}

func TestProtocolViolationsEndOnlyTheirConnection(t *testing.T) {
	buildFragment := func(callID uint8) []byte {
		return Message{Kind: KindTxn, Payload: make([]byte, MaxPayloadBytes+1)}.AppendFrames(nil, callID)[:MaxFrameBytes]
	}
	violations := map[string][]byte{
		"a frame of call 7 has invalid flags 0x1 for length 0":       {0, 0, 7, 1, flagHasMore, 12: 0},
		"a frame of call 7 has invalid flags 0x3 for length 0":       {0, 0, 7, 1, 2 | flagHasMore, 12: 0},
		"a fragment of call 2 arrived before the last one of call 1": append(buildFragment(1), buildFragment(2)...),
		"call id 3 is still in use":                                  bytes.Repeat(Message{Kind: KindTxn, Argument: sendLargeResponse}.AppendFrames(nil, 3), 2),
		errPeerNotReading.Error():                                    bytes.Repeat(Message{Kind: KindTxn, Argument: sendFullFrame}.AppendFrames(nil, 0), 4*MaxCalls),
	}
	runWithAndWithoutTLS(t, func(t *testing.T, server *testServer, client *Client) {
		for expected, input := range violations {
			_, _ = server.dialSocket(t).Write(input) // The server may close the connection first.
			require.EqualError(t, <-server.connectionErrors, expected)
			assertEcho(t, client, echoInline, []byte("another client"))
		}
	})
}

func TestClientWithoutCertificateIsRefused(t *testing.T) {
	server := startServer(t, createMutualTLS(t))
	_, err := NewClient(server.address, &tls.Config{RootCAs: server.tls.RootCAs}).Call(t.Context(), Message{Kind: KindTxn}, testTimeout)
	require.Error(t, err)
	require.ErrorContains(t, <-server.connectionErrors, "didn't provide a certificate")
}
