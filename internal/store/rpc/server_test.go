package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const testRequestLimit = 2 << 20

var streamDescription = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

// startEchoServer returns a client with the smallest flow control windows, and a channel that
// receives the result of each stream handler.
func startEchoServer(t *testing.T) (*grpc.ClientConn, <-chan error) {
	streamResults := make(chan error, 1)
	echoUnary := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if messages := metadata.ValueFromIncomingContext(ctx, "error-bytes"); len(messages) > 0 {
			return nil, status.Error(codes.NotFound, messages[0]+" 100% ü\n")
		}
		message := &wrapperspb.BytesValue{}
		return message, decode(message)
	}
	server := NewServer(encoding.GetCodecV2(proto.Name), testRequestLimit)
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "echo",
		Methods:     []grpc.MethodDesc{{MethodName: "handler", Handler: echoUnary}, {MethodName: "fast", Handler: echoUnary}},
		Streams: []grpc.StreamDesc{{StreamName: "stream", Handler: func(_ any, stream grpc.ServerStream) (err error) {
			for message := (&wrapperspb.BytesValue{}); err == nil; {
				if err = stream.RecvMsg(message); err == nil {
					err = stream.SendMsg(message)
				}
			}
			streamResults <- err
			return nil
		}}},
	}, nil)
	server.SetFastPath("/echo/fast", func(call *Call, request []byte) bool {
		response := append(make([]byte, PrefixSize), request...)
		switch len(request) % 3 {
		case 0:
			call.Respond(response, nil)
		case 1:
			go call.Defer(func() { call.Respond(response, nil) })
		default:
			go call.RunHandler()
		}
		return true
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() {
		server.Serve(t.Context(), listener)
		server.WaitForHandlers()
	})
	t.Cleanup(serving.Wait)
	client, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(defaultWindow), grpc.WithStaticConnWindowSize(defaultWindow))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client, streamResults
}

func TestConcurrentCallsOfAllSizesShareTheWindows(t *testing.T) {
	client, _ := startEchoServer(t)
	var callers sync.WaitGroup
	for caller := range 12 {
		callers.Go(func() {
			for _, size := range []int{0, 1, maxFramePayload - 12, defaultWindow - 12, 1 << 20, 5, 1 << 20} {
				request, response := bytes.Repeat([]byte{byte(caller)}, size+caller), &wrapperspb.BytesValue{}
				assert.NoError(t, client.Invoke(t.Context(), []string{"/echo/handler", "/echo/fast"}[caller%2], wrapperspb.Bytes(request), response))
				assert.True(t, bytes.Equal(request, response.Value), "size %d", size+caller)
			}
		})
	}
	callers.Wait()
}

func TestStreamOutlastsItsWindowAndSeesEndAndCancellation(t *testing.T) {
	client, streamResults := startEchoServer(t)
	stream, err := client.NewStream(t.Context(), streamDescription, "/echo/stream")
	require.NoError(t, err)
	message := wrapperspb.Bytes(make([]byte, 1<<20))
	for range receiveWindow>>20 + 2 {
		require.NoError(t, stream.SendMsg(message))
		require.NoError(t, stream.RecvMsg(message))
		require.Len(t, message.Value, 1<<20)
	}
	require.NoError(t, stream.CloseSend())
	require.ErrorIs(t, stream.RecvMsg(message), io.EOF)
	require.ErrorIs(t, <-streamResults, io.EOF)

	// The handler blocks in SendMsg, because the client does not read.
	ctx, cancel := context.WithCancel(t.Context())
	stream, err = client.NewStream(ctx, streamDescription, "/echo/stream")
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(message))
	_, err = stream.Header()
	require.NoError(t, err)
	require.NoError(t, client.Invoke(t.Context(), "/echo/fast", message, message))
	cancel()
	require.ErrorIs(t, <-streamResults, errCallClosed)
}

func TestErrorsKeepTheirCodeAndTheConnection(t *testing.T) {
	client, _ := startEchoServer(t)
	message := &wrapperspb.BytesValue{}
	invokeWithHeader := func(value string) *status.Status {
		return status.Convert(client.Invoke(metadata.AppendToOutgoingContext(t.Context(), "error-bytes", value), "/echo/handler", message, message))
	}
	require.Equal(t, "rpc error: code = NotFound desc = text 100% ü\n", invokeWithHeader("text").String())
	require.Len(t, invokeWithHeader(strings.Repeat("{", 20_000)).Message(), maxStatusMessage)
	require.Equal(t, codes.Unimplemented, status.Code(client.Invoke(t.Context(), "/echo/unknown", message, message)))
	require.Equal(t, codes.ResourceExhausted, status.Code(client.Invoke(t.Context(), "/echo/fast", wrapperspb.Bytes(make([]byte, testRequestLimit)), message)))
	require.NoError(t, client.Invoke(t.Context(), "/echo/fast", message, message))
}

// slowListener fails Accept as soon as Close has begun, as a TCP listener does.
type slowListener struct {
	net.Listener
	closing  chan struct{}
	isClosed atomic.Bool
}

func (l *slowListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowListener) Close() error {
	close(l.closing)
	time.Sleep(50 * time.Millisecond)
	l.isClosed.Store(true)
	return nil
}

func TestServeReturnsAfterItsListenerIsClosed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	listener := &slowListener{closing: make(chan struct{})}
	NewServer(encoding.GetCodecV2(proto.Name), testRequestLimit).Serve(ctx, listener)
	require.True(t, listener.isClosed.Load())
}
