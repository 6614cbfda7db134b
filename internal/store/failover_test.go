package store_test

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/harness"
)

func (cluster *testCluster) connectClient() *kv.Client {
	client, err := kv.Connect(cluster.t.Context(), kv.Config{Endpoints: cluster.listEndpoints()})
	require.NoError(cluster.t, err)
	cluster.t.Cleanup(client.Close)
	return client
}

func TestStoppedLeaderTransfersItsRole(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	load := startRegisterLoad(cluster)
	for range 3 {
		load.waitForWrites()
		leader, _ := cluster.findRoles()
		leader.process.Terminate()
		require.Contains(t, leader.process.ReadLog(), "leadership transferred")
		cluster.startReplica(leader)
		cluster.waitUntilHealthy()
	}
	load.stopAndCheck()
}

func TestStoppedLeaderExitsWithoutASuccessor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	for _, follower := range followers {
		follower.process.Pause()
	}
	leader.process.Terminate()
	for _, follower := range followers {
		follower.process.Resume()
	}
	followers[0].putKey(t, "key", "value")
}

func TestReplicaExitsWhileClientsDoNotReadItsStreams(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	for _, replica := range cluster.replicas {
		watch, err := pb.NewWatchClient(replica.connection).Watch(t.Context())
		require.NoError(t, err)
		require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}},
		}}))
	}
	value := make([]byte, 1<<20)
	for index := range 20 { // more than a stream's flow control window
		_, _ = rand.Read(value)
		leader.putKey(t, fmt.Sprint(index), string(value))
	}
	for _, replica := range []*testReplica{followers[0], leader} {
		backup, err := pb.NewMaintenanceClient(replica.connection).Snapshot(t.Context(), &pb.SnapshotRequest{})
		require.NoError(t, err)
		_, err = backup.Recv()
		require.NoError(t, err)
		replica.process.Terminate()
	}
}

func TestWatchMovesToTheNewLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	client := cluster.connectClient()
	var reported sync.Map
	putAndWait := func(replica *testReplica, key string) {
		replica.putKey(t, kv.GetVolumePrefix("")+key, "")
		harness.WaitUntil(t, fmt.Sprintf("key %q is reported", key), func() bool {
			_, isReported := reported.Load(key)
			return isReported
		})
	}
	go client.Follow(t.Context(), "key", time.Hour, func(pair kv.Pair) { reported.Store(pair.Key, true) })
	putAndWait(leader, "key1")
	putAndWait(leader, "key2")
	leader.process.Pause()
	_, err := client.ReadAlone(t.Context(), kv.Get("key1"))
	require.NoError(t, err)
	putAndWait(followers[0], "key3")
}
