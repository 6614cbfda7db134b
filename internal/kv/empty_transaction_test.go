package kv_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kv"
)

// laggingFollower is a member of etcd that has applied revision 6 of 7. It answers a transaction without operations by itself.
type laggingFollower struct{ *grpcOnlyStore }

func (laggingFollower) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 6}, Succeeded: true}
	for range request.GetSuccess() {
		response.Header.Revision = 7
		response.Responses = append(response.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{}}})
	}
	return response, nil
}

func TestTransactionWithoutOperationsIsLinearizable(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	store, server := laggingFollower{&grpcOnlyStore{version: "3.6.9"}}, grpc.NewServer()
	pb.RegisterKVServer(server, store)
	pb.RegisterMaintenanceServer(server, store)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.ReadKey(t.Context(), "key")
	require.NoError(t, err)
	var conditionOnly kv.Operation
	conditionOnly.RequirePresent("key")
	for _, operation := range []*kv.Operation{{}, &conditionOnly} {
		revision, err := client.Apply(t.Context(), operation)
		require.NoError(t, err)
		require.EqualValues(t, 7, revision)
	}
	snapshot, err := client.Read(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 7, snapshot.Revision)
}
