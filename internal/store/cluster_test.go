package store_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/store"
	"github.com/leasefs/leasefs/test/harness"
)

// stressEnvironment makes checkpoints, evictions and snapshots frequent.
var stressEnvironment = []string{"LEASEFS_CHECKPOINT_INTERVAL=100ms", "LEASEFS_RETAINED_LOG=0", "LEASEFS_STORE_CACHE=6KiB"}

// testHost is a loopback address of this process alone, so that no other test takes the port of a
// replica while it is down.
var (
	testHost  = fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()>>16, os.Getpid()>>8&0xff, os.Getpid()&0xff)
	portCount atomic.Int32
)

func allocateAddress() string { return fmt.Sprint(testHost, ":", 5000+portCount.Add(1)) }

// testReplica is one process of `leasefs store serve`, reached by its peers through proxy.
type testReplica struct {
	name, directory, clientAddress, listenPeer string
	runtimeDirectory                           string
	program                                    string // empty for the build under test
	proxy                                      *peerProxy
	process                                    *harness.Process
	connection                                 *grpc.ClientConn
}

type testCluster struct {
	t           *testing.T
	environment []string
	replicas    []*testReplica
}

func newCluster(t *testing.T, replicaCount int, environment ...string) *testCluster {
	cluster := &testCluster{t: t, environment: environment}
	for range replicaCount {
		cluster.defineReplica()
	}
	return cluster
}

func startCluster(t *testing.T, replicaCount int, environment ...string) *testCluster {
	cluster := newCluster(t, replicaCount, environment...)
	cluster.startAll()
	return cluster
}

func (cluster *testCluster) startAll() {
	for _, replica := range cluster.replicas {
		cluster.startReplica(replica)
	}
	cluster.waitUntilHealthy()
}

func (cluster *testCluster) defineReplica() *testReplica {
	t := cluster.t
	replica := &testReplica{
		name: fmt.Sprint("replica", len(cluster.replicas)), directory: filepath.Join(t.TempDir(), "data"),
		clientAddress: allocateAddress(), listenPeer: allocateAddress(), runtimeDirectory: filepath.Join(t.TempDir(), "run"),
	}
	replica.proxy, replica.connection = startPeerProxy(t, replica.listenPeer), dialStore(t, replica.clientAddress)
	cluster.replicas = append(cluster.replicas, replica)
	return replica
}

func dialStore(t *testing.T, address string) *grpc.ClientConn {
	connection, err := store.Dial(address, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

func (cluster *testCluster) formatInitialCluster() string {
	var entries []string
	for _, replica := range cluster.replicas {
		entries = append(entries, replica.name+"="+replica.proxy.address)
	}
	return strings.Join(entries, ",")
}

func (cluster *testCluster) listEndpoints() (endpoints []string) {
	for _, replica := range cluster.replicas {
		endpoints = append(endpoints, replica.clientAddress)
	}
	return endpoints
}

func (cluster *testCluster) startReplica(replica *testReplica, arguments ...string) {
	replica.process = harness.StartProgram(cluster.t, cluster.environment, cmp.Or(replica.program, harness.GetBinary(cluster.t)), append([]string{
		"store", "serve", "--name", replica.name, "--data-dir", replica.directory, "--listen-client", replica.clientAddress,
		"--listen-peer", replica.listenPeer, "--initial-cluster", cluster.formatInitialCluster(), "--runtime-dir", replica.runtimeDirectory,
	}, arguments...)...)
}

// simulateReboot kills the replica and discards its runtime directory.
func (replica *testReplica) simulateReboot(t *testing.T) {
	replica.process.Kill()
	require.NoError(t, os.RemoveAll(replica.runtimeDirectory))
}

func (cluster *testCluster) runCommand(arguments ...string) harness.Result {
	return harness.Run(cluster.t, append(append([]string{"store"}, arguments...), "--endpoints", strings.Join(cluster.listEndpoints(), ","))...)
}

func (replica *testReplica) getStatus() (*pb.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return pb.NewMaintenanceClient(replica.connection).Status(ctx, &pb.StatusRequest{})
}

// waitUntilHealthy waits until the given replicas, or all, have recovered, vote and know a leader.
func (cluster *testCluster) waitUntilHealthy(replicas ...*testReplica) {
	if replicas == nil {
		replicas = cluster.replicas
	}
	for _, replica := range replicas {
		harness.WaitUntil(cluster.t, replica.name+" is healthy", func() bool {
			status, err := replica.getStatus()
			return err == nil && len(status.Errors) == 0 && !status.IsLearner
		})
	}
}

// findRoles waits for a leader and returns it with all other replicas.
func (cluster *testCluster) findRoles() (leader *testReplica, others []*testReplica) {
	var address string
	harness.WaitUntil(cluster.t, "a leader is elected", func() bool {
		address, _ = store.FindLeader(cluster.t.Context(), cluster.listEndpoints(), nil)
		return address != ""
	})
	for _, replica := range cluster.replicas {
		if replica.clientAddress == address {
			leader = replica
		} else {
			others = append(others, replica)
		}
	}
	return leader, others
}

// putKey retries until the put is acknowledged.
func (replica *testReplica) putKey(t *testing.T, key, value string) {
	harness.WaitUntil(t, "a put succeeds", func() bool {
		_, err := pb.NewKVClient(replica.connection).Put(t.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
		return err == nil
	})
}

// requireValue requires that the first successful linearizable read of key returns expected.
func (replica *testReplica) requireValue(t *testing.T, key, expected string) {
	var response *pb.RangeResponse
	harness.WaitUntil(t, "a read succeeds", func() bool {
		response, _ = pb.NewKVClient(replica.connection).Range(t.Context(), &pb.RangeRequest{Key: []byte(key)})
		return response != nil
	})
	require.Len(t, response.Kvs, 1)
	require.Equal(t, expected, string(response.Kvs[0].Value))
}

// peerProxy forwards the peer connections to one replica, and can block them by their origin.
type peerProxy struct {
	address string

	mutex       sync.Mutex
	blockedName string // "*" blocks all origins
	// byteLimit, if not 0, stalls a connection that has carried that many bytes.
	byteLimit  int
	stallCount int
	// stalledLogName, if not "", stalls the connections that carry the appends of that replica.
	stalledLogName string
	// snapshotDelay precedes each piece of a snapshot, and snapshotPieceCount counts those.
	snapshotDelay      time.Duration
	snapshotPieceCount int
	// appendResponses, while it is locked, delays the other direction of the connections that carry appends.
	appendResponses sync.RWMutex
}

// gatedWriter waits for gate before each write, unless that is nil.
type gatedWriter struct {
	io.Writer
	gate atomic.Pointer[sync.RWMutex]
}

func (w *gatedWriter) Write(data []byte) (int, error) {
	if gate := w.gate.Load(); gate != nil {
		gate.RLock()
		defer gate.RUnlock()
	}
	return w.Writer.Write(data)
}

func startPeerProxy(t *testing.T, target string) *peerProxy {
	listener, err := net.Listen("tcp", allocateAddress())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	proxy := &peerProxy{address: listener.Addr().String()}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go proxy.forwardConnection(source, target)
		}
	}()
	return proxy
}

func (proxy *peerProxy) forwardConnection(source net.Conn, target string) {
	defer source.Close()
	destination, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer destination.Close()
	responses := &gatedWriter{Writer: source}
	go func() {
		_, _ = io.Copy(responses, destination)
		_ = source.Close()
	}()
	buffer, hello, total := make([]byte, 32<<10), "", 0
	for {
		length, err := source.Read(buffer)
		if total += length; hello == "" {
			if hello = string(buffer[:min(length, 300)]); strings.Contains(hello, `"Purpose":"log"`) {
				responses.gate.Store(&proxy.appendResponses)
			}
		}
		proxy.mutex.Lock()
		isBlocked := proxy.blockedName == "*" || strings.Contains(hello, fmt.Sprintf(`"Name":%q`, proxy.blockedName))
		isStalled := proxy.byteLimit != 0 && total > proxy.byteLimit ||
			strings.Contains(hello, `"Purpose":"log"`) && strings.Contains(hello, fmt.Sprintf(`"Name":%q`, proxy.stalledLogName))
		if isStalled {
			proxy.stallCount++
		}
		var delay time.Duration
		if strings.Contains(hello, `"Purpose":"snapshot"`) {
			delay = proxy.snapshotDelay
			proxy.snapshotPieceCount++
		}
		proxy.mutex.Unlock()
		if time.Sleep(delay); isStalled {
			_, _ = io.Copy(io.Discard, source)
		}
		if err != nil || isBlocked || isStalled {
			return
		}
		if _, err := destination.Write(buffer[:length]); err != nil {
			return
		}
	}
}

func (proxy *peerProxy) configure(change func()) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	change()
}

// isolateReplica cuts all peer traffic from and to isolated, or heals the network if it is nil.
func (cluster *testCluster) isolateReplica(isolated *testReplica) {
	for _, replica := range cluster.replicas {
		replica.proxy.configure(func() {
			switch isolated {
			case nil:
				replica.proxy.blockedName = ""
			case replica:
				replica.proxy.blockedName = "*"
			default:
				replica.proxy.blockedName = isolated.name
			}
		})
	}
}
