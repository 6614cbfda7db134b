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

// The leader applies a write from the request that it has parsed, and the followers from the log. So they diverge if a
// rejection releases the memory of another write that is still running.
func TestReplicasStayEqualWhileAFullBacklogRejectsWrites(t *testing.T) {
	t.Parallel()
	const clientCount, largePutCount, smallPutCount, minRejectionCount = 8, 1400, 400, 20000
	cluster := newCluster(t, 3)
	for _, replica := range cluster.replicas {
		mount, _ := mountLoopDisk(t)
		replica.directory = filepath.Join(mount, "data")
	}
	cluster.startAll()
	leader, followers := cluster.findRoles()
	clients := make([]*frame.Client, clientCount)
	for index := range clients {
		clients[index] = frame.NewClient(leader.clientAddress, nil)
		t.Cleanup(clients[index].Close)
	}
	load := &backlogLoad{isStored: map[string]bool{}}
	startPuts := func(prefix string, count, valueBytes int) {
		for index := range count {
			load.workers.Go(func() {
				load.putUntilStopped(t, clients[index%clientCount], fmt.Sprint(prefix, index, "."), valueBytes)
			})
		}
	}
	func() {
		for _, follower := range followers {
			controlFileSystem(t, follower.directory, freezeRequest, 0)
			defer controlFileSystem(t, follower.directory, thawRequest, 0)
		}
		defer load.isStopped.Store(true)
		startPuts("large", largePutCount, 50<<10)
		harness.WaitUntil(t, "the backlog is full", func() bool { return load.rejectionCount.Load() > 0 })
		startPuts("small", smallPutCount, 100)
		harness.WaitUntil(t, "the leader has rejected many writes", func() bool { return load.rejectionCount.Load() >= minRejectionCount })
	}()
	load.workers.Wait()
	cluster.waitUntilHealthy()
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
