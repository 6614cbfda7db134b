package kv_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kv"
)

// changingAuthStore is an etcd whose first transaction overlaps a change of its users.
type changingAuthStore struct {
	*grpcOnlyStore
	hasRejected atomic.Bool
}

func (s *changingAuthStore) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !s.hasRejected.Swap(true) {
		return nil, rpctypes.ErrGRPCAuthOldRevision
	}
	return s.grpcOnlyStore.Txn(ctx, request)
}

func TestRequestThatOverlapsAChangeOfUsersIsRepeated(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	store, server := &changingAuthStore{grpcOnlyStore: &grpcOnlyStore{version: "3.6.9"}}, grpc.NewServer()
	pb.RegisterKVServer(server, store)
	pb.RegisterMaintenanceServer(server, store)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Apply(t.Context(), &kv.Operation{})
	require.NoError(t, err)
	require.True(t, store.hasRejected.Load())
}
