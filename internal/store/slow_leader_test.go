package store_test

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/test/harness"
)

const handoverText = "hands over to a faster replica"

// throttleReplicas lets replicas run for 40 ms in each 140 ms, which is too short a pause for an election.
func throttleReplicas(t *testing.T, replicas ...*testReplica) (stop func()) {
	var isStopped atomic.Bool
	var loop sync.WaitGroup
	signalAndSleep := func(signal syscall.Signal, duration time.Duration) {
		for _, replica := range replicas {
			_ = replica.process.Signal(signal) // A replica that has exited fails the load.
		}
		time.Sleep(duration)
	}
	loop.Go(func() {
		for !isStopped.Load() {
			signalAndSleep(syscall.SIGSTOP, 100*time.Millisecond)
			signalAndSleep(syscall.SIGCONT, 40*time.Millisecond)
		}
	})
	stop = func() {
		isStopped.Store(true)
		loop.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestSlowLeaderHandsOverToTheFastFollower(t *testing.T) {
	cluster := startCluster(t, 3)
	load := startRegisterLoad(cluster)
	load.waitForWrites()
	leader, followers := cluster.findRoles()
	start, stop := time.Now(), throttleReplicas(t, leader, followers[0])
	harness.WaitUntil(t, "the fast follower leads", func() bool {
		status, err := followers[1].getStatus()
		return err == nil && status.Leader == status.Header.MemberId
	})
	t.Logf("the handover took %s", time.Since(start))
	require.Less(t, time.Since(start), 5*time.Second)
	require.Contains(t, leader.process.ReadLog(), handoverText)
	stop()

	// The former leader can serve again.
	followers[1].process.Terminate()
	cluster.startReplica(followers[1])
	load.waitForWrites()
	load.stopAndCheck()
}

func TestLeaderWithShortDiskStallsHandsOver(t *testing.T) {
	cluster := newCluster(t, 3)
	for _, replica := range cluster.replicas {
		mount, _ := mountLoopDisk(t)
		replica.directory = filepath.Join(mount, "data")
	}
	cluster.startAll()
	load := startRegisterLoad(cluster)
	load.waitForWrites()
	leader, _ := cluster.findRoles()
	previousCount := strings.Count(leader.process.ReadLog(), handoverText)
	for start := time.Now(); strings.Count(leader.process.ReadLog(), handoverText) == previousCount; {
		require.Less(t, time.Since(start), time.Minute, "the leader has not handed over")
		for range 10 {
			controlFileSystem(t, leader.directory, freezeRequest, 0)
			time.Sleep(25 * time.Millisecond)
			controlFileSystem(t, leader.directory, thawRequest, 0)
		}
	}
	load.waitForWrites()
	load.stopAndCheck()
}

func TestLeaderKeepsItsRoleOnASlowMachineWithAllReplicas(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	time.Sleep(3 * time.Second) // The followers become fit to lead.
	stop := throttleReplicas(t, cluster.replicas...)
	time.Sleep(5 * time.Second)
	stop()
	time.Sleep(3 * time.Second)
	for _, replica := range cluster.replicas {
		require.NotContains(t, replica.process.ReadLog(), handoverText)
	}
}

func TestHealthFailsWhileAReplicaLags(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3)
	metricsAddresses := map[*testReplica]string{}
	for _, replica := range cluster.replicas {
		metricsAddresses[replica] = allocateAddress()
		cluster.startReplica(replica, "--metrics-listen", metricsAddresses[replica])
	}
	cluster.waitUntilHealthy()
	leader, followers := cluster.findRoles()
	lagging := followers[0]
	checkHealth := func(replica *testReplica) error {
		_, err := monitoring.Fetch(t.Context(), metricsAddresses[replica], "/health")
		return err
	}
	harness.WaitUntil(t, "the follower is healthy", func() bool { return checkHealth(lagging) == nil })

	// The heartbeats stay below the limit, and the first value exceeds it.
	lagging.proxy.configure(func() { lagging.proxy.byteLimit = 256 << 10 })
	value, start := make([]byte, 512<<10), time.Now()
	rand.Read(value)
	leader.putKey(t, "key", string(value))
	harness.WaitUntil(t, "the follower reports its lag", func() bool { return strings.Contains(fmt.Sprint(checkHealth(lagging)), "not caught up") })
	require.Greater(t, time.Since(start), catchup.MaxLag)
	require.NoError(t, checkHealth(leader))
	require.NoError(t, checkHealth(followers[1]))

	lagging.process.Kill()
	lagging.proxy.configure(func() { lagging.proxy.byteLimit = 0 })
	cluster.startReplica(lagging, "--metrics-listen", metricsAddresses[lagging])
	harness.WaitUntil(t, "the follower is healthy again", func() bool { return checkHealth(lagging) == nil })
	cluster.requireEqualStates()
}
