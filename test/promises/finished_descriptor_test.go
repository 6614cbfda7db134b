package promises

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// In these tests the store has no entry for a descriptor when its node ends. The rename on another node follows the failed call at once.

// finishedDescriptorJob opens descriptor 3 of the file $1 in a shell, and later makes a call that fails.
type finishedDescriptorJob struct {
	name, opening, failingCall string
	// failsReads means that the file is an output.
	failsReads bool
}

var finishedDescriptorJobs = []finishedDescriptorJob{
	{"synced", `exec 3> "$1"; printf header | dd conv=fsync status=none >&3`, `printf rest >&3`, false},
	{"unwritten", `printf old > "$1"; exec 3<> "$1"`, `printf new >&3`, false},
	{"truncated", `printf old > "$1"; exec 3<> "$1"`, `perl -e 'truncate(STDOUT, 1) or die "$!"' >&3`, false},
	{"copied", `exec 3> "$1"; printf header | dd conv=fsync status=none >&3; printf rest > "$1.source"; exec 4< "$1.source"`,
		fmt.Sprintf(`perl -e 'syscall(%d, 4, 0, 3, 0, 4, 0) > 0 or die "$!"'`, unix.SYS_COPY_FILE_RANGE), false},
	{"locked", `exec 3> "$1"; flock 3; flock -u 3`, `printf first >&3`, true},
}

func startJob(t *testing.T, cluster *harness.Cluster, job finishedDescriptorJob) *testfs.Interpreter {
	shell := testfs.StartShell(t, cluster.GetMount(0, job.name))
	require.Empty(t, shell.Execute(job.opening))
	return shell
}

func requireRefusedRename(t *testing.T, cluster *harness.Cluster, nodeIndex int, name string) {
	t.Helper()
	require.ErrorIs(t, unix.Rename(cluster.GetMount(nodeIndex, name), cluster.GetMount(nodeIndex, "published")), unix.EIO, name)
}

func findWatchdog(t *testing.T, node *harness.Process) (pid int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", node.PID))
	require.NoError(t, err)
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread can exit.
		for child := range strings.FieldsSeq(string(content)) {
			commandLine, _ := os.ReadFile("/proc/" + child + "/cmdline") // Other children make one system call, and exit.
			if pid, err := strconv.Atoi(child); err == nil && strings.HasPrefix(string(commandLine), "fuse-watchdog") {
				return pid
			}
		}
	}
	require.FailNow(t, "the node has no watchdog")
	return 0
}

func isRunning(pid int) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // That of a zombie is empty.
	return len(name) > 0
}

func TestFinishedDescriptorOfAKilledNodeMarksItsFile(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl", "flock")
	for name, endNode := range map[string]func(*harness.Cluster){
		"crash":   func(cluster *harness.Cluster) { cluster.GetNode(0).Kill() },
		"stop":    func(cluster *harness.Cluster) { cluster.GetNode(0).Terminate() },
		"restart": func(cluster *harness.Cluster) { cluster.GetNode(0).Kill(); cluster.Up() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			var shells []*testfs.Interpreter
			for _, job := range finishedDescriptorJobs {
				shells = append(shells, startJob(t, cluster, job))
			}
			idle := startJob(t, cluster, finishedDescriptorJob{name: "idle", opening: finishedDescriptorJobs[0].opening})
			watchdog := findWatchdog(t, cluster.GetNode(0))
			endNode(cluster)
			for index, job := range finishedDescriptorJobs {
				require.Contains(t, shells[index].Execute(job.failingCall), "not connected", job.name)
				requireRefusedRename(t, cluster, 1, job.name)
				_, err := os.ReadFile(cluster.GetMount(1, job.name))
				require.Equal(t, job.failsReads, err != nil, job.name)
			}
			require.True(t, isRunning(watchdog), "the watchdog, while a descriptor can still need a mark")
			idle.Kill()
			harness.WaitUntil(t, "the exit of the watchdog", func() bool { return !isRunning(watchdog) })
			require.NoError(t, unix.Rename(cluster.GetMount(1, "idle"), cluster.GetMount(1, "published")))
			testfs.RequireContent(t, cluster.GetMount(1, "published"), "header")
		})
	}
}

// The node takes the parent's close for the last one, and is killed before it can revise that.
func TestForkedChildOfAKilledNodeMarksItsOutput(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	for name, call := range map[string]string{"write": `syswrite(F, "rest")`, "close": `close(F)`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			shell := testfs.StartShell(t, cluster.GetMount(0, "forked"), strconv.Itoa(cluster.GetNode(0).PID))
			require.Contains(t, shell.Execute(`perl -e 'open(F, ">", shift); syswrite(F, "header"); pipe(R, W);
				if (!fork) { close(W); <R>; `+call+` or die $!; exit }
				close(F) or die; kill(9, shift); select(undef, undef, undef, 0.1); close(W); wait' "$1" "$2"`), "not connected")
			requireRefusedRename(t, cluster, 1, "forked")
			requireIncompleteContent(t, cluster.GetMount(1, "forked"), "header", "header")
		})
	}
}

func TestWriteThatAKilledNodeHasReadMarksItsFile(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	node := cluster.GetNode(0)
	testfs.WriteFile(t, cluster.GetMount(1, "file"), "old")
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "file"), unix.O_WRONLY)
	testfs.WriteFile(t, filepath.Join(hookDirectory, "hook"), "block")
	require.NoError(t, os.Rename(filepath.Join(hookDirectory, "hook"), filepath.Join(testfs.MakeDirectory(t, filepath.Join(hookDirectory, strconv.Itoa(node.PID))), string(hook.BeforeCommit))))
	isSet, err := harness.WaitForHooks(hookDirectory, &node.Process, testfs.Timeout)
	require.True(t, isSet, err)
	writer.Start(newWriteCall([]byte("new")))
	writer.RequireBlocked(300 * time.Millisecond)
	node.Kill()
	require.Equal(t, unix.ENOTCONN, writer.WaitResult().Errno)
	requireRefusedRename(t, cluster, 1, "file")
}

func TestWriteAfterACrashWaitsForTheStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	var writers []*testfs.Process
	for _, name := range []string{"waiting", "killed"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), "old")
		writers = append(writers, testfs.OpenInProcess(t, cluster.GetMount(0, name), unix.O_WRONLY))
	}
	unfinished := testfs.OpenInProcess(t, cluster.GetMount(0, "unfinished"), unix.O_CREAT|unix.O_WRONLY)
	cluster.GetReplica(0).Pause()
	cluster.GetNode(0).Kill()
	unfinished.RequireErrno(unix.ENOTCONN, newWriteCall([]byte("new")))
	for _, writer := range writers {
		writer.Start(newWriteCall([]byte("new")))
		writer.RequireBlocked(500 * time.Millisecond)
	}
	writers[1].Kill()
	cluster.GetReplica(0).Resume()
	require.Equal(t, unix.ENOTCONN, writers[0].WaitResult().Errno, "the result while the volume has no member")
	require.Contains(t, cluster.Run("lost-writes").Stdout, "/waiting")
	cluster.Up()
	requireRefusedRename(t, cluster, 0, "waiting")
}

// The stop cannot finish while the store is paused, because the node has a buffer to publish.
func TestWriteDuringAStopFailsOnlyAfterItsMark(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "file"), "old")
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "file"), unix.O_WRONLY)
	unfinished := testfs.OpenInProcess(t, cluster.GetMount(0, "unfinished"), unix.O_CREAT|unix.O_WRONLY)
	unfinished.Require(newWriteCall([]byte("buffered")))
	node := cluster.GetNode(0)
	cluster.GetReplica(0).Pause()
	require.NoError(t, node.Signal(unix.SIGTERM))
	harness.WaitUntil(t, "the refusal of changes", func() bool { return unfinished.Run(newWriteCall([]byte("more"))).Errno == unix.ENOTCONN })
	writer.Start(newWriteCall([]byte("new")))
	writer.RequireBlocked(300 * time.Millisecond)
	cluster.GetReplica(0).Resume()
	require.Equal(t, unix.ENOTCONN, writer.WaitResult().Errno)
	requireRefusedRename(t, cluster, 1, "file")
	node.WaitForExit()
}

func TestNextNodeMarksTheFilesOfANodeKilledWithItsWatchdog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	node, job := cluster.GetNode(0), finishedDescriptorJobs[0]
	shell := startJob(t, cluster, job)
	require.Empty(t, shell.Execute(`printf complete > "$1.closed"; sync "$1.closed"`))
	node.Pause() // It would start another watchdog.
	require.NoError(t, unix.Kill(findWatchdog(t, node), unix.SIGKILL))
	node.Kill()
	require.Contains(t, shell.Execute(job.failingCall), "not connected")
	shell.Kill()
	cluster.Up()
	requireRefusedRename(t, cluster, 0, job.name)
	testfs.RequireContent(t, cluster.GetMount(0, job.name), "header")
	require.NoError(t, unix.Rename(cluster.GetMount(0, job.name+".closed"), cluster.GetMount(0, "published")))
}

func TestForcedUnmountMarksTheFileOfAFinishedDescriptor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	job := finishedDescriptorJobs[0]
	startJob(t, cluster, job)
	require.NoError(t, unix.Unmount(cluster.GetMount(0), unix.MNT_FORCE|unix.MNT_DETACH))
	cluster.GetNode(0).WaitForExit()
	requireRefusedRename(t, cluster, 1, job.name)
}

// No process of the server runs between the kill and the rename.
func TestOtherNodeRefusesAFileOfANodeKilledWithItsWatchdog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	node, job := cluster.GetNode(0), finishedDescriptorJobs[0]
	shell := startJob(t, cluster, job)
	node.Pause()
	require.NoError(t, unix.Kill(findWatchdog(t, node), unix.SIGKILL))
	node.Kill()
	require.Regexp(t, "not connected|connection abort", shell.Execute(job.failingCall)) // The second, if the kernel was still closing the connection.
	var violation error
	if unix.Rename(cluster.GetMount(1, job.name), cluster.GetMount(1, "published")) == nil {
		violation = errors.New("the rename has followed a failed write")
	}
	cluster.Up() // It removes the dead node's state from this machine.
	knownbug.ExpectViolation(t, "L14", "has followed a failed write", violation)
}

func TestFailedSynchronousWriteMarksItsFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	var writers []*testfs.Process
	for index, name := range []string{"killed", "fenced"} {
		writers = append(writers, testfs.OpenInProcess(t, cluster.GetMount(index+1, name), unix.O_CREAT|unix.O_WRONLY|unix.O_SYNC))
		writers[index].Require(newWriteCall([]byte("header")))
	}
	cluster.GetNode(1).Kill()
	writers[0].RequireErrno(unix.ENOTCONN, newWriteCall([]byte("rest")))
	requireRefusedRename(t, cluster, 0, "killed")

	cluster.GetNode(2).Pause()
	writers[1].Start(newWriteCall([]byte("rest")))
	require.NoError(t, os.Chmod(cluster.GetMount(0, "fenced"), 0o600), "a change that waits for the fence")
	cluster.GetNode(2).Resume()
	require.Equal(t, unix.EIO, writers[1].WaitResult().Errno)
	requireRefusedRename(t, cluster, 0, "fenced")
}
