// Package rpc is a gRPC server transport that can answer a unary call on the goroutine that read it.
//
// grpc-go passes each call from a reader to a worker to a writer goroutine, which was two thirds of
// the leader's CPU time (journal/store-request-path.md). This package runs generated gRPC services
// on x/net's HTTP/2 framer and HPACK codec. It has no compression, interceptors or response
// metadata, and it ends a call when the client resets the stream rather than by grpc-timeout.
package rpc

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
)

// FastPath tries to serve a unary call on its connection's reader, so it must not block. It either
// returns false, or arranges exactly one call of Respond or RunHandler. It may keep
// request until Respond.
type FastPath func(call *Call, request []byte) bool

type method struct {
	handle   func(*Call) error
	isUnary  bool
	fastPath FastPath
}

// Server serves registered services. Registration must precede Serve.
type Server struct {
	// Protocols has the handlers of the connections that start with another preface, of the length of HTTP/2's.
	Protocols map[string]func(context.Context, net.Conn) error

	codec           encoding.CodecV2
	maxRequestBytes int
	methods         map[string]*method
	goroutines      sync.WaitGroup
}

// NewServer returns a server that accepts messages of up to maxRequestBytes, at most 15 MiB.
func NewServer(codec encoding.CodecV2, maxRequestBytes int) *Server {
	return &Server{codec: codec, maxRequestBytes: maxRequestBytes, methods: map[string]*method{}}
}

// RegisterService implements grpc.ServiceRegistrar.
func (server *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	for _, unary := range service.Methods {
		server.methods["/"+service.ServiceName+"/"+unary.MethodName] = &method{isUnary: true, handle: func(call *Call) error {
			response, err := unary.Handler(implementation, call.ctx, call.RecvMsg, nil)
			if err != nil {
				return err
			}
			return call.queueValue(response)
		}}
	}
	for _, stream := range service.Streams {
		server.methods["/"+service.ServiceName+"/"+stream.StreamName] = &method{handle: func(call *Call) error {
			return stream.Handler(implementation, call)
		}}
	}
}

// SetFastPath adds a fast path to a registered unary method, named as "/service/method".
func (server *Server) SetFastPath(fullMethod string, fastPath FastPath) {
	server.methods[fullMethod].fastPath = fastPath
}

// Serve accepts connections until ctx ends, and closes listener. Its address is then free for a new listener.
func (server *Server) Serve(ctx context.Context, listener net.Listener) {
	closed := make(chan struct{})
	stopWatching := context.AfterFunc(ctx, func() {
		_ = listener.Close()
		close(closed)
	})
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			if !stopWatching() {
				<-closed // Accept fails before Close has released the address.
			}
			return
		} else if err != nil {
			slog.Warn("cannot accept a client connection", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		server.StartConnection(ctx, socket)
	}
}

// WaitForHandlers returns once all connections have ended. It follows Serve and all calls of StartConnection.
func (server *Server) WaitForHandlers() { server.goroutines.Wait() }

// StartConnection serves socket until ctx ends, and then closes it.
func (server *Server) StartConnection(ctx context.Context, socket net.Conn) {
	server.goroutines.Go(func() {
		if err := server.serveConnection(ctx, socket); !errors.Is(err, io.EOF) && ctx.Err() == nil {
			slog.Info("client connection failed", "remote_address", socket.RemoteAddr(), "error", err)
		}
	})
}
