package store_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
)

const (
	// outageDuration is several election timeouts.
	outageDuration = 6 * time.Second
	// recoveryTimeout is far above the time in which a client gets an answer again.
	recoveryTimeout = 30 * time.Second
)

// putPeriodically stands for the commits of idle nodes, until the test ends.
func (replica *testReplica) putPeriodically(t *testing.T) {
	go func() {
		for t.Context().Err() == nil {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			_, _ = pb.NewKVClient(replica.connection).Put(ctx, &pb.PutRequest{Key: []byte("periodic")})
			<-ctx.Done()
			cancel()
		}
	}()
}

func TestLeaderWithAnUnreachablePeerPortIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	client := connectClient(t, cluster.listEndpoints())
	leader, _ := cluster.findRoles()
	leader.putPeriodically(t)
	leader.proxy.configure(func() { leader.proxy.byteLimit = 1 })
	time.Sleep(3 * time.Second) // The leader's lease expires.
	_, err := readKeyWithin(t, client, recoveryTimeout)
	require.NoError(t, err)
}

// freezeFollower starts three replicas, and returns once the disk of one follower has hung for several seconds.
func freezeFollower(t *testing.T) (cluster *testCluster, healthyFollower *testReplica, metricsAddresses map[*testReplica]string) {
	cluster, metricsAddresses = newCluster(t, 3), map[*testReplica]string{}
	for _, replica := range cluster.replicas {
		mount, _ := mountLoopDisk(t)
		replica.directory, metricsAddresses[replica] = filepath.Join(mount, "data"), allocateAddress()
		cluster.startReplica(replica, "--metrics-listen", metricsAddresses[replica])
	}
	cluster.waitUntilHealthy()
	leader, followers := cluster.findRoles()
	leader.putPeriodically(t)
	controlFileSystem(t, followers[0].directory, freezeRequest, 0)
	t.Cleanup(func() { controlFileSystem(t, followers[0].directory, thawRequest, 0) })
	time.Sleep(outageDuration)
	return cluster, followers[1], metricsAddresses
}

func TestRemovalBesideAHungDiskIsRefused(t *testing.T) {
	t.Parallel()
	cluster, follower, _ := freezeFollower(t)
	require.NotZero(t, cluster.runCommand("member", "remove", follower.name).ExitCode)
	follower.putKey(t, "key", "value")
}

func TestLeaderThatCannotCommitIsUnhealthy(t *testing.T) {
	t.Parallel()
	cluster, follower, metricsAddresses := freezeFollower(t)
	client := connectClient(t, cluster.listEndpoints())
	follower.process.Kill()
	for replica, address := range metricsAddresses {
		harness.WaitUntil(t, replica.name+" reports the outage", func() bool {
			_, err := monitoring.Fetch(t.Context(), address, "/health")
			metrics, _ := monitoring.Fetch(t.Context(), address, "/metrics")
			return err != nil && !bytes.Contains(metrics, []byte("\nleasefs_store_is_leader 1"))
		})
	}
	harness.WaitUntil(t, "reads block", func() bool {
		_, err := readKeyWithin(t, client, time.Second)
		return err != nil
	})
	cluster.startReplica(follower)
	_, err := readKeyWithin(t, client, recoveryTimeout)
	require.NoError(t, err)
}

// startStatefulFirewall forwards connections to target. After block, only the established gRPC connections carry data.
func startStatefulFirewall(t *testing.T, target string) (address string, block func()) {
	listener, err := net.Listen("tcp", allocateAddress())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	var isBlocking atomic.Bool
	forward := func(client net.Conn, isEstablished bool) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		for buffer, isFrames := make([]byte, 32<<10), false; err == nil; {
			var length int
			length, err = client.Read(buffer)
			if isFrames = isFrames || bytes.HasPrefix(buffer[:length], []byte(frame.Preface)); !isBlocking.Load() || isEstablished && !isFrames {
				_, _ = server.Write(buffer[:length])
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client, !isBlocking.Load())
		}
	}()
	return listener.Addr().String(), func() { isBlocking.Store(true) }
}

func TestClientLeavesALeaderThatAcceptsNoNewConnection(t *testing.T) {
	t.Parallel()
	leader, followers := startCluster(t, 3).findRoles()
	address, block := startStatefulFirewall(t, leader.clientAddress)
	client := connectClient(t, []string{address, followers[0].clientAddress, followers[1].clientAddress})
	time.Sleep(time.Second) // The client opens its frame connection.
	block()
	_, err := readKeyWithin(t, client, recoveryTimeout)
	require.NoError(t, err)
}
