package store_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/harness"
)

const registerCount = 4

// registerInput reads a register, or replaces it with value if its version is expectedVersion.
type registerInput struct {
	key             string
	isWrite         bool
	expectedVersion int64
	value           string
}

type registerState struct {
	version int64
	value   string
}

// registerOutput is the state before the operation.
type registerOutput struct {
	registerState
	isUnknown bool
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(untypedState, untypedInput, untypedOutput any) (bool, any) {
		state, input, output := untypedState.(registerState), untypedInput.(registerInput), untypedOutput.(registerOutput)
		isValid := output.isUnknown || output.registerState == state
		if input.isWrite && input.expectedVersion == state.version {
			state = registerState{state.version + 1, input.value}
		}
		return isValid, state
	},
}

// registerLoad records the history of clients that use all replicas.
type registerLoad struct {
	cluster     *testCluster
	stopClients func()
	writeCount  atomic.Int64
	mutex       sync.Mutex
	operations  []porcupine.Operation
}

func startRegisterLoad(cluster *testCluster) *registerLoad {
	ctx, cancel := context.WithCancel(cluster.t.Context())
	var clients sync.WaitGroup
	load, start := &registerLoad{cluster: cluster}, time.Now()
	load.stopClients = func() {
		cancel()
		clients.Wait()
	}
	cluster.t.Cleanup(load.stopClients)
	for clientID := range 2 * len(cluster.replicas) {
		replica := cluster.replicas[clientID/2]
		clients.Go(func() { load.runClient(ctx, replica, clientID, start) })
	}
	return load
}

func (load *registerLoad) waitForWrites() {
	target := load.writeCount.Load() + 100
	harness.WaitUntil(load.cluster.t, "100 more writes succeed", func() bool { return load.writeCount.Load() >= target })
}

func (load *registerLoad) stopAndCheck() {
	load.waitForWrites()
	load.stopClients()
	load.checkHistory(load.cluster.t)
	load.cluster.requireEqualStates()
}

// sendFrameTxn waits for a replica that is down, as grpc.WaitForReady does.
func sendFrameTxn(ctx context.Context, client *frame.Client, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	for {
		response, err := client.CallTxn(ctx, request, time.Minute)
		if !errors.Is(err, syscall.ECONNREFUSED) || wait.Sleep(ctx, 20*time.Millisecond) != nil {
			return response, err
		}
	}
}

func (load *registerLoad) runClient(ctx context.Context, replica *testReplica, clientID int, start time.Time) {
	random, versions := rand.New(rand.NewPCG(1, uint64(clientID))), map[string]int64{}
	frames := frame.NewClient(strings.TrimPrefix(replica.connection.Target(), "passthrough:///"), nil)
	defer frames.Close()
	sendTxn := func(ctx context.Context, request *pb.TxnRequest, usesFrames bool) (*pb.TxnResponse, error) {
		if usesFrames {
			return sendFrameTxn(ctx, frames, request)
		}
		return pb.NewKVClient(replica.connection).Txn(ctx, request, grpc.WaitForReady(true))
	}
	for sequence := 0; ctx.Err() == nil; sequence++ {
		input := registerInput{key: strconv.Itoa(random.IntN(registerCount)), isWrite: clientID%2 == 0, value: fmt.Sprint(clientID, "/", sequence)}
		input.expectedVersion = versions[input.key]
		read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(input.key)}}}
		request := &pb.TxnRequest{Success: []*pb.RequestOp{read}, Failure: []*pb.RequestOp{read}}
		if input.isWrite {
			request.Compare = []*pb.Compare{{Key: []byte(input.key), TargetUnion: &pb.Compare_Version{Version: input.expectedVersion}}}
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(input.key), Value: []byte(input.value)}}})
		}
		operation := porcupine.Operation{ClientId: clientID, Input: input, Call: int64(time.Since(start))}
		// Short timeouts keep new reads queued at a paused leader, which it answers when it resumes.
		requestContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		response, err := sendTxn(requestContext, request, sequence%2 == 0)
		cancel()
		operation.Return = int64(time.Since(start))
		output := registerOutput{isUnknown: err != nil}
		if err != nil {
			operation.Return = math.MaxInt64
		} else if found := response.Responses[0].GetResponseRange().Kvs; len(found) > 0 {
			output.registerState = registerState{found[0].Version, string(found[0].Value)}
			versions[input.key] = output.version
		}
		if input.isWrite && response.GetSucceeded() {
			versions[input.key]++
			load.writeCount.Add(1)
		}
		if operation.Output = output; err == nil || input.isWrite {
			load.mutex.Lock()
			load.operations = append(load.operations, operation)
			load.mutex.Unlock()
		}
		time.Sleep(2 * time.Millisecond)
	}
}

// checkHistory first drops the writes with an unknown outcome whose value nobody saw at the version
// that they expected while another value was seen there. Those had no effect, and each would double
// the search space.
func (load *registerLoad) checkHistory(t *testing.T) {
	type keyVersion struct {
		key     string
		version int64
	}
	seenValues := map[keyVersion]string{}
	for _, operation := range load.operations {
		if input, output := operation.Input.(registerInput), operation.Output.(registerOutput); !output.isUnknown {
			seenValues[keyVersion{input.key, output.version}] = output.value
			if input.isWrite && input.expectedVersion == output.version {
				seenValues[keyVersion{input.key, output.version + 1}] = input.value
			}
		}
	}
	histories := map[string][]porcupine.Operation{}
	for _, operation := range load.operations {
		input := operation.Input.(registerInput)
		if value, seen := seenValues[keyVersion{input.key, input.expectedVersion + 1}]; !operation.Output.(registerOutput).isUnknown || !seen || value == input.value {
			histories[input.key] = append(histories[input.key], operation)
		}
	}
	for key, history := range histories {
		require.Equal(t, porcupine.Ok, porcupine.CheckOperationsTimeout(registerModel, history, time.Minute), "history of key %q", key)
	}
	t.Logf("%d operations with %d successful writes are linearizable", len(load.operations), load.writeCount.Load())
}

func copyDirectory(t *testing.T, source, target string) {
	require.NoError(t, os.RemoveAll(target))
	require.NoError(t, os.CopyFS(target, os.DirFS(source)))
}

func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, replicaCount, stressEnvironment...)
			load := startRegisterLoad(cluster)
			faults := []func(victim *testReplica){
				func(victim *testReplica) {
					victim.process.Kill()
					load.waitForWrites()
					cluster.startReplica(victim)
				},
				func(victim *testReplica) {
					victim.process.Pause()
					cluster.isolateReplica(victim) // it resumes without learning of a new leader
					load.waitForWrites()
					victim.process.Resume()
					load.waitForWrites()
					cluster.isolateReplica(nil)
				},
				func(victim *testReplica) {
					cluster.isolateReplica(victim)
					load.waitForWrites()
					cluster.isolateReplica(nil)
				},
				func(victim *testReplica) {
					victim.process.Kill()
					require.NoError(t, os.RemoveAll(victim.directory))
					cluster.startReplica(victim)
				},
				func(victim *testReplica) {
					victim.process.Pause()
					copyDirectory(t, victim.directory, victim.directory+".old")
					victim.process.Resume()
					load.waitForWrites()
					victim.process.Kill()
					copyDirectory(t, victim.directory+".old", victim.directory)
					cluster.startReplica(victim)
				},
				func(*testReplica) {
					for _, replica := range cluster.replicas {
						replica.process.Kill()
					}
					cluster.startAll()
				},
				func(victim *testReplica) { // a power loss, after which one disk is rolled back
					log := filepath.Join(victim.directory, "log")
					victim.process.Pause()
					copyDirectory(t, log, victim.directory+".old")
					victim.process.Resume()
					load.waitForWrites()
					for _, replica := range cluster.replicas {
						replica.simulateReboot(t)
					}
					copyDirectory(t, victim.directory+".old", log)
					cluster.startAll()
				},
			}
			for index := range 2 * len(faults) {
				load.waitForWrites()
				victim, others := cluster.findRoles()
				if index%2 == 1 {
					victim = others[0]
				}
				faults[index/2](victim)
				cluster.waitUntilHealthy()
			}
			load.stopAndCheck()
		})
	}
}

// requireEqualStates waits until the local states of all replicas are equal.
func (cluster *testCluster) requireEqualStates() {
	harness.WaitUntil(cluster.t, "all replicas have equal states", func() bool {
		var previous *pb.RangeResponse
		for _, replica := range cluster.replicas {
			response, err := pb.NewKVClient(replica.connection).Range(cluster.t.Context(), &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Serializable: true})
			if normalizeResponse(response); err != nil || previous != nil && !proto.Equal(previous, response) {
				return false
			}
			previous = response
		}
		return true
	})
}
