package store_test

import (
	"context"
	"math"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/store"
	"github.com/leasefs/leasefs/test/harness"
)

// connectClient returns a client that has seen a higher revision than that of an empty store.
func connectClient(t *testing.T, endpoints []string) *kv.Client {
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: endpoints})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	var operation kv.Operation
	operation.Put("key", []byte("value"))
	_, err = client.Apply(t.Context(), &operation)
	require.NoError(t, err)
	return client
}

func readKeyWithin(t *testing.T, client *kv.Client, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	pair, err := client.ReadKey(ctx, "key")
	return string(pair.Value), err
}

func TestClientIgnoresEndpointOfAnotherCluster(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"additional endpoint", "address of the leader"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			cluster, foreign := startCluster(t, 3), newCluster(t, 1)
			leader, followers := cluster.findRoles()
			endpoints := cluster.listEndpoints()
			if variant == "additional endpoint" {
				endpoints = append(endpoints, foreign.listEndpoints()...)
			} else {
				foreign.replicas[0].clientAddress, foreign.replicas[0].connection = leader.clientAddress, leader.connection
			}
			client := connectClient(t, endpoints)
			leader.process.Kill()
			followers[0].process.Kill()
			foreign.startAll()
			_, err := readKeyWithin(t, client, 2*time.Second)
			require.ErrorIs(t, err, context.DeadlineExceeded)

			cluster.startReplica(followers[0])
			value, err := readKeyWithin(t, client, time.Minute)
			require.NoError(t, err)
			require.Equal(t, "value", value)
		})
	}
}

func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	t.Parallel()
	endpoints := append(startCluster(t, 1).listEndpoints(), startCluster(t, 1).listEndpoints()...)
	_, err := kv.Connect(t.Context(), kv.Config{Endpoints: endpoints})
	require.ErrorContains(t, err, "belong to different clusters")
	harness.Run(t, "store", "member", "list", "--endpoints", strings.Join(endpoints, ",")).RequireFailure(t, "belong to different clusters")
}

// statusServer answers replyCount Status calls with response, and blocks all later ones.
type statusServer struct {
	pb.UnimplementedMaintenanceServer
	response   *pb.StatusResponse
	replyCount atomic.Int64
}

func (server *statusServer) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	if server.replyCount.Add(-1) >= 0 {
		return server.response, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// startStatusServer returns the address of the leader of clusterID.
func startStatusServer(t *testing.T, clusterID uint64, replyCount int64) string {
	service := &statusServer{response: &pb.StatusResponse{Header: &pb.ResponseHeader{ClusterId: clusterID, MemberId: 1}, Leader: 1, Version: version.Version}}
	service.replyCount.Store(replyCount)
	listener, err := net.Listen("tcp", allocateAddress())
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterMaintenanceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// A timeout of a later probe changes neither the choice of the cluster nor the error.
func TestProbeTimeoutKeepsEarlierAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	const replyCount = 20 // More than one round of probes.
	startConflictingServers := func(secondReplyCount int64) []string {
		return []string{startStatusServer(t, 1, replyCount), startStatusServer(t, 2, secondReplyCount)}
	}
	var calls sync.WaitGroup
	for _, endpoints := range [][]string{startConflictingServers(replyCount), startConflictingServers(math.MaxInt64)} {
		calls.Go(func() {
			_, err := kv.Connect(t.Context(), kv.Config{Endpoints: endpoints})
			assert.ErrorContains(t, err, "belong to different clusters")
		})
	}
	_, err := store.FindLeader(t.Context(), startConflictingServers(math.MaxInt64), nil)
	calls.Wait()
	require.ErrorContains(t, err, "belong to different clusters")
}

func TestClientFailsAfterItsClusterWasReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	client := connectClient(t, cluster.listEndpoints())
	cluster.replicas[0].process.Kill()
	require.NoError(t, os.RemoveAll(cluster.replicas[0].directory))
	cluster.startAll()
	for range 3 { // The revision alone no longer shows the replacement.
		cluster.replicas[0].putKey(t, "other", "value")
	}
	_, err := readKeyWithin(t, client, time.Minute)
	require.ErrorIs(t, err, kv.ErrStoreRolledBack)
}
