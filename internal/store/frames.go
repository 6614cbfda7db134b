package store

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/state"
)

func (current *server) newFrameServer() *frame.Server {
	return &frame.Server{MaxRequestBytes: maxRequestBytes, Pacing: &current.replica.Pacing, TryServe: current.tryServeFrame, Serve: current.serveFrame}
}

func (current *server) tryServeFrame(call *frame.Call) bool {
	return call.Request.Kind == frame.KindTxn && current.tryServeKV(call, state.Command{Kind: wire.KindTxn, Payload: call.Request.Payload})
}

func (current *server) serveFrame(ctx context.Context, request frame.Message) frame.Message {
	switch lease := int64(request.Argument); request.Kind {
	case frame.KindTxn:
	case frame.KindLeaseRenewal:
		response, err := current.renewLease(ctx, &pb.LeaseKeepAliveRequest{ID: lease})
		return buildLeaseResponse(request.Kind, response, err)
	case frame.KindLeaseAge:
		response, err := current.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: lease})
		return buildLeaseResponse(request.Kind, response, err)
	default:
		return frame.NewErrorMessage(status.Errorf(codes.Unimplemented, "leasefs store: message kind %d is not supported", request.Kind))
	}
	response, err := current.serveKV(ctx, pb.KV_Txn_FullMethodName, state.Command{Kind: wire.KindTxn, Payload: request.Payload})
	if err != nil {
		response = &rawMessage{}
	}
	return buildFrameResponse(response.data, current.replica.GetStatus(), err)
}

func buildLeaseResponse(kind frame.Kind, response proto.Message, err error) frame.Message {
	var payload []byte
	if err == nil {
		payload, err = proto.Marshal(response)
	}
	if err != nil {
		return frame.NewErrorMessage(err)
	}
	return frame.Message{Kind: kind, Payload: payload}
}

func buildFrameResponse(response []byte, replicaStatus *replica.Status, err error) (message frame.Message) {
	if err != nil {
		message = frame.NewErrorMessage(err)
	} else {
		encoder := wire.Encoder{Buffer: response}
		encoder.AppendHeader(wire.Header{ClusterID: replicaStatus.ClusterID, Term: replicaStatus.Term})
		message = frame.Message{Kind: frame.KindTxn, Payload: encoder.Buffer}
	}
	message.Argument = replicaStatus.Leader
	return message
}
