package fieldcases

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// hookedCluster is a cluster whose nodes read the hooks of package hook.
type hookedCluster struct {
	*harness.Cluster
	t             *testing.T
	hookDirectory string
}

func startHookedCluster(t *testing.T, nodeCount int) hookedCluster {
	directory := t.TempDir()
	options := harness.Options{Nodes: nodeCount, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + directory}}
	return hookedCluster{Cluster: harness.StartCluster(t, options), t: t, hookDirectory: directory}
}

// setHook returns the path of the hook's file, after the node has read it.
func (c hookedCluster) setHook(node *harness.Process, name hook.Name, content string) string {
	path := filepath.Join(testfs.MakeDirectory(c.t, fmt.Sprint(c.hookDirectory, "/", node.PID)), string(name))
	testfs.WriteFile(c.t, path+".new", content)
	require.NoError(c.t, os.Rename(path+".new", path))
	hasRead, err := harness.WaitForHooks(c.hookDirectory, &node.Process, testfs.Timeout)
	require.NoError(c.t, err)
	require.True(c.t, hasRead, "%s has not read its hooks", node.Name)
	return path
}

func (c hookedCluster) waitForPausePoint(node *harness.Process, point hook.Name) {
	harness.WaitUntil(c.t, node.Name+" at "+string(point), func() bool {
		return unix.Access(fmt.Sprintf("%s/%d.%s.reached", c.hookDirectory, node.PID, point), unix.F_OK) == nil
	})
}

func TestSkewedClocks(t *testing.T) {
	t.Parallel()
	cluster := startHookedCluster(t, 2)
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	cluster.setHook(cluster.GetNode(1), hook.ClockOffset, "-1h")
	for index, script := range []string{`cat input > "$1"`, `cat input >> "$1"`, `cat input > t; mv t "$1"`, `test -e input; touch "$1"`} {
		// Each round moves the writer's clock further ahead of every timestamp that b has seen.
		cluster.setHook(cluster.GetNode(0), hook.ClockOffset, fmt.Sprint(index+1, "h"))
		testfs.WriteFile(t, a+"/input", "data")
		output := fmt.Sprint("output", index)
		testfs.RunScript(t, b, script, output)
		inputTime, outputTime := testfs.GetStat(t, a+"/input").Mtim, testfs.GetStat(t, a+"/"+output).Mtim
		require.Greater(t, inputTime.Nano(), time.Now().Add(time.Duration(index)*time.Hour).UnixNano(), "the clock offset has no effect")
		require.GreaterOrEqual(t, outputTime.Nano(), inputTime.Nano(), script)
		require.Equal(t, inputTime, testfs.GetStat(t, b+"/input").Mtim)
		require.Equal(t, outputTime, testfs.GetStat(t, b+"/"+output).Mtim)
	}
}

// crashWriter kills node 0 while it holds the exclusive lock of the file f and owns disk space.
func crashWriter(t *testing.T, cluster *harness.Cluster) {
	testfs.WriteFile(t, cluster.GetMount(0, "saved"), testfs.GenerateBytes(100, testfs.MiB))
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "f"), unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("buffered")})
	cluster.GetNode(0).Kill()
}

// requireRecovery checks that the lock of crashWriter passes on, and that no two nodes write to the same space.
func requireRecovery(t *testing.T, cluster *harness.Cluster) {
	cluster.Up()
	mounts := cluster.ListMounts()
	testfs.WriteFile(t, mounts[0]+"/f", "successor")
	for _, mount := range mounts {
		testfs.WaitForService(t, mount)
	}
	testfs.RunConcurrently(t, 4*len(mounts), func(index int) error {
		return os.WriteFile(fmt.Sprint(mounts[index%len(mounts)], "/", index), testfs.GenerateBytes(index, testfs.MiB), 0o644)
	})
	for index := range 4 * len(mounts) {
		testfs.RequireContent(t, fmt.Sprint(mounts[(index+1)%len(mounts)], "/", index), testfs.GenerateBytes(index, testfs.MiB))
	}
	testfs.RequireContent(t, mounts[1]+"/saved", testfs.GenerateBytes(100, testfs.MiB))
	testfs.RequireContent(t, mounts[1]+"/f", "successor")
	cluster.Fsck(testfs.ChecksumFlag)
}

func TestRestartBeforeLeaseExpiry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	crashWriter(t, cluster)
	requireRecovery(t, cluster)
}

func TestFencerDiesHalfway(t *testing.T) {
	t.Parallel()
	for _, point := range []hook.Name{hook.BeforeFence, hook.AfterFence, hook.BeforeFenceRecord} {
		t.Run(string(point), func(t *testing.T) {
			t.Parallel()
			cluster := startHookedCluster(t, 2)
			fencer := cluster.GetNode(1)
			cluster.setHook(fencer, point, "stop")
			crashWriter(t, cluster.Cluster)
			cluster.waitForPausePoint(fencer, point)
			fencer.Kill()
			requireRecovery(t, cluster.Cluster)
		})
	}
}

// The only survivor is stopped while the lease expires, and the store then forgets the event.
func TestLeaseExpiryInWatchGap(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "etcd"})
	crashWriter(t, cluster)
	cluster.GetNode(1).Pause()
	time.Sleep(7 * time.Second)
	testfs.CompactStore(t, cluster)
	cluster.GetReplica(0).Kill() // This closes the survivor's watch streams.
	cluster.GetNode(1).Resume()
	requireRecovery(t, cluster)
}

// A call that is pending while its node is fenced fails with EIO, and never with the errno of a failed precondition.
func TestFencedNodeFailsPendingCreates(t *testing.T) {
	t.Parallel()
	cluster := startHookedCluster(t, 2)
	a, b, node := cluster.GetMount(0), cluster.GetMount(1), cluster.GetNode(0)
	testfs.RunScript(t, b, "mkdir taken removed free mkdir")
	holder := testfs.OpenInProcess(t, a+"/locked", unix.O_CREAT|unix.O_WRONLY)
	holder.Require(testfs.Call{Operation: testfs.Write, Data: []byte("buffered")})
	hookPath := cluster.setHook(node, hook.BeforeCommit, "block")
	callers := map[string]*testfs.Process{}
	for _, directory := range []string{"taken", "removed", "free", "mkdir"} {
		call := testfs.Call{Operation: testfs.Open, Path: a + "/" + directory + "/f", Flags: unix.O_CREAT | unix.O_EXCL}
		if directory == "mkdir" {
			call.Operation = testfs.Mkdir
		}
		callers[directory] = testfs.StartProcess(t)
		callers[directory].Start(call)
		callers[directory].RequireBlocked(200 * time.Millisecond)
	}
	cluster.waitForPausePoint(node, hook.BeforeCommit)
	node.Pause()
	testfs.WriteFile(t, b+"/locked", "") // This returns once the node is fenced.
	testfs.RunScript(t, b, "touch taken/f mkdir/f; rmdir removed")
	require.NoError(t, os.Remove(hookPath))
	node.Resume()
	for directory, caller := range callers {
		require.Equal(t, unix.EIO, caller.WaitResult().Errno, "create in %q", directory)
	}
	testfs.WaitForService(t, a)
	testfs.RequireMissing(t, a+"/free/f")
	cluster.Fsck()
}
