package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func failDiskWrites(t *testing.T, hookDirectory string, node *harness.Process) (restoreDisk func()) {
	hookPath := filepath.Join(testfs.MakeDirectory(t, fmt.Sprint(hookDirectory, "/", node.PID)), string(hook.DiskWriteError))
	testfs.WriteFile(t, hookPath, "")
	hasReadHook, err := harness.WaitForHooks(hookDirectory, &node.Process, testfs.Timeout)
	require.NoError(t, err)
	require.True(t, hasReadHook)
	return func() { require.NoError(t, os.RemoveAll(hookPath)) }
}

func waitForRetainedWrites(t *testing.T, node *harness.Process) {
	harness.WaitUntil(t, "the node retains writes", func() bool { return strings.Contains(node.ReadLog(), "keeping them and retrying") })
}

func TestLockOfAKilledJobOutlastsItsRetainedWrites(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	path := cluster.GetMount(0, "output")
	testfs.WriteFile(t, path+".lock", "")
	restoreDisk := failDiskWrites(t, hookDirectory, cluster.GetNode(0))
	defer restoreDisk()
	const statement = "import fcntl; lock = open(sys.argv[1] + '.lock', 'r+'); fcntl.lockf(lock, fcntl.LOCK_EX); print(flush=True); fcntl.lockf(lock, fcntl.LOCK_UN)"
	job := startOutputJobs(t, map[string]string{path: statement})[path]
	require.NoError(t, job.input.Close())
	_, err := job.output.ReadByte()
	require.NoError(t, err)
	next := testfs.OpenFile(t, cluster.GetMount(1, "output.lock"), unix.O_RDWR)
	locked := make(chan error, 1)
	go func() { locked <- unix.FcntlFlock(next.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}) }()
	waitForRetainedWrites(t, cluster.GetNode(0))

	start := time.Now()
	require.NoError(t, job.Process.Kill())
	require.ErrorContains(t, job.Wait(), "killed")
	require.Less(t, time.Since(start), 10*time.Second)
	time.Sleep(time.Second)
	require.Empty(t, locked)
	restoreDisk()
	require.NoError(t, <-locked)
	testfs.RequireContent(t, cluster.GetMount(1, "output"), "data")
}

// The kernel discards the result of the close at an exit, so only a wait keeps the next step of a job from running.
func TestExitWaitsForTheDiskUnlessItsJobIsKilled(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	exiting, removed := cluster.GetMount(0, "exiting"), cluster.GetMount(0, "removed")
	killedPaths := []string{cluster.GetMount(0, "killed in close"), cluster.GetMount(0, "killed outside a call")}
	jobs := startOutputJobs(t, map[string]string{
		exiting: "os._exit(0)", removed: "os.close(descriptor)", killedPaths[0]: "os.close(descriptor)", killedPaths[1]: "time.sleep(100)",
	})
	restoreDisk := failDiskWrites(t, hookDirectory, cluster.GetNode(0))
	defer restoreDisk()
	for _, job := range jobs {
		require.NoError(t, job.input.Close())
	}
	waitForRetainedWrites(t, cluster.GetNode(0))

	start := time.Now()
	for _, path := range killedPaths {
		require.NoError(t, jobs[path].Process.Kill())
	}
	for _, path := range killedPaths {
		require.ErrorContains(t, jobs[path].Wait(), "killed")
	}
	require.Less(t, time.Since(start), 10*time.Second)
	require.False(t, jobs[removed].hasExited())
	require.NoError(t, os.Remove(removed))
	require.ErrorContains(t, jobs[removed].Wait(), "exit status 1")
	require.False(t, jobs[exiting].hasExited())

	restoreDisk()
	require.NoError(t, jobs[exiting].Wait())
	testfs.RequireContent(t, cluster.GetMount(1, "exiting"), "data")
	require.NoError(t, os.Rename(cluster.GetMount(1, "killed in close"), cluster.GetMount(1, "renamed")))
	testfs.RequireContent(t, cluster.GetMount(1, "renamed"), "data")
}

func TestStoresAreRetainedOnAFullVolume(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	content := make([]byte, 64*testfs.KiB)
	testfs.WriteFile(t, a+"/mapped", content)
	for index, size := 0, 16*testfs.MiB; size >= 4096; index++ {
		if err := os.WriteFile(fmt.Sprint(a, "/filler", index), make([]byte, size), 0o644); err != nil {
			require.ErrorIs(t, err, unix.ENOSPC)
			size /= 64
		}
	}
	writer := testfs.OpenInProcess(t, a+"/mapped", unix.O_RDWR)
	writer.Require(testfs.Call{Operation: testfs.Store, Data: []byte("buffered")}) // A write would get ENOSPC itself.
	writer.RequireErrno(unix.ENOSPC, closeCall)
	renamed := make(chan error, 1)
	go func() { renamed <- unix.Rename(b+"/mapped", b+"/target") }()
	time.Sleep(2 * time.Second)
	require.Empty(t, renamed, "the rename must wait for the stores")
	require.NoError(t, os.Truncate(a+"/filler0", 0))
	require.NoError(t, <-renamed)
	copy(content, "buffered")
	testfs.RequireContent(t, b+"/target", content)
	require.NotContains(t, listLossCauses(t, cluster), "/target")
}
