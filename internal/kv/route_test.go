package kv_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kv"
)

const concurrentCallCount = 40

// failingStore fails the first concurrentCallCount transactions together, and reports its status slowly.
type failingStore struct {
	grpcOnlyStore
	arrivals              sync.WaitGroup
	txnCount, statusCount atomic.Int32
}

func (s *failingStore) Status(ctx context.Context, request *pb.StatusRequest) (*pb.StatusResponse, error) {
	s.statusCount.Add(1)
	time.Sleep(100 * time.Millisecond)
	return s.grpcOnlyStore.Status(ctx, request)
}

func (s *failingStore) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if s.txnCount.Add(1) > concurrentCallCount {
		return s.grpcOnlyStore.Txn(ctx, request)
	}
	s.arrivals.Done()
	s.arrivals.Wait()
	time.Sleep(100 * time.Millisecond) // A failure on a newer route starts no search.
	return nil, rpctypes.ErrGRPCTimeoutDueToLeaderFail
}

func TestConcurrentFailuresShareALeaderSearch(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	store, server := &failingStore{grpcOnlyStore: grpcOnlyStore{version: "3.6.9"}}, grpc.NewServer()
	store.arrivals.Add(concurrentCallCount)
	pb.RegisterMaintenanceServer(server, store)
	pb.RegisterKVServer(server, store)
	defer server.Stop()
	go func() { _ = server.Serve(listener) }()

	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer client.Close()
	var calls errgroup.Group
	for range concurrentCallCount {
		calls.Go(func() error {
			_, err := client.Apply(t.Context(), &kv.Operation{})
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.Less(t, int(store.statusCount.Load()), concurrentCallCount/2)
}
