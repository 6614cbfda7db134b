package store_test

import "testing"

func TestHistoryIsLinearizableAcrossMemberChanges(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	added := cluster.defineReplica()
	load := startRegisterLoad(cluster)
	load.waitForWrites()
	cluster.runCommand("member", "add", added.proxy.address).RequireSuccess(t)
	cluster.startReplica(added)
	cluster.waitUntilHealthy()
	load.waitForWrites()
	removed, others := cluster.findRoles()
	removed.process.Terminate()
	cluster.startReplica(removed)
	cluster.waitUntilHealthy()
	load.waitForWrites()
	cluster.isolateReplica(removed) // It does not learn of its removal.
	cluster.selectReplicas(others...).runCommand("member", "remove", removed.name).RequireSuccess(t)
	cluster.replicas = others
	load.stopAndCheck()
}
