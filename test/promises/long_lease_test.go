package promises

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// On etcd, the alive key of a dead node stays until a peer has watched its lease.
func TestLockOfANodeThatDiedWithoutAPeerIsNotReported(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: "etcd"})
	lockCall := testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 0, 0)
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDWR|unix.O_CREAT).Require(lockCall)
	cluster.GetNode(0).Kill()
	waitUntilNoNodeIsAlive(t, cluster)

	mount := harness.CreateDirectory(t)
	node := harness.StartProcess(t, nil, "mount", mount, "--dir", cluster.Directory, "--node-name", "successor")
	harness.WaitUntil(t, "the successor serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	testfs.OpenInProcess(t, mount+"/lock", unix.O_RDWR).Require(lockCall)
}

func TestStallOfEtcdAtItsQuotaKeepsTheLease(t *testing.T) {
	t.Parallel()
	const stallDuration = 7 * time.Second
	cluster := startSmallEtcd(t)
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDWR|unix.O_CREAT)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	fillEtcd(t, cluster)
	cluster.GetReplica(0).Pause()
	time.Sleep(stallDuration)
	cluster.GetReplica(0).Resume()
	time.Sleep(validityTimeout)
	raiseEtcdQuota(t, cluster)
	holder.Require(newWriteCall([]byte("locked")))
	holder.Require(fsyncCall)
	require.Equal(t, 1, strings.Count(cluster.GetNode(0).ReadLog(), "joined the volume"))
}
