package store_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/knownbug"
)

// outageDuration is several election timeouts.
const outageDuration = 10 * time.Second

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
	knownbug.ExpectViolationInAttempts(t, "E317", "deadline exceeded", 5, func(t *testing.T) error {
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
	time.Sleep(outageDuration / 2)
	return cluster, followers[1], metricsAddresses[leader]
}

func TestRemovalBesideAHungDiskIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E320", "has succeeded", 3, func(t *testing.T) error {
		cluster, follower, _ := freezeFollower(t)
		if cluster.runCommand("member", "remove", follower.name).ExitCode == 0 {
			return errors.New("the removal of a replica that the quorum needs has succeeded")
		}
		return nil
	})
}

func TestLeaderThatCannotCommitIsUnhealthy(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E319", "reports success", 3, func(t *testing.T) error {
		_, follower, metricsAddress := freezeFollower(t)
		follower.process.Kill()
		time.Sleep(outageDuration)
		if _, err := monitoring.Fetch(t.Context(), metricsAddress, "/health"); err == nil {
			return errors.New("/health reports success, although no commit can succeed")
		}
		return nil
	})
}
