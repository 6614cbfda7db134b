package store

import (
	"context"
	"errors"
	"path"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/rpc"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/store/wire"
)

// maxPooledBytes keeps the buffers of rare large requests out of the pools.
const maxPooledBytes = 256 << 10

var (
	parsers         = sync.Pool{New: func() any { return &wire.Parser{} }}
	responseBuffers = sync.Pool{New: func() any { return &wire.Encoder{Buffer: make([]byte, rpc.PrefixSize, 1024)} }}
)

// registerKVService adds etcd's KV service, with handlers that work on encoded messages.
func (current *server) registerKVService(rpcServer *rpc.Server) {
	for method, kind := range map[string]wire.Kind{
		pb.KV_Range_FullMethodName: wire.KindRange, pb.KV_Put_FullMethodName: wire.KindPut,
		pb.KV_DeleteRange_FullMethodName: wire.KindDeleteRange, pb.KV_Txn_FullMethodName: wire.KindTxn,
	} {
		rpcServer.RegisterService(&grpc.ServiceDesc{ServiceName: pb.KV_ServiceDesc.ServiceName, Methods: []grpc.MethodDesc{{
			MethodName: path.Base(method),
			Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				var request rawMessage
				if err := decode(&request); err != nil {
					return nil, err
				}
				return current.serveKV(ctx, method, state.Command{Kind: kind, Payload: request.data})
			},
		}}}, nil)
		rpcServer.SetFastPath(method, func(call *rpc.Call, request []byte) bool {
			return current.tryServeKV(call, state.Command{Kind: kind, Payload: request})
		})
	}
}

func parseCommand(parser *wire.Parser, command state.Command) (*wire.Operation, error) {
	operation, err := parser.Parse(command.Kind, command.Payload)
	if err == nil && parser.HasWrites {
		err = parser.CheckDuplicateKeys(operation)
	}
	return operation, err
}

// appendIdentity completes the header of an encoded response.
func (current *server) appendIdentity(response []byte) []byte {
	replicaStatus, encoder := current.replica.GetStatus(), wire.Encoder{Buffer: response}
	encoder.AppendHeader(wire.Header{ClusterID: replicaStatus.ClusterID, MemberID: replicaStatus.ID, Term: replicaStatus.Term})
	return encoder.Buffer
}

func recycleResponse(response *wire.Encoder) {
	if cap(response.Buffer) <= maxPooledBytes {
		response.Buffer = response.Buffer[:rpc.PrefixSize]
		responseBuffers.Put(response)
	}
}

// tryServeKV is the path without a goroutine: on the leader, it answers a short read of cached keys
// or submits a write. It leaves all other cases, including errors, to serveKV.
func (current *server) tryServeKV(call *rpc.Call, command state.Command) bool {
	mark := current.readLeases.GetMark()
	if len(command.Payload) > maxPooledBytes || !current.replica.HasLease() {
		return false
	}
	parser := parsers.Get().(*wire.Parser)
	operation, err := parseCommand(parser, command)
	if err == nil && parser.HasWrites {
		return current.trySubmitWrite(call, command, operation, parser)
	}
	defer parsers.Put(parser)
	return err == nil && current.tryRead(call, operation, mark)
}

func (current *server) tryRead(call *rpc.Call, operation *wire.Operation, mark readlease.Mark) bool {
	response := responseBuffers.Get().(*wire.Encoder)
	defer recycleResponse(response)
	var err error
	if response.Buffer, err = current.replica.Engine.TryRead(operation, response.Buffer); err != nil {
		return false
	}
	inlineReads.Inc()
	response.Buffer = current.appendIdentity(current.readLeases.Grant(operation, mark, response.Buffer, rpc.PrefixSize))
	call.Respond(response.Buffer, nil)
	return true
}

// trySubmitWrite takes over parser, which holds the memory of operation until that has been applied.
func (current *server) trySubmitWrite(call *rpc.Call, command state.Command, operation *wire.Operation, parser *wire.Parser) bool {
	start := time.Now()
	proposal, delay := current.beginWrite(command, operation)
	if proposal == nil {
		return false
	} else if delay > 0 || current.limiter != nil && !current.limiter.Allow() {
		proposal.Release()
		return false
	}
	response := responseBuffers.Get().(*wire.Encoder)
	proposal.Response, proposal.Request = response.Buffer, operation
	respond := func() {
		parsers.Put(parser)
		defer recycleResponse(response)
		if errors.Is(proposal.Err, replica.ErrNotLeader) {
			call.RunHandler()
			return
		}
		response.Buffer = current.appendIdentity(proposal.Response)
		call.Respond(response.Buffer, proposal.Err)
		writeSeconds.Observe(time.Since(start).Seconds())
	}
	proposal.Finish = func() { call.Defer(respond) } // keeps the encoding off the serial apply loop
	return current.replica.Submit(proposal) == nil
}

// beginWrite returns the proposal for a write, and how long read leases delay it. No lease is granted
// on its keys until Release, which the caller must call unless it submits the proposal. It
// returns nil if this replica does not lead.
func (current *server) beginWrite(command state.Command, operation *wire.Operation) (*replica.Proposal, time.Duration) {
	replicaStatus := current.replica.GetStatus()
	if !replicaStatus.Serving {
		return nil, 0
	}
	keys, term := &readlease.KeySet{}, replicaStatus.Term
	keys.AddWrites(operation)
	proposal := &replica.Proposal{Command: command, Term: term, Release: func() { current.readLeases.EndWrite(keys) }}
	return proposal, current.readLeases.BeginWrite(term, operation.Holder, keys)
}

func (current *server) serveKV(ctx context.Context, method string, command state.Command) (*rawMessage, error) {
	parser := &wire.Parser{}
	if len(command.Payload) <= maxPooledBytes {
		parser = parsers.Get().(*wire.Parser)
		defer parsers.Put(parser)
	}
	operation, err := parseCommand(parser, command)
	if err != nil {
		return nil, err
	}
	response := &rawMessage{}
	readLocally := func() (err error) {
		handlerReads.Inc()
		response.data, err = current.replica.Engine.Read(operation, nil)
		return err
	}
	if operation.Serializable && current.checkRecovered() == nil {
		err = readLocally()
	} else {
		err = current.routeRequest(ctx, func() (err error) {
			if parser.HasWrites {
				response.data, err = current.proposeWrite(ctx, command, operation)
				return err
			}
			mark := current.readLeases.GetMark()
			if err = current.replica.ConfirmLeadership(ctx); err == nil {
				err = readLocally()
			}
			if err == nil {
				response.data = current.readLeases.Grant(operation, mark, response.data, 0)
			}
			return err
		}, func(ctx context.Context, leader *grpc.ClientConn) error {
			return leader.Invoke(ctx, method, &rawMessage{command.Payload}, response, grpc.ForceCodecV2(newCodec()))
		})
	}
	response.data = current.appendIdentity(response.data)
	return response, err
}

func (current *server) proposeWrite(ctx context.Context, command state.Command, operation *wire.Operation) ([]byte, error) {
	start := time.Now()
	if current.limiter != nil {
		if err := current.limiter.Wait(ctx); err != nil {
			return nil, err
		}
	}
	proposal, delay := current.beginWrite(command, operation)
	if proposal == nil {
		return nil, replica.ErrNotLeader
	} else if delay > 0 {
		delayedWrites.Inc()
		time.Sleep(delay)
	}
	if err := current.replica.Propose(ctx, proposal); err != nil {
		return nil, err
	}
	writeSeconds.Observe(time.Since(start).Seconds())
	return proposal.Response, nil
}
