package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// Only the latest node at a mount point grants locks. The holder also has the locked file open through both earlier nodes.
func TestExitOfAThirdOverlappingNodeKeepsALockValid(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	firstNode, holder := startOverlappingNode(t, cluster, mount), testfs.StartShell(t, mount)
	require.Empty(t, holder.Execute(`: >"$1/lock"; exec 7<"$1/lock"; flock 7; flock -u 7`))
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	secondNode := startOverlappingNode(t, cluster, mount)
	require.Empty(t, holder.Execute(`exec 8<"$1/lock"`))
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	lockingNode := startOverlappingNode(t, cluster, mount)
	require.Empty(t, holder.Execute(`mkdir "$1/early"; exec 9<"$1/lock"; flock 9`))
	waiter := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY)
	waiter.Start(flockCall)

	for name, unrelatedNode := range map[string]*harness.Process{"first": firstNode, "second": secondNode} {
		unrelatedNode.Kill()
		waiter.RequireBlocked(time.Second)
		// The exit of mkdir would flush the descriptors of the dead mounts.
		require.Empty(t, holder.Execute(`mkdir "$1/`+name+`" 7<&- 8<&-`), "after the exit of the %s node", name)
	}

	lockingNode.Kill()
	holder.RequireKilled()
	require.Zero(t, waiter.WaitResult().Errno)
}

// The kernel delays a file's RELEASE until the reply to these requests, so their check must not wait for that.
func TestFaultAndDirectWriteThroughALostLockFail(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	mapper := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR|unix.O_DIRECT)
	mapper.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH})
	writer.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH})
	mapper.Require(testfs.Call{Operation: testfs.Store, Data: []byte("first")})
	mapper.Require(fsyncCall)
	pauseLockHolder(t, cluster, "data")
	writer.Start(newWriteCall([]byte("stale")))
	mapper.Start(testfs.Call{Operation: testfs.Store, Data: []byte("stale")})
	writer.RequireBlocked(200 * time.Millisecond)
	cluster.GetNode(0).Resume()
	writer.RequireKilled()
	mapper.RequireKilled()
	testfs.WaitForService(t, cluster.GetMount(0))
	for node := range 2 {
		testfs.RequireContent(t, cluster.GetMount(node, "data"), "first")
	}
}
