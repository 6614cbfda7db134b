package proxy

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	maxMessageBytes = 256 << 20
	targetScheme    = "passthrough:///"
)

var errCompacted = errors.New("the watch is compacted")

// Sender sends a transaction to the store.
type Sender func(context.Context) (*pb.TxnResponse, error)

// Interceptor handles a transaction. It may call send late, or not at all.
type Interceptor func(ctx context.Context, request *pb.TxnRequest, send Sender) (*pb.TxnResponse, error)

// StoreProxy stands between one node and all replicas. It is safe for concurrent use.
type StoreProxy struct {
	// Endpoints are the proxy's addresses, one for each replica.
	Endpoints []string
	// Requests and Replies act on the bytes of all connections. Events acts on watch responses.
	Requests, Replies, Events Gate
	// CommitReplies acts on the responses to transactions that write.
	CommitReplies Gate
	// FrameCallCount and GRPCCallCount count the transactions of each protocol.
	FrameCallCount, GRPCCallCount atomic.Int64

	interceptor atomic.Pointer[Interceptor]
	lease       atomic.Int64
	// watches maps each open watch stream to the context.CancelCauseFunc of its upstream.
	watches sync.Map
}

// DialStore returns a connection to a replica that reconnects promptly after a restart.
func DialStore(endpoint string) (*grpc.ClientConn, error) {
	return grpc.NewClient(targetScheme+endpoint,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}))
}

// StartStoreProxy forwards to replicas until ctx ends.
func StartStoreProxy(ctx context.Context, replicas []*grpc.ClientConn) (*StoreProxy, error) {
	p := &StoreProxy{}
	for _, replica := range replicas {
		listener, err := listenOnLoopback(ctx)
		if err != nil {
			return nil, err
		}
		p.Endpoints = append(p.Endpoints, listener.Addr().String())
		server := grpc.NewServer(
			grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return p.forwardCall(stream, replica) }),
			grpc.MaxRecvMsgSize(maxMessageBytes),
			grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}))
		go func() {
			_ = server.Serve(p.splitProtocols(ctx, listener, strings.TrimPrefix(replica.Target(), targetScheme)))
		}() // It ends with ctx.
		context.AfterFunc(ctx, server.Stop)
	}
	return p, nil
}

// InterceptCommits is Intercept for only the transactions that write.
func (p *StoreProxy) InterceptCommits(interceptor Interceptor) (remove func()) {
	return p.Intercept(func(ctx context.Context, request *pb.TxnRequest, send Sender) (*pb.TxnResponse, error) {
		if !HasWrite(request) {
			return send(ctx)
		}
		return interceptor(ctx, request, send)
	})
}

// Intercept installs interceptor until remove is called.
func (p *StoreProxy) Intercept(interceptor Interceptor) (remove func()) {
	p.interceptor.Store(&interceptor)
	return func() { p.interceptor.CompareAndSwap(&interceptor, nil) }
}

// GetLease returns the lease that the node was granted last.
func (p *StoreProxy) GetLease() int64 { return p.lease.Load() }

// CompactWatches ends each open watch as a compaction does, and drops its undelivered events. It
// returns the number of watches.
func (p *StoreProxy) CompactWatches() (count int) {
	for _, cancel := range p.watches.Range {
		cancel.(context.CancelCauseFunc)(errCompacted)
		count++
	}
	return count
}

func (p *StoreProxy) forwardCall(downstream grpc.ServerStream, replica *grpc.ClientConn) error {
	method, _ := grpc.MethodFromServerStream(downstream)
	if method == pb.KV_Txn_FullMethodName {
		return p.forwardTransaction(downstream, replica)
	}
	ctx, cancel := context.WithCancelCause(downstream.Context())
	defer cancel(nil)
	if method == pb.Watch_Watch_FullMethodName {
		p.watches.Store(downstream, cancel)
		defer p.watches.Delete(downstream)
	}
	upstream, err := replica.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	// An Empty keeps the fields that it does not know, and so can carry any message.
	go func() {
		for request := new(emptypb.Empty); downstream.RecvMsg(request) == nil && upstream.SendMsg(request) == nil; {
			request = new(emptypb.Empty)
		}
		_ = upstream.CloseSend() // RecvMsg reports the status of the stream.
	}()
	for err == nil {
		var response proto.Message = new(emptypb.Empty)
		if method == pb.Lease_LeaseGrant_FullMethodName {
			response = new(pb.LeaseGrantResponse)
		}
		err = upstream.RecvMsg(response)
		if grant, isGrant := response.(*pb.LeaseGrantResponse); isGrant && err == nil {
			p.lease.Store(grant.GetID())
		} else if method == pb.Watch_Watch_FullMethodName && err == nil {
			err = p.Events.Wait(ctx)
		}
		if err == nil {
			err = downstream.SendMsg(response)
		}
	}
	if errors.Is(context.Cause(ctx), errCompacted) {
		return downstream.SendMsg(&pb.WatchResponse{Header: &pb.ResponseHeader{}, Canceled: true, CompactRevision: 1})
	} else if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (p *StoreProxy) forwardTransaction(downstream grpc.ServerStream, replica *grpc.ClientConn) error {
	request := new(pb.TxnRequest)
	if err := downstream.RecvMsg(request); err != nil {
		return err
	}
	p.GRPCCallCount.Add(1)
	response, err := p.runTransaction(downstream.Context(), request, func(ctx context.Context) (*pb.TxnResponse, error) {
		return pb.NewKVClient(replica).Txn(ctx, request)
	})
	if err != nil {
		return err
	}
	return downstream.SendMsg(response)
}

// runTransaction applies the interceptor and CommitReplies to a transaction of either protocol.
func (p *StoreProxy) runTransaction(ctx context.Context, request *pb.TxnRequest, send Sender) (response *pb.TxnResponse, err error) {
	if interceptor := p.interceptor.Load(); interceptor != nil {
		response, err = (*interceptor)(ctx, request, send)
	} else {
		response, err = send(ctx)
	}
	if err == nil && HasWrite(request) {
		err = p.CommitReplies.Wait(ctx)
	}
	return response, err
}

// HasWrite reports whether request puts or deletes a key.
func HasWrite(request *pb.TxnRequest) bool {
	for _, operation := range request.GetSuccess() {
		if operation.GetRequestPut() != nil || operation.GetRequestDeleteRange() != nil || HasWrite(operation.GetRequestTxn()) {
			return true
		}
	}
	return false
}
