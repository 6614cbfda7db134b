package store_test

import (
	"bytes"
	"context"
	"errors"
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
	"github.com/leasefs/leasefs/test/knownbug"
)

const (
	// outageDuration is several election timeouts.
	outageDuration = 6 * time.Second
	// maxAttemptCount allows for elections among starved replicas, which end these outages.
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

func TestLeaderWithAnUnreachablePeerPortIsReplaced(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E317", "deadline exceeded", maxAttemptCount, func(t *testing.T) error {
		cluster := startCluster(t, 3)
		client := connectClient(t, cluster.listEndpoints())
		leader, _ := cluster.findRoles()
		leader.putPeriodically(t)
		leader.proxy.configure(func() { leader.proxy.byteLimit = 1 })
		time.Sleep(3 * time.Second) // The leader's lease expires.
		_, err := readKeyWithin(t, client, outageDuration)
		return err
	})
}

// freezeFollower starts three replicas, and returns once the disk of one follower has hung for several seconds.
func freezeFollower(t *testing.T) (cluster *testCluster, healthyFollower *testReplica, leaderMetricsAddress string) {
	cluster, metricsAddresses := newCluster(t, 3), map[*testReplica]string{}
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
	return cluster, followers[1], metricsAddresses[leader]
}

func TestRemovalBesideAHungDiskIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E320", "has succeeded", maxAttemptCount, func(t *testing.T) error {
		cluster, follower, _ := freezeFollower(t)
		if cluster.runCommand("member", "remove", follower.name).ExitCode == 0 {
			return errors.New("the removal of a replica that the quorum needs has succeeded")
		}
		return nil
	})
}

func TestLeaderThatCannotCommitIsUnhealthy(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E319", "reports success", maxAttemptCount, func(t *testing.T) error {
		_, follower, metricsAddress := freezeFollower(t)
		follower.process.Kill()
		time.Sleep(2 * outageDuration)
		if _, err := monitoring.Fetch(t.Context(), metricsAddress, "/health"); err == nil {
			return errors.New("/health reports success, although no commit can succeed")
		}
		return nil
	})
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
	knownbug.ExpectViolationInAttempts(t, "E318", "deadline exceeded", maxAttemptCount, func(t *testing.T) error {
		leader, followers := startCluster(t, 3).findRoles()
		address, block := startStatefulFirewall(t, leader.clientAddress)
		client := connectClient(t, []string{address, followers[0].clientAddress, followers[1].clientAddress})
		time.Sleep(time.Second) // The client opens its frame connection.
		block()
		_, err := readKeyWithin(t, client, outageDuration)
		return err
	})
}
