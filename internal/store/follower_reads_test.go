package store_test

import (
	"bufio"
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/store/frame"
	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/test/harness"
)

const followerReadsSetting = "LEASEFS_FOLLOWER_READS=true"

// followerFixture is a cluster with follower reads and one key.
type followerFixture struct {
	*testCluster
	leader, follower *testReplica
	frames           map[*testReplica]*frame.Client
}

func startFollowerFixture(t *testing.T, environment ...string) *followerFixture {
	f := &followerFixture{testCluster: startCluster(t, 3, append(environment, followerReadsSetting)...), frames: map[*testReplica]*frame.Client{}}
	for _, replica := range f.replicas {
		f.frames[replica] = frame.NewClient(replica.clientAddress, nil)
		t.Cleanup(f.frames[replica].Close)
	}
	f.replicas[0].putKey(t, "key", "")
	return f
}

func (f *followerFixture) callFollower(request *pb.TxnRequest, minRevision int64) (*pb.TxnResponse, error) {
	return sendFollowerRead(f.t.Context(), f.frames[f.follower], request, minRevision)
}

func sendFollowerRead(ctx context.Context, client *frame.Client, request *pb.TxnRequest, minRevision int64) (*pb.TxnResponse, error) {
	payload, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	answer, err := client.Call(ctx, frame.Message{Kind: frame.KindFollowerRead, Argument: uint64(minRevision), Payload: payload}, time.Minute)
	if err != nil {
		return nil, err
	}
	response := &pb.TxnResponse{}
	return response, proto.Unmarshal(answer.Payload, response)
}

// leaseKey waits until a follower grants a read lease, and returns the key's revision and the end of the lease.
func (f *followerFixture) leaseKey() (revision int64, expiresAt time.Time) {
	harness.WaitUntil(f.t, "a follower leases the key", func() bool {
		leader, followers := f.findRoles()
		f.leader, f.follower, expiresAt = leader, followers[0], time.Now().Add(readlease.MinDuration)
		response, err := f.callFollower(buildLeasingRead(rand.Uint64()|1), 0)
		if err == nil {
			revision = response.Responses[0].GetResponseRange().Kvs[0].ModRevision
		}
		return err == nil && len(response.ProtoReflect().GetUnknown()) > 0
	})
	return revision, expiresAt
}

func (f *followerFixture) isReadAfterWriteStale() bool {
	value := strconv.Itoa(rand.Int())
	if _, err := pb.NewKVClient(f.leader.connection).Put(f.t.Context(), &pb.PutRequest{Key: []byte("key"), Value: []byte(value)}); err != nil {
		return false
	}
	response, err := f.callFollower(buildLeasingRead(0), 0)
	return err == nil && string(response.Responses[0].GetResponseRange().Kvs[0].Value) != value
}

func (f *followerFixture) isConnectedFollowerStale() bool {
	f.leaseKey()
	for range 30 {
		if f.isReadAfterWriteStale() {
			return true
		}
	}
	return false
}

func (f *followerFixture) isIsolatedFollowerStale() bool {
	f.leaseKey()
	f.isolateReplica(f.follower)
	defer f.isolateReplica(nil)
	return f.isReadAfterWriteStale()
}

// isLeasedKeyRevealed writes a leased key, and looks for the write in its response, and in a read, a failed
// comparison and a watch on each replica.
func (f *followerFixture) isLeasedKeyRevealed() bool {
	revision, expiresAt := f.leaseKey()
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
	defer cancel()
	var observers sync.WaitGroup
	var isRevealed atomic.Bool
	observeUntil := func(seesWrite func() bool) {
		observers.Go(func() {
			for ctx.Err() == nil && !seesWrite() {
				time.Sleep(time.Millisecond)
			}
			isRevealed.CompareAndSwap(false, time.Now().Before(expiresAt))
		})
	}
	for _, replica := range f.replicas {
		client := pb.NewKVClient(replica.connection)
		observeUntil(func() bool {
			response, err := client.Range(ctx, &pb.RangeRequest{Key: []byte("key"), Serializable: true})
			return err == nil && response.Kvs[0].ModRevision > revision
		})
		observeUntil(func() bool {
			response, err := client.Txn(ctx, &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: []byte("key"), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(replica.name)}}}},
			})
			return err == nil && !response.Succeeded
		})
		watch, err := pb.NewWatchClient(replica.connection).Watch(ctx)
		require.NoError(f.t, err)
		require.NoError(f.t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: revision + 1}}}))
		observeUntil(func() bool {
			response, _ := watch.Recv()
			return len(response.GetEvents()) > 0
		})
	}
	observeUntil(func() bool {
		_, err := pb.NewKVClient(f.leader.connection).Put(ctx, &pb.PutRequest{Key: []byte("key")})
		return err == nil
	})
	observers.Wait()
	return isRevealed.Load()
}

func TestFollowerReadsNeedEachGuard(t *testing.T) {
	t.Parallel()
	for mutation, findViolation := range map[hook.Name]func(*followerFixture) bool{
		hook.SkipFollowerAcknowledgement: (*followerFixture).isIsolatedFollowerStale,
		hook.SkipFollowerLeaseExpiry:     (*followerFixture).isIsolatedFollowerStale,
		hook.SkipFollowerBlocking:        (*followerFixture).isConnectedFollowerStale,
		hook.SkipFollowerHolds:           (*followerFixture).isLeasedKeyRevealed,
	} {
		t.Run(string(mutation), func(t *testing.T) {
			t.Parallel()
			hookDirectory := t.TempDir()
			f := startFollowerFixture(t, "LEASEFS_HOOK_DIR="+hookDirectory)
			for range 5 {
				require.False(t, findViolation(f))
			}
			require.NoError(t, os.Mkdir(filepath.Join(hookDirectory, "all"), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(hookDirectory, "all", string(mutation)), nil, 0o600))
			harness.WaitUntil(t, "the mutation is detected", func() bool { return findViolation(f) })
		})
	}
}

func TestFollowerRefusesWritesAndUnknownRevisions(t *testing.T) {
	t.Parallel()
	f := startFollowerFixture(t)
	revision, _ := f.leaseKey()
	_, err := f.callFollower(buildLeasingRead(0), revision+100)
	require.Error(t, err)
	_, err = f.callFollower(&pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key")}}}}}, 0)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

func TestClientReadsFromAFollower(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3, followerReadsSetting)
	metricsAddresses := map[*testReplica]string{}
	for _, replica := range cluster.replicas {
		metricsAddresses[replica] = allocateAddress()
		cluster.startReplica(replica, "--metrics-listen", metricsAddresses[replica])
	}
	cluster.waitUntilHealthy()
	writer, reader := cluster.connectClient(), cluster.connectClient()
	usedPattern := regexp.MustCompile(`leasefs_store_reads_total\{path="follower"\} \d{4}`)
	for range 2 {
		var used *testReplica
		harness.WaitUntil(t, "a follower has answered 1,000 reads", func() bool {
			var operation kv.Operation
			operation.Put("key", nil)
			revision, err := writer.Apply(t.Context(), &operation)
			require.NoError(t, err)
			for range 100 {
				pair, err := reader.ReadKey(t.Context(), "key")
				require.NoError(t, err)
				require.GreaterOrEqual(t, pair.ModRevision, revision)
			}
			for replica, address := range metricsAddresses {
				response, err := http.Get("http://" + address + "/metrics") //nolint:noctx // The replica is running.
				require.NoError(t, err)
				if usedPattern.MatchReader(bufio.NewReader(response.Body)) {
					used = replica
				}
				require.NoError(t, response.Body.Close())
			}
			return used != nil
		})
		used.process.Pause()
		delete(metricsAddresses, used)
	}
}

func TestFollowerReadsAcrossMemberChangesAndTransfers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, followerReadsSetting)
	added := cluster.defineReplica()
	load := startRegisterLoad(cluster)
	leader, followers := cluster.findRoles()
	load.waitForFollowerReads(followers[0])
	cluster.runCommand("member", "add", added.proxy.address).RequireSuccess(t)
	cluster.startReplica(added)
	cluster.waitUntilHealthy()
	load.waitForFollowerReads(added)
	leader.process.Terminate()
	cluster.startReplica(leader)
	cluster.waitUntilHealthy()
	load.waitForFollowerReads(leader)
	cluster.isolateReplica(leader) // It does not learn of its removal.
	harness.Run(t, "store", "member", "remove", leader.name, "--endpoints", strings.Join([]string{followers[0].clientAddress, followers[1].clientAddress, added.clientAddress}, ",")).RequireSuccess(t)
	cluster.replicas = followers
	load.stopAndCheck()
}
