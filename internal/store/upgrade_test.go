package store_test

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/leasefs/leasefs/test/harness"
)

var previousRelease = flag.String("previous-release", "", "absolute path of the leasefs program of the previous release")

func TestRollingUpgradeAndOldBackup(t *testing.T) {
	if *previousRelease == "" {
		t.Skip("needs -previous-release")
	}
	t.Parallel()
	cluster := newCluster(t, 3, stressEnvironment...)
	for _, replica := range cluster.replicas {
		replica.program = *previousRelease
	}
	cluster.startAll()
	leader, _ := cluster.findRoles()
	leader.putKey(t, "key", "saved")
	backup := filepath.Join(t.TempDir(), "backup")
	harness.RunProgram(t, nil, *previousRelease, "store", "backup", backup, "--endpoints", leader.clientAddress).RequireSuccess(t)

	load := startRegisterLoad(cluster)
	restartReplica := func(replica *testReplica) {
		replica.process.Terminate()
		load.waitForWrites()
		cluster.startReplica(replica)
		cluster.waitUntilHealthy()
		load.waitForWrites()
	}
	for index, replica := range cluster.replicas {
		replica.program = ""
		restartReplica(replica)
		// While the versions are mixed, each of them leads the other.
		for hasLed := map[string]bool{}; index < len(cluster.replicas)-1 && len(hasLed) < 2; restartReplica(leader) {
			leader, _ = cluster.findRoles()
			hasLed[leader.program] = true
		}
	}
	load.stopAndCheck()
	cluster.replicas[0].requireValue(t, "key", "saved")

	restored := newCluster(t, 1)
	harness.Run(t, "store", "restore", backup, "--data-dir", restored.replicas[0].directory, "--initial-cluster", restored.formatInitialCluster()).RequireSuccess(t)
	restored.startAll()
	restored.replicas[0].requireValue(t, "key", "saved")
}
