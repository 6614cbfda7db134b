package store_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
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
	// restartTimeout is far above the time in which a restarted replica stores entries again.
	restartTimeout = 30 * time.Second
	// maxAttemptCount allows for elections among starved replicas, which end these outages too.
	maxAttemptCount = 12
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

// repeatUntilConclusive runs attempt in a subtest until that reports true.
func repeatUntilConclusive(t *testing.T, attempt func(*testing.T) bool) {
	harness.SkipInShortMode(t)
	for count, isConclusive := 0, false; !isConclusive && !t.Failed(); count++ {
		require.Less(t, count, maxAttemptCount, "an unrelated election has ended each attempt")
		t.Run("attempt", func(t *testing.T) { isConclusive = attempt(t) })
	}
}

// requireLeaderIsReplaced requires that the leader gives up its role for reason after startFault.
func requireLeaderIsReplaced(t *testing.T, reason string, startFault func(leader *testReplica, followers []*testReplica)) {
	repeatUntilConclusive(t, func(t *testing.T) bool {
		cluster := startCluster(t, 3)
		client := connectClient(t, cluster.listEndpoints())
		leader, followers := cluster.findRoles()
		leader.putPeriodically(t)
		startFault(leader, followers)
		time.Sleep(3 * time.Second) // The leader's lease expires.
		_, err := readKeyWithin(t, client, outageDuration)
		require.NoError(t, err)
		return strings.Contains(leader.process.ReadLog(), reason)
	})
}

func TestLeaderWithAnUnreachablePeerPortIsReplaced(t *testing.T) {
	t.Parallel()
	requireLeaderIsReplaced(t, "no majority answers its heartbeats", func(leader *testReplica, _ []*testReplica) {
		leader.proxy.configure(func() { leader.proxy.byteLimit = 1 })
	})
}

// Its heartbeats are small, and arrive.
func TestLeaderWhoseEntriesDoNotArriveIsReplaced(t *testing.T) {
	t.Parallel()
	requireLeaderIsReplaced(t, "its entries do not reach", func(leader *testReplica, followers []*testReplica) {
		for _, follower := range followers {
			follower.proxy.configure(func() { follower.proxy.stalledLogName = leader.name })
		}
		time.Sleep(2 * time.Second) // The lease outlasts the last commit.
	})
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
	require.Eventually(t, func() bool {
		for _, address := range metricsAddresses {
			_, err := monitoring.Fetch(t.Context(), address, "/health")
			if metrics, _ := monitoring.Fetch(t.Context(), address, "/metrics"); err == nil || bytes.Contains(metrics, []byte("\nleasefs_store_is_leader 1")) {
				return false
			}
		}
		return true
	}, 2*outageDuration, 100*time.Millisecond, "a replica reports success, although no commit can succeed")
	harness.WaitUntil(t, "reads block", func() bool {
		_, err := readKeyWithin(t, client, time.Second)
		return err != nil
	})
	cluster.startReplica(follower)
	_, err := readKeyWithin(t, client, restartTimeout)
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
	repeatUntilConclusive(t, func(t *testing.T) bool {
		leader, followers := startCluster(t, 3).findRoles()
		before, beforeErr := leader.getStatus()
		address, block := startStatefulFirewall(t, leader.clientAddress)
		client := connectClient(t, []string{address, followers[0].clientAddress, followers[1].clientAddress})
		time.Sleep(time.Second) // The client opens its frame connection.
		block()
		_, err := readKeyWithin(t, client, outageDuration)
		require.NoError(t, err)
		after, afterErr := leader.getStatus()
		return beforeErr == nil && afterErr == nil && before.Leader == before.Header.MemberId && after.RaftTerm == before.RaftTerm
	})
}
