package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startDetachedNode returns a lazily unmounted node, and a process that has the file "lock" open through it.
func startDetachedNode(t *testing.T) (cluster *harness.Cluster, mount string, previous *harness.Process, user *testfs.Process) {
	cluster, mount = harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	previous, user = startOverlappingNode(t, cluster, mount), testfs.OpenInProcess(t, mount+"/lock", unix.O_CREAT|unix.O_RDONLY)
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	return cluster, mount, previous, user
}

func requireRefusedMount(t *testing.T, cluster *harness.Cluster, mount string) {
	t.Helper()
	node := harness.StartProcess(t, nil, "mount", mount, "--dir", cluster.Directory)
	node.WaitForExit()
	require.Contains(t, node.ReadLog(), "advisory locks through the node that was lazily unmounted")
	require.Empty(t, testfs.ListNames(t, mount))
}

// A paused node kills nobody, so its holder would keep the mappings that it had on the new mount.
func TestHolderOfALockOfAPausedOverlappingNodeCannotStoreToAMapping(t *testing.T) {
	t.Parallel()
	cluster, mount, previous, holder := startDetachedNode(t)
	holder.Require(flockCall)
	previous.Pause()
	requireRefusedMount(t, cluster, mount)
	previous.Kill()
	holder.RequireKilled()
	startOverlappingNode(t, cluster, mount)
}

func TestNewMountWaitsForTheLocksOfALazilyUnmountedNode(t *testing.T) {
	t.Parallel()
	cluster, mount, _, holder := startDetachedNode(t)
	holder.Require(flockCall)
	requireRefusedMount(t, cluster, mount)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH})
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_UN})
	startOverlappingNode(t, cluster, mount)
	holder.Require(testfs.Call{Operation: testfs.Mkdir, Path: mount + "/first"})
}

func TestNewMountWaitsForALockRequestOfALazilyUnmountedNode(t *testing.T) {
	t.Parallel()
	cluster, mount, _, waiter := startDetachedNode(t)
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY)
	holder.Require(flockCall)
	waiter.Start(flockCall)
	waiter.RequireBlocked(200 * time.Millisecond)
	requireRefusedMount(t, cluster, mount)
	holder.Kill()
	require.Zero(t, waiter.WaitResult().Errno)
}

func TestSupersededNodeGrantsNoLock(t *testing.T) {
	t.Parallel()
	cluster, mount, previous, user := startDetachedNode(t)
	startOverlappingNode(t, cluster, mount)
	user.RequireErrno(unix.ENOLCK, flockCall)
	user.Require(testfs.Call{Operation: testfs.Read})
	testfs.OpenInProcess(t, mount+"/lock", unix.O_RDONLY).Require(flockCall)
	previous.Pause()
	defer previous.Resume()
	user.Require(testfs.Call{Operation: testfs.Mkdir, Path: mount + "/unlocked"})
}
