package store

import (
	"context"
	"path"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kvproto/readers"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/state"
)

// maxPooledBytes keeps the buffers of rare large requests out of the pools.
const maxPooledBytes = 256 << 10

var parsers = sync.Pool{New: func() any { return &wire.Parser{} }}

// registerKVService adds etcd's KV service, with handlers that work on encoded messages.
func (current *server) registerKVService(rpcServer grpc.ServiceRegistrar) {
	service := grpc.ServiceDesc{ServiceName: pb.KV_ServiceDesc.ServiceName}
	for method, kind := range map[string]wire.Kind{
		pb.KV_Range_FullMethodName: wire.KindRange, pb.KV_Put_FullMethodName: wire.KindPut,
		pb.KV_DeleteRange_FullMethodName: wire.KindDeleteRange, pb.KV_Txn_FullMethodName: wire.KindTxn,
	} {
		service.Methods = append(service.Methods, grpc.MethodDesc{
			MethodName: path.Base(method),
			Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				var request rawMessage
				if err := decode(&request); err != nil {
					return nil, err
				}
				return current.serveKV(ctx, method, state.Command{Kind: kind, Payload: request.data})
			},
		})
	}
	rpcServer.RegisterService(&service, nil)
}

func parseCommand(parser *wire.Parser, command state.Command) (*wire.Operation, error) {
	operation, err := parser.Parse(command.Kind, command.Payload)
	if err == nil && parser.HasWrites {
		err = parser.CheckDuplicateKeys(operation)
	}
	return operation, err
}

// appendIdentity completes the header of an encoded response.
func appendIdentity(response []byte, replicaStatus *replica.Status) []byte {
	encoder := wire.Encoder{Buffer: response}
	encoder.AppendHeader(wire.Header{ClusterID: replicaStatus.ClusterID, MemberID: replicaStatus.ID, Term: replicaStatus.Term})
	return encoder.Buffer
}

// leaseGuardedWrite is a proposal on whose keys no read lease is granted between beginWrite and Release.
type leaseGuardedWrite struct {
	replica.Proposal
	keys     readlease.KeySet
	grant    readlease.WriteGrant
	report   readlease.HolderReport
	subjects readers.Write
	server   *server
}

// buildResponse follows the apply, which has appended its response to the first 0 bytes of write.Response.
func (write *leaseGuardedWrite) buildResponse() []byte {
	response := write.server.readers.FinishWrite(&write.subjects, write.Response)
	return write.server.readLeases.AppendHolderReport(write.grant.AppendTo(response), 0, write.report)
}

func newLeaseGuardedWrite() *leaseGuardedWrite {
	write := &leaseGuardedWrite{}
	write.Release = func() { write.server.readLeases.EndWrite(&write.keys) }
	return write
}

// beginWrite fills in write if this replica leads, and returns how long read leases delay it. The caller must
// then submit it or call its Release.
func (current *server) beginWrite(write *leaseGuardedWrite, command state.Command, operation *wire.Operation) (delay time.Duration, isLeader bool) {
	replicaStatus := current.replica.GetStatus()
	if !replicaStatus.Serving {
		return 0, false
	}
	write.server, write.Command, write.Term = current, command, replicaStatus.Term
	write.keys.Reset()
	write.keys.AddWrites(operation)
	current.readLeases.PrepareWrite(&write.keys)
	write.grant = current.readLeases.GrantForWrite(operation)
	delay = current.readLeases.BeginWrite(replicaStatus.InheritingTerm, operation.Holder, &write.keys)
	write.report = current.readLeases.StartHolderReport(replicaStatus.Term, operation)
	current.readers.BeginWrite(&write.subjects, current.getTrackingTerm(replicaStatus.Term), operation)
	return delay, true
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
	if operation.Serializable && current.checkRecovered() == nil {
		handlerReads.Inc()
		response.data, err = current.replica.Engine.Read(operation, nil)
	} else {
		err = current.routeRequest(ctx, func() (err error) {
			if parser.HasWrites {
				response.data, err = current.proposeWrite(ctx, command, operation)
				return err
			}
			mark, term := current.readLeases.GetMark(), current.replica.GetStatus().Term
			if err = current.replica.ConfirmLeadership(ctx); err == nil {
				handlerReads.Inc()
				response.data, err = current.readAndRecord(term, operation, nil, current.replica.Engine.Read)
			}
			if err == nil {
				response.data = current.readLeases.Grant(operation, mark, response.data, 0)
			}
			return err
		}, func(ctx context.Context, leader *grpc.ClientConn) error {
			return forwardKV(ctx, leader, method, command.Payload, response)
		})
	}
	response.data = appendIdentity(response.data, current.replica.GetStatus())
	return response, err
}

// forwardKV does not keep payload. gRPC can still be sending a request after its call has failed, when the client's
// next frame overwrites that memory.
func forwardKV(ctx context.Context, leader grpc.ClientConnInterface, method string, payload []byte, response *rawMessage) error {
	return leader.Invoke(ctx, method, &rawMessage{slices.Clone(payload)}, response, grpc.ForceCodecV2(newCodec()))
}

func (current *server) proposeWrite(ctx context.Context, command state.Command, operation *wire.Operation) ([]byte, error) {
	start := time.Now()
	if current.limiter != nil && !current.limiter.Allow() {
		current.replica.Pacing.NoteThrottledWrite()
		if err := current.limiter.Wait(ctx); err != nil {
			return nil, err
		}
	}
	write := newLeaseGuardedWrite()
	delay, isLeader := current.beginWrite(write, command, operation)
	if !isLeader {
		return nil, replica.ErrNotLeader
	} else if delay > 0 {
		delayedWrites.Inc()
		time.Sleep(delay)
	}
	if err := current.replica.Propose(ctx, &write.Proposal); err != nil {
		return nil, err
	}
	writeSeconds.Observe(time.Since(start).Seconds())
	return write.buildResponse(), nil
}
