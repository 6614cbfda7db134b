package kv_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/frame"
)

// grpcOnlyStore is a leader without the frame protocol.
type grpcOnlyStore struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	net.Listener
	version      string
	prefaceCount atomic.Int32
}

// prefaceCounter counts the attempts to start the frame protocol.
type prefaceCounter struct {
	net.Conn
	count *atomic.Int32
}

func (c prefaceCounter) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if bytes.HasPrefix(buffer[:length], []byte(frame.Preface)) {
		c.count.Add(1)
	}
	return length, err
}

func (s *grpcOnlyStore) Accept() (net.Conn, error) {
	connection, err := s.Listener.Accept()
	return prefaceCounter{connection, &s.prefaceCount}, err
}

func (s *grpcOnlyStore) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 1}, Leader: 1, Version: s.version}, nil
}

func (*grpcOnlyStore) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 7}, Succeeded: true}, nil
}

func TestEndpointWithoutFramesGetsGRPC(t *testing.T) {
	// The second version is what a gRPC proxy of the bundled store reports.
	for version, expectedPrefaceCount := range map[string]int32{"3.6.9": 0, "3.6.9+" + frame.VersionMetadata: 1} {
		t.Run(version, func(t *testing.T) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			store, server := &grpcOnlyStore{Listener: listener, version: version}, grpc.NewServer()
			pb.RegisterKVServer(server, store)
			pb.RegisterMaintenanceServer(server, store)
			go func() { _ = server.Serve(store) }()
			defer server.Stop()

			client, err := kv.Connect(t.Context(), kv.Config{Endpoints: []string{listener.Addr().String()}})
			require.NoError(t, err)
			defer client.Close()
			for range 10 {
				revision, err := client.Apply(t.Context(), &kv.Operation{})
				require.NoError(t, err)
				require.EqualValues(t, 7, revision)
			}
			require.Eventually(t, func() bool { return store.prefaceCount.Load() == expectedPrefaceCount }, 10*time.Second, time.Millisecond)
		})
	}
}
