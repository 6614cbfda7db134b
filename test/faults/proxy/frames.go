package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
)

// grpcListener accepts the connections that do not use the frame protocol.
type grpcListener struct {
	net.Listener
	ctx      context.Context
	accepted chan net.Conn
}

func (l grpcListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

type bufferedConnection struct {
	net.Conn
	input *bufio.Reader
}

func (c bufferedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// splitProtocols gates the connections of listener. It forwards those with the frame protocol to replicaAddress,
// and returns a listener for the others.
func (p *StoreProxy) splitProtocols(ctx context.Context, listener net.Listener, replicaAddress string) net.Listener {
	others, upstream := grpcListener{listener, ctx, make(chan net.Conn)}, frame.NewClient(replicaAddress, nil)
	dispatchConnection := func(gated net.Conn) {
		context.AfterFunc(ctx, func() { _ = gated.Close() })
		connection := bufferedConnection{gated, bufio.NewReader(gated)}
		if preface, _ := connection.input.Peek(len(frame.Preface)); string(preface) == frame.Preface {
			p.forwardFrames(ctx, connection, upstream)
			return
		}
		select {
		case others.accepted <- connection:
		case <-ctx.Done():
		}
	}
	go func() {
		defer upstream.Close()
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go dispatchConnection(newGatedConnection(connection, &p.Requests, &p.Replies))
		}
	}()
	return others
}

func (p *StoreProxy) forwardFrames(ctx context.Context, downstream net.Conn, upstream *frame.Client) {
	defer downstream.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var writeMutex sync.Mutex
	decoder := frame.Decoder{MaxMessageBytes: maxMessageBytes, Deliver: func(callID uint8, message frame.Message) error {
		request := new(pb.TxnRequest)
		if err := proto.Unmarshal(message.Payload, request); err != nil {
			return err
		}
		go func() {
			response := p.forwardFrameCall(ctx, message, request, upstream)
			writeMutex.Lock()
			defer writeMutex.Unlock()
			_, _ = downstream.Write(response.AppendFrames(nil, callID)) // The read fails too.
		}()
		return nil
	}}
	if _, err := io.CopyN(downstream, downstream, int64(len(frame.Preface))); err == nil {
		_ = decoder.DecodeAll(downstream) // The node sees the close.
	}
}

func (p *StoreProxy) forwardFrameCall(ctx context.Context, message frame.Message, request *pb.TxnRequest, upstream *frame.Client) frame.Message {
	if message.Kind != frame.KindTxn { // The node then uses gRPC for its lease, as with a replica of 0.5.
		return frame.NewErrorMessage(status.Error(codes.Unimplemented, "the proxy forwards only transactions as frames"))
	}
	p.FrameCallCount.Add(1)
	var argument atomic.Uint64 // An interceptor may send after it has returned.
	response, err := p.runTransaction(ctx, request, func(ctx context.Context) (*pb.TxnResponse, error) {
		payload, err := proto.Marshal(request)
		if err != nil {
			return nil, err
		}
		answer, err := upstream.Call(ctx, frame.Message{Kind: message.Kind, Argument: message.Argument, Payload: payload}, time.Hour)
		if argument.Store(answer.Argument); err != nil {
			return nil, err
		}
		response := new(pb.TxnResponse)
		return response, proto.Unmarshal(answer.Payload, response)
	})
	answer := frame.Message{Kind: message.Kind}
	if err == nil {
		answer.Payload, err = proto.Marshal(response)
	}
	if err != nil {
		answer = frame.NewErrorMessage(err)
	}
	answer.Argument = argument.Load()
	return answer
}
