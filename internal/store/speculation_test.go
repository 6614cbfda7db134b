package store_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/test/harness"
)

// largeValue makes the leader execute a single request before its commit.
var largeValue = strings.Repeat("v", 8<<10)

// startMonitoredCluster also returns the metrics address of each replica.
func startMonitoredCluster(t *testing.T) (*testCluster, map[*testReplica]string) {
	cluster, addresses := newCluster(t, 3), map[*testReplica]string{}
	for _, replica := range cluster.replicas {
		addresses[replica] = allocateAddress()
		cluster.startReplica(replica, "--metrics-listen", addresses[replica])
	}
	cluster.waitUntilHealthy()
	return cluster, addresses
}

func isCounterPositive(t *testing.T, address, name string) bool {
	response, err := http.Get("http://" + address + "/metrics") //nolint:noctx // The replica is running.
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return regexp.MustCompile("(?m)^" + name + " [1-9]").Match(metrics)
}

func TestWriteThatAnIsolatedLeaderHasExecutedIsNeverVisible(t *testing.T) {
	t.Parallel()
	cluster, addresses := startMonitoredCluster(t)
	var leader *testReplica
	var others []*testReplica
	harness.WaitUntil(t, "an isolated leader has executed a write", func() bool {
		cluster.isolateReplica(nil)
		leader, others = cluster.findRoles()
		leader.putKey(t, "other", "old")
		cluster.isolateReplica(leader)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := pb.NewKVClient(leader.connection).Put(ctx, &pb.PutRequest{Key: []byte("lost"), Value: []byte(largeValue)})
		require.Error(t, err)
		return isCounterPositive(t, addresses[leader], "leasefs_store_speculated_writes_total")
	})
	requireAbsent := func() {
		response, err := pb.NewKVClient(leader.connection).Range(t.Context(), &pb.RangeRequest{Key: []byte("lost"), Serializable: true})
		require.NoError(t, err)
		require.Empty(t, response.Kvs)
	}
	requireAbsent()
	others[0].putKey(t, "other", "new")
	cluster.isolateReplica(nil)
	cluster.requireEqualStates()
	requireAbsent()
}

func TestFollowersApplyTheOutcomesOfTheLeader(t *testing.T) {
	t.Parallel()
	cluster, addresses := startMonitoredCluster(t)
	key, sequence := []byte("toggled"), 0
	harness.WaitUntil(t, "a follower has used outcomes", func() bool {
		leader, others := cluster.findRoles()
		for range 20 {
			sequence++
			_, _ = pb.NewKVClient(leader.connection).Txn(t.Context(), &pb.TxnRequest{ // The states must be equal after an error too.
				Compare: []*pb.Compare{{Key: key}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
				Failure: []*pb.RequestOp{
					{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}},
					{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, sequence)}}},
				},
			})
		}
		return isCounterPositive(t, addresses[others[0]], "leasefs_store_decided_entries_total")
	})
	cluster.requireEqualStates()
}
