package store

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/store/wire"
)

// maxPooledBytes keeps the buffers of rare large requests out of the pool.
const maxPooledBytes = 1 << 20

// kvCall is the reusable memory of one key-value request.
type kvCall struct {
	request  rawMessage
	parser   wire.Parser
	proposal replica.Proposal
	response wire.Encoder
}

var kvCalls = sync.Pool{New: func() any { return &kvCall{} }}

// describeKVService returns etcd's KV service with handlers that work on encoded messages.
func (current *server) describeKVService() *grpc.ServiceDesc {
	service := &grpc.ServiceDesc{ServiceName: pb.KV_ServiceDesc.ServiceName}
	for name, kind := range map[string]wire.Kind{"Range": wire.KindRange, "Put": wire.KindPut, "DeleteRange": wire.KindDeleteRange, "Txn": wire.KindTxn} {
		service.Methods = append(service.Methods, grpc.MethodDesc{
			MethodName: name,
			Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				call := kvCalls.Get().(*kvCall)
				if err := decode(&call.request); err != nil {
					return nil, err
				}
				if err := current.serveKV(ctx, kind, call); err != nil {
					return nil, err // call is not reused: an abandoned proposal may still refer to it
				}
				response := &rawMessage{call.response.Buffer}
				if cap(response.data)+cap(call.request.data) <= maxPooledBytes {
					response.data = slices.Clone(response.data)
					kvCalls.Put(call)
				}
				return response, nil
			},
		})
	}
	// The handler of unknown services also gets the other methods of this one.
	return service
}

func (current *server) serveKV(ctx context.Context, kind wire.Kind, call *kvCall) error {
	operation, err := call.parser.Parse(kind, call.request.data)
	if err == nil && call.parser.HasWrites && kind == wire.KindTxn {
		err = call.parser.CheckDuplicateKeys(operation)
	}
	if err != nil {
		return err
	}
	readLocally := func() (err error) {
		readRequests.Inc()
		call.response.Buffer, err = current.replica.Engine.Read(operation, call.response.Buffer[:0])
		return err
	}
	if operation.Serializable && current.checkRecovered() == nil {
		err = readLocally()
	} else {
		err = current.routeRequest(ctx, func() error {
			if call.parser.HasWrites {
				return current.proposeWrite(ctx, kind, call)
			}
			if err := current.replica.ConfirmLeadership(ctx); err != nil {
				return err
			}
			return readLocally()
		}, func(ctx context.Context, leader *grpc.ClientConn) error {
			method, _ := grpc.Method(ctx)
			var response rawMessage
			err := leader.Invoke(ctx, method, &rawMessage{slices.Clone(call.request.data)}, &response, grpc.ForceCodecV2(newCodec()))
			call.response.Buffer = response.data
			return err
		})
	}
	if err == nil {
		replicaStatus := current.replica.GetStatus()
		call.response.AppendHeader(wire.Header{ClusterID: replicaStatus.ClusterID, MemberID: replicaStatus.ID, Term: replicaStatus.Term})
	}
	return err
}

func (current *server) proposeWrite(ctx context.Context, kind wire.Kind, call *kvCall) error {
	start := time.Now()
	if current.limiter != nil {
		if err := current.limiter.Wait(ctx); err != nil {
			return context.DeadlineExceeded
		}
	}
	call.proposal = replica.Proposal{
		Command: state.Command{Kind: kind, Payload: call.request.data},
		Result:  state.Result{Response: call.response.Buffer[:0]},
	}
	if err := current.replica.Propose(ctx, &call.proposal); err != nil {
		return err
	}
	call.response.Buffer = call.proposal.Response
	writeSeconds.Observe(time.Since(start).Seconds())
	return nil
}
