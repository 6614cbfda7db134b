package store_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/test/harness"
)

// selectReplicas returns a view of cluster whose --initial-cluster and --endpoints list only replicas.
func (cluster *testCluster) selectReplicas(replicas ...*testReplica) *testCluster {
	return &testCluster{t: cluster.t, environment: cluster.environment, replicas: slices.Clone(replicas)}
}

func (replica *testReplica) waitForLogText(t *testing.T, expected string) {
	harness.WaitUntil(t, replica.name+" logs: "+expected, func() bool { return strings.Contains(replica.process.ReadLog(), expected) })
}

// runMemberChange repeats `store member VERB ARGUMENT` while an election leaves its outcome unknown. A repetition also
// succeeds if it fails because an earlier attempt has taken effect.
func (cluster *testCluster) runMemberChange(verb, argument string) (result harness.Result) {
	appliedText, isRetry := map[string]string{"add": "already exists", "remove": "0 members have"}[verb], false
	harness.WaitUntil(cluster.t, "member "+verb+" has a known outcome", func() bool {
		if result = cluster.runCommand("member", verb, argument); isRetry && strings.Contains(result.Stderr, appliedText) {
			result.ExitCode = 0
		}
		isRetry = true
		return !strings.Contains(result.Stderr, "code = Unavailable")
	})
	return result
}

// removeMember retries, because the removal is refused while the other members have not answered a heartbeat.
func (cluster *testCluster) removeMember(name string) {
	harness.WaitUntil(cluster.t, name+" is removed", func() bool { return cluster.runMemberChange("remove", name).ExitCode == 0 })
}

// addMember starts replica as a new voter.
func (cluster *testCluster) addMember(replica *testReplica) {
	cluster.runMemberChange("add", replica.proxy.address).RequireSuccess(cluster.t)
	cluster.startReplica(replica)
	cluster.waitUntilHealthy(replica)
}

// deleteIdentity leaves the data directory as version 0.4.0 writes it.
func (replica *testReplica) deleteIdentity(t *testing.T) {
	require.NoError(t, os.RemoveAll(filepath.Join(replica.directory, "identity")))
}

func TestRemovedReplicaCannotActAsItsReplacement(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"reboot", "same boot", "directory of 0.4.0"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			original := startCluster(t, 3)
			leader, followers := original.findRoles()
			removed := followers[0]
			if removed.process.Kill(); variant != "same boot" {
				removed.simulateReboot(t)
			}
			if variant == "directory of 0.4.0" {
				removed.deleteIdentity(t)
			}
			current := original.selectReplicas(leader, followers[1])
			current.removeMember(removed.name)
			replacement := current.defineReplica()
			replacement.name = removed.name
			current.addMember(replacement)

			original.startReplica(removed)
			removed.waitForLogText(t, "was removed from the cluster")
			require.NotContains(t, current.runCommand("member", "list").RequireSuccess(t), removed.proxy.address)
			followers[1].process.Kill()
			leader.putKey(t, "key", "value")
			leader.process.Kill()
			current.startReplica(followers[1])
			replacement.requireValue(t, "key", "value")
		})
	}
}

func TestSecondReplicaWithTheSameNameWaits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	other := cluster.selectReplicas(leader, followers[1])
	duplicate := other.defineReplica()
	duplicate.name = followers[0].name
	other.startReplica(duplicate)
	duplicate.waitForRecoveryReason(t, "is not a member")

	duplicate.process.Kill()
	followers[0].process.Kill()
	copyDirectory(t, followers[0].directory, duplicate.directory)
	cluster.startReplica(followers[0])
	cluster.waitUntilHealthy()
	other.startReplica(duplicate)
	duplicate.waitForRecoveryReason(t, "is running at "+followers[0].proxy.address)
}

func TestRemovedReplicaIsAddedAgainWithItsDirectory(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"reboot", "same boot"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3)
			leader, followers := cluster.findRoles()
			if followers[0].process.Kill(); variant == "reboot" {
				followers[0].simulateReboot(t)
			}
			cluster.removeMember(followers[0].name)
			cluster.addMember(followers[0])
			followers[0].process.Kill()
			cluster.startReplica(followers[0])
			cluster.waitUntilHealthy()
			followers[1].process.Kill()
			leader.putKey(t, "key", "value")
		})
	}
}

func TestRebootedReplicasDoNotWaitForRemovedMember(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "LEASEFS_CHECKPOINT_INTERVAL=1h")
	leader, followers := cluster.findRoles()
	followers[0].process.Kill()
	cluster.removeMember(followers[0].name)
	leader.simulateReboot(t)
	followers[1].simulateReboot(t)
	cluster.selectReplicas(leader, followers[1]).startAll()
}

func TestReplicasMoveToNewAddresses(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"copies", "copies of 0.4.0", "same disks"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			original, moved := startCluster(t, 3), newCluster(t, 3)
			original.replicas[0].putKey(t, "key", "value")
			for index, replica := range original.replicas {
				if replica.process.Kill(); variant == "copies of 0.4.0" {
					replica.deleteIdentity(t)
				}
				if variant == "same disks" {
					moved.replicas[index].directory = replica.directory
				} else {
					copyDirectory(t, replica.directory, moved.replicas[index].directory)
				}
			}
			moved.startAll()
			moved.replicas[0].requireValue(t, "key", "value")
		})
	}
}

// outdateFollowerByACopy kills all replicas. The directory of outdated is complete according to its runtime directory,
// but a copy of it has since acknowledged a write.
func (cluster *testCluster) outdateFollowerByACopy() (leader, outdated, lagging *testReplica) {
	t := cluster.t
	leader, followers := cluster.findRoles()
	outdated, lagging = followers[0], followers[1]
	outdated.process.Kill()
	copied := *outdated
	copied.directory, copied.runtimeDirectory = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "run")
	copyDirectory(t, outdated.directory, copied.directory)
	cluster.startReplica(&copied)
	cluster.waitUntilHealthy()
	lagging.process.Kill()
	leader.putKey(t, "key", "value")
	leader.process.Kill()
	copied.process.Kill()
	return leader, outdated, lagging
}

func TestDirectoryIsRejectedAfterItsCopyHasRun(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, outdated, lagging := cluster.outdateFollowerByACopy()
	cluster.startReplica(outdated)
	cluster.startReplica(lagging)
	outdated.waitForRecoveryReason(t, "waiting for ["+leader.proxy.address+"]")
	lagging.requireNoAnswer(t)
	cluster.startReplica(leader)
	outdated.requireValue(t, "key", "value")
	cluster.requireEqualStates()
}

// eraseEpoch flips one bit of the identity file, which leaves valid JSON without the epoch of other.
func (replica *testReplica) eraseEpoch(t *testing.T, other *testReplica) {
	content, err := os.ReadFile(filepath.Join(other.directory, "identity"))
	require.NoError(t, err)
	var identity struct{ MemberID json.Number }
	require.NoError(t, json.Unmarshal(content, &identity))
	path := filepath.Join(replica.directory, "identity")
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	content[bytes.Index(content, []byte(identity.MemberID))+len(identity.MemberID)-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestReplicaWithDamagedIdentityAdmitsNoOutdatedDirectory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, outdated, lagging := cluster.outdateFollowerByACopy()
	lagging.eraseEpoch(t, outdated)
	cluster.startReplica(outdated)
	cluster.startReplica(lagging)
	harness.WaitUntil(t, "the damaged replica waits, or the outdated one answers", func() bool {
		response, err := pb.NewKVClient(outdated.connection).Range(t.Context(), &pb.RangeRequest{Key: []byte("key")})
		require.Error(t, err, "response: %v", response)
		return strings.Contains(lagging.process.ReadLog(), "waiting for ["+leader.proxy.address+"]")
	})
	outdated.process.Kill() // Only one of three directories is now intact.
	cluster.startReplica(leader)
	cluster.startReplica(outdated, "--accept-data-loss")
	outdated.requireValue(t, "key", "value")
	cluster.requireEqualStates()
}

func TestReplicaRecoversFromADamagedIdentity(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		cluster := startCluster(t, replicaCount)
		replica := cluster.replicas[0]
		replica.putKey(t, "key", "value")
		replica.process.Kill()
		require.NoError(t, os.WriteFile(filepath.Join(replica.directory, "identity"), make([]byte, 100), 0o600))
		cluster.startReplica(replica)
		cluster.waitUntilHealthy()
		replica.requireValue(t, "key", "value")
	}
}

func TestEmptiedFirstReplicaOfGrownStoreRejoins(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"reboot", "same boot"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			single := startCluster(t, 1)
			first, grown := single.replicas[0], single.selectReplicas(single.replicas...)
			complete := grown.defineReplica()
			grown.addMember(complete)
			lagging := grown.defineReplica()
			grown.addMember(lagging)
			lagging.process.Kill()
			first.putKey(t, "key", "value")
			status, err := first.getStatus()
			require.NoError(t, err)
			complete.process.Kill()
			if first.process.Kill(); variant == "reboot" {
				first.simulateReboot(t)
			}
			require.NoError(t, os.RemoveAll(first.directory))

			if single.startReplica(first); variant == "reboot" {
				single.waitUntilHealthy() // Nothing distinguishes this from the first start of a new store.
				list, err := pb.NewClusterClient(first.connection).MemberList(t.Context(), &pb.MemberListRequest{})
				require.NoError(t, err)
				require.NotEqual(t, status.Header.ClusterId, list.Header.ClusterId)
			} else {
				first.waitForRecoveryReason(t, "members that --initial-cluster lacks")
			}
			grown.startReplica(lagging)
			first.waitForRecoveryReason(t, "waiting for ["+complete.proxy.address+"]")
			lagging.requireNoAnswer(t)
			grown.startReplica(complete)
			first.requireValue(t, "key", "value")
			grown.requireEqualStates()
		})
	}
}
