package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/kvproto/frame"
)

const (
	handshakeTimeout      = 10 * time.Second
	flowWindowBytes       = 16 << 20
	maxCallsPerConnection = 16384
	acceptRetryDelay      = 100 * time.Millisecond
)

// clientServer serves gRPC and the frame protocol on the same connections, which it tells apart by their preface.
type clientServer struct {
	*grpc.Server
	frames *frame.Server
	// grpcConnections is the listener of Server.
	grpcConnections connectionQueue
	goroutines      sync.WaitGroup
}

func newClientServer(ctx context.Context, frames *frame.Server) *clientServer {
	return &clientServer{frames: frames, grpcConnections: connectionQueue{ctx, make(chan net.Conn)}, Server: grpc.NewServer(
		grpc.ForceServerCodecV2(newCodec()), grpc.MaxRecvMsgSize(maxRequestBytes), grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.StaticStreamWindowSize(flowWindowBytes), grpc.StaticConnWindowSize(flowWindowBytes), grpc.WaitForHandlers(true),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)}
}

// serve accepts connections until ctx ends, and closes listener. Its address is then free for a new listener.
func (server *clientServer) serve(ctx context.Context, listener net.Listener) {
	server.goroutines.Go(func() { _ = server.Serve(server.grpcConnections) }) // It fails only at the end of ctx.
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
			time.Sleep(acceptRetryDelay)
			continue
		}
		server.startConnection(ctx, socket)
	}
}

// waitForHandlers follows the end of ctx, serve and all calls of startConnection.
func (server *clientServer) waitForHandlers() {
	server.Stop()
	server.goroutines.Wait()
}

// startConnection serves socket until ctx ends, and then closes it.
func (server *clientServer) startConnection(ctx context.Context, socket net.Conn) {
	server.goroutines.Go(func() {
		if err := server.serveConnection(ctx, socket); err != nil && !errors.Is(err, io.EOF) && ctx.Err() == nil {
			slog.Info("client connection failed", "remote_address", socket.RemoteAddr(), "error", err)
		}
	})
}

func (server *clientServer) serveConnection(ctx context.Context, socket net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	preface := make([]byte, len(frame.Preface))
	err := socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if err == nil {
		_, err = io.ReadFull(socket, preface)
	}
	if err = errors.Join(err, socket.SetDeadline(time.Time{})); err != nil {
		return err
	} else if string(preface) == frame.Preface {
		return server.frames.ServeConnection(ctx, socket, eventloop.ChooseDedicated())
	}
	select {
	case server.grpcConnections.accepted <- &grpcConnection{socket, io.MultiReader(bytes.NewReader(preface), socket), cancel}:
	case <-ctx.Done():
	}
	<-ctx.Done()
	return nil
}

// grpcConnection repeats the preface that has been read from a socket.
type grpcConnection struct {
	net.Conn
	reader io.Reader
	cancel context.CancelFunc
}

func (connection *grpcConnection) Read(buffer []byte) (int, error) {
	return connection.reader.Read(buffer)
}

func (connection *grpcConnection) Close() error {
	connection.cancel()
	return nil
}

// connectionQueue is a net.Listener that ends with ctx.
type connectionQueue struct {
	ctx      context.Context
	accepted chan net.Conn
}

func (queue connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-queue.accepted:
		return connection, nil
	case <-queue.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (connectionQueue) Close() error   { return nil }
func (connectionQueue) Addr() net.Addr { return &net.TCPAddr{} }
