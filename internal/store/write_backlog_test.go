package store_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/test/harness"
)

const minRejectionCount, maxRoundCount = 20000, 12

// backlogLoad puts distinct keys, and records which of them the store has acknowledged or rejected.
type backlogLoad struct {
	isStopped      atomic.Bool
	rejectionCount atomic.Int64
	workers        sync.WaitGroup
	mutex          sync.Mutex
	isStored       map[string]bool
}

func (load *backlogLoad) putUntilStopped(t *testing.T, client *frame.Client, key string, valueBytes int) {
	put := &pb.PutRequest{Key: []byte(key), Value: []byte(strings.Repeat(key, valueBytes/len(key)))}
	request := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	for {
		_, err := client.CallTxn(t.Context(), request, time.Minute)
		isRejected := status.Code(err) == codes.ResourceExhausted || (err != nil && strings.Contains(err.Error(), "too many requests"))
		if isRejected {
			if load.rejectionCount.Add(1); !load.isStopped.Load() {
				continue
			}
		}
		load.mutex.Lock()
		defer load.mutex.Unlock()
		if err == nil || isRejected { // An election leaves the outcome unknown.
			load.isStored[key] = err == nil
		}
		return
	}
}

// fillBacklog stalls the followers' disks until the leader has rejected minRejectionCount writes, or has stepped down.
func (load *backlogLoad) fillBacklog(t *testing.T, cluster *testCluster, prefix string) {
	const clientCount, largePutCount, smallPutCount = 8, 1400, 400
	cluster.waitUntilHealthy()
	leader, followers := cluster.findRoles()
	initial, err := leader.getStatus()
	require.NoError(t, err)
	clients := make([]*frame.Client, clientCount)
	for index := range clients {
		clients[index] = frame.NewClient(leader.clientAddress, nil)
		defer clients[index].Close()
	}
	load.isStopped.Store(false)
	defer load.workers.Wait()
	for _, follower := range followers {
		controlFileSystem(t, follower.directory, freezeRequest, 0)
		defer controlFileSystem(t, follower.directory, thawRequest, 0)
	}
	defer load.isStopped.Store(true)
	for index := range largePutCount + smallPutCount {
		valueBytes := 100
		if index < largePutCount {
			valueBytes = 50 << 10
			time.Sleep(2 * time.Millisecond) // A burst would delay the heartbeats.
		}
		load.workers.Go(func() {
			load.putUntilStopped(t, clients[index%clientCount], fmt.Sprint(prefix, index, "."), valueBytes)
		})
	}
	harness.WaitUntil(t, "the leader has rejected many writes, or has stepped down", func() bool {
		status, err := leader.getStatus()
		return load.rejectionCount.Load() >= minRejectionCount || (err == nil && (status.Leader != status.Header.MemberId || status.RaftTerm != initial.RaftTerm))
	})
}

// The leader applies a write from the request that it has parsed, and the followers from the log. So they diverge if a
// rejection releases the memory of another write that is still running.
func TestReplicasStayEqualWhileAFullBacklogRejectsWrites(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3)
	for _, replica := range cluster.replicas {
		mount, _ := mountLoopDisk(t)
		replica.directory = filepath.Join(mount, "data")
	}
	cluster.startAll()
	load := &backlogLoad{isStored: map[string]bool{}}
	for round := 0; load.rejectionCount.Load() < minRejectionCount; round++ { // On busy cores, the leader can lose its role first.
		require.Less(t, round, maxRoundCount, "the leader has rejected %d writes", load.rejectionCount.Load())
		load.fillBacklog(t, cluster, fmt.Sprint(round, "/"))
	}
	cluster.waitUntilHealthy()
	leader, followers := cluster.findRoles()
	leader.putKey(t, "end", "")

	var leaderRevisions map[string]int64
	for _, replica := range append([]*testReplica{leader}, followers...) {
		revisions := map[string]int64{}
		harness.WaitUntil(t, "the replica has applied the last write", func() bool {
			response, err := pb.NewKVClient(replica.connection).Range(t.Context(), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, KeysOnly: true, Serializable: true})
			for _, pair := range response.GetKvs() {
				revisions[string(pair.Key)] = pair.ModRevision
			}
			return err == nil && revisions["end"] != 0
		})
		if replica == leader {
			leaderRevisions = revisions
		}
		require.Equal(t, leaderRevisions, revisions, "the keys of %s differ from the leader's", replica.name)
	}
	for key, isStored := range load.isStored {
		assert.Equal(t, isStored, leaderRevisions[key] != 0, "existence of %s", key)
	}
}
