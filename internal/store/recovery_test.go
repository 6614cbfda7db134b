package store_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/test/harness"
)

func (replica *testReplica) waitForRecoveryReason(t *testing.T, expected string) {
	harness.WaitUntil(t, replica.name+" reports: "+expected, func() bool {
		_, err := replica.getStatus()
		return err != nil && strings.Contains(err.Error(), expected)
	})
}

func (replica *testReplica) requireNoAnswer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	response, err := pb.NewKVClient(replica.connection).Range(ctx, &pb.RangeRequest{Key: []byte("key")})
	require.Error(t, err, "response: %v", response)
}

// The last write is on the leader and on one follower, which then loses it. Together with the other
// follower, it must not form a majority without that write.
func TestReplicaWithLostWritesWaitsForAllVoters(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"empty", "copy", "rename", "rollback", "rollback with --trust-data", "rollback and reboot"} {
		t.Run(loss, func(t *testing.T) {
			cluster := startCluster(t, 3)
			leader, followers := cluster.findRoles()
			victim, lagging := followers[0], followers[1]
			leader.putKey(t, "key", "old")
			cluster.requireEqualStates()
			lagging.process.Kill()
			victim.process.Pause()
			copyDirectory(t, victim.directory, victim.directory+".old")
			victim.process.Resume()
			leader.putKey(t, "key", "new")
			leader.process.Kill()
			victim.process.Kill()
			switch loss {
			case "empty":
				require.NoError(t, os.RemoveAll(victim.directory))
				cluster.startReplica(victim)
			case "copy":
				copyDirectory(t, victim.directory+".old", victim.directory)
				cluster.startReplica(victim)
			case "rename": // the stamp's files are the original ones
				copyDirectory(t, filepath.Join(victim.directory+".old", "log"), filepath.Join(victim.directory, "log"))
				require.NoError(t, os.Rename(victim.directory, victim.directory+".moved"))
				require.NoError(t, os.Rename(victim.directory+".moved", victim.directory))
				cluster.startReplica(victim)
			default: // the stamp stays valid, as after a block-level rollback
				copyDirectory(t, filepath.Join(victim.directory+".old", "log"), filepath.Join(victim.directory, "log"))
				if loss == "rollback and reboot" {
					victim.simulateReboot(t)
				}
				cluster.startReplica(victim, fmt.Sprint("--trust-data=", loss == "rollback with --trust-data"))
			}
			cluster.startReplica(lagging)
			victim.waitForRecoveryReason(t, "waiting for ["+leader.proxy.address+"]")
			lagging.requireNoAnswer(t)
			cluster.startReplica(leader)
			victim.requireValue(t, "key", "new")
			cluster.requireEqualStates()
		})
	}
}

func TestLeaderDetectsUnannouncedRollback(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "LEASEFS_CHECKPOINT_INTERVAL=1h")
	leader, followers := cluster.findRoles()
	victim := followers[0]
	log := filepath.Join(victim.directory, "log")
	victim.process.Pause()
	copyDirectory(t, log, victim.directory+".old")
	victim.process.Resume()
	leader.putKey(t, "key", "new")
	cluster.requireEqualStates()
	victim.simulateReboot(t)
	copyDirectory(t, victim.directory+".old", log)
	cluster.startReplica(victim, "--trust-data")
	cluster.requireEqualStates()
	cluster.waitUntilHealthy()
}

func TestMajorityRestartsWithoutTheThirdReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	leader.putKey(t, "key", "value")
	for _, replica := range cluster.replicas {
		replica.process.Kill()
	}
	cluster.startReplica(followers[0])
	cluster.startReplica(followers[1])
	followers[0].requireValue(t, "key", "value")
}

func TestRebootedMajorityNeedsTheThirdReplicaOrTrustData(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	leader.putKey(t, "key", "value")
	rebootAll := func() {
		for _, replica := range cluster.replicas {
			replica.simulateReboot(t)
		}
	}
	rebootAll()
	for range 2 { // a restart must not turn the unverified log into a verified one
		for _, replica := range followers {
			replica.process.Kill()
			cluster.startReplica(replica)
		}
		for _, replica := range followers {
			replica.waitForRecoveryReason(t, "waiting for ["+leader.proxy.address+"]; if it was not, restart with --trust-data")
		}
	}
	cluster.startReplica(leader)
	cluster.waitUntilHealthy()
	followers[0].requireValue(t, "key", "value")

	rebootAll()
	for _, replica := range followers {
		cluster.startReplica(replica, "--trust-data")
	}
	followers[0].requireValue(t, "key", "value")
}

func TestRuntimeDirectoryMustBePrivate(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o777))
	harness.Run(t, "store", "serve", "--name", "a", "--data-dir", t.TempDir(), "--listen-client", allocateAddress(),
		"--initial-cluster", "a="+allocateAddress(), "--runtime-dir", directory).RequireFailure(t, "must be a directory that only user")
}

func TestLossOfMostDisksNeedsAnOperator(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	survivor, others := cluster.findRoles()
	survivor.putKey(t, "key", "value")
	for _, replica := range cluster.replicas {
		replica.process.Kill()
	}
	for _, replica := range others {
		require.NoError(t, os.RemoveAll(replica.directory))
		cluster.startReplica(replica)
	}
	cluster.startReplica(survivor)
	others[0].waitForRecoveryReason(t, "--accept-data-loss")
	survivor.requireNoAnswer(t)
	others[0].process.Kill()
	cluster.startReplica(others[0], "--accept-data-loss")
	cluster.waitUntilHealthy()
	others[1].requireValue(t, "key", "value")
}

func TestCrashesDuringSnapshotTransfer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, stressEnvironment...)
	leader, followers := cluster.findRoles()
	receiver := followers[0]
	receiver.process.Kill()
	for index := range 20 {
		value := make([]byte, 100<<10)
		rand.Read(value)
		leader.putKey(t, fmt.Sprint("large", index), string(value))
	}
	require.NoError(t, os.RemoveAll(receiver.directory))
	proxy := receiver.proxy
	proxy.configure(func() { proxy.byteLimit = 1 << 20 })
	cluster.startReplica(receiver)
	for index, victim := range []*testReplica{receiver, leader} {
		harness.WaitUntil(t, "a snapshot transfer stalls", func() (stalled bool) {
			proxy.configure(func() { stalled = proxy.stallCount > index })
			return stalled
		})
		proxy.configure(func() { proxy.byteLimit *= 1 - index })
		victim.process.Kill()
		cluster.startReplica(victim)
	}
	cluster.waitUntilHealthy()
	cluster.requireEqualStates()
	require.Contains(t, receiver.process.ReadLog(), "snapshot installed")
}

func TestReplaceMembersOnline(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	leader.putKey(t, "key", "value")
	followers[0].process.Kill()
	time.Sleep(1100 * time.Millisecond) // a replica counts as responsive for 1 s
	cluster.runCommand("member", "remove", followers[1].name).RequireFailure(t, "not enough started members")
	cluster.runCommand("member", "remove", "unknown").RequireFailure(t, `0 members have the name or ID "unknown"`)
	cluster.runCommand("member", "add", leader.proxy.address).RequireFailure(t, "already exists")

	var added []*testReplica
	for _, replaced := range []*testReplica{followers[0], leader} {
		replacement := cluster.defineReplica()
		cluster.startReplica(replacement)
		replacement.waitForRecoveryReason(t, "is not a member")
		cluster.runMemberChange("add", replacement.proxy.address).RequireSuccess(t)
		cluster.waitUntilHealthy(replacement)
		cluster.runMemberChange("remove", replaced.name).RequireSuccess(t)
		added = append(added, replacement)
	}
	leader.process.WaitForExit()
	require.Contains(t, leader.process.ReadLog(), "was removed from the cluster")
	followers[1].process.Kill()
	added[0].requireValue(t, "key", "value")
	list := cluster.runCommand("member", "list").RequireSuccess(t)
	require.Equal(t, 3, strings.Count(list, "true"), list)
	require.Contains(t, list, added[1].clientAddress)
}

func TestBackupRestoresKeysAndRevokesLeases(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 3)
	leader, _ := source.findRoles()
	leader.putKey(t, "key", "saved")
	lease, err := pb.NewLeaseClient(leader.connection).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 3600})
	require.NoError(t, err)
	_, err = pb.NewKVClient(leader.connection).Put(t.Context(), &pb.PutRequest{Key: []byte("leased"), Lease: lease.ID})
	require.NoError(t, err)
	backup := filepath.Join(t.TempDir(), "backup")
	source.runCommand("backup", backup).RequireSuccess(t)
	leader.putKey(t, "key", "later")

	target := newCluster(t, 3)
	restoreBackup := func(path string, replica *testReplica) harness.Result {
		return harness.Run(t, "store", "restore", path, "--data-dir", replica.directory, "--initial-cluster", target.formatInitialCluster())
	}
	content, err := os.ReadFile(backup)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(backup+".corrupt", content, 0o600))
	restoreBackup(backup+".corrupt", target.replicas[0]).RequireFailure(t, "digest does not match")
	restoreBackup(backup, target.replicas[0]).RequireSuccess(t)
	restoreBackup(backup, target.replicas[0]).RequireFailure(t, "is not empty")
	restoreBackup(backup, target.replicas[1]).RequireSuccess(t)
	target.startAll()

	target.replicas[2].requireValue(t, "key", "saved")
	response, err := pb.NewKVClient(target.replicas[2].connection).Range(t.Context(), &pb.RangeRequest{Key: []byte("leased")})
	require.NoError(t, err)
	require.Empty(t, response.Kvs)
	require.NotEqual(t, lease.Header.ClusterId, response.Header.ClusterId)
	target.requireEqualStates()
}
