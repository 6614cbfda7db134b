package applications

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// pausedReload is a reload whose new process is blocked at a pause point, beside a job with a lock and an unfinished output.
type pausedReload struct {
	*reloadedNode
	successor, command *harness.Process
	holder, writer     *testfs.Process
	// local and remote are the job's directory on the two nodes.
	local, remote string
}

func startClusterWithDefaultGrace(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Env: []string{"LEASEFS_FENCE_GRACE=2m"}})
}

// startPausedReload calls prepare, unless it is nil, before the reload.
func startPausedReload(t *testing.T, cluster *harness.Cluster, point hook.Name, prepare func(local string)) pausedReload {
	n, name := startReloadedNodeIn(t, cluster, "--fence-grace", "2m"), "/"+path.Base(t.Name())
	r := pausedReload{reloadedNode: n, local: n.mount + name, remote: n.other + name}
	testfs.MakeDirectory(t, r.local+"/work")
	r.holder, r.writer = testfs.OpenInProcess(t, r.local+"/lock", unix.O_CREAT|unix.O_RDWR), testfs.OpenInProcess(t, r.local+"/output", unix.O_CREAT|unix.O_WRONLY)
	r.holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	r.writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("before,")})
	if prepare != nil {
		prepare(r.local)
	}
	waitForPause := n.pauseSuccessor(point)
	r.command = harness.StartProcess(t, nil, "reload", n.mount)
	r.successor = n.FollowSuccessor(waitForPause())
	return r
}

func (r pausedReload) unblockSuccessor() { require.NoError(r.t, os.RemoveAll(r.hookDirectory+"/all")) }

func (r pausedReload) requireJobSurvived() {
	t := r.t
	r.holder.Require(testfs.Call{Operation: testfs.Mkdir, Path: r.local + "/work/new"})
	testfs.OpenInProcess(t, r.remote+"/lock", unix.O_RDONLY).RequireErrno(unix.EWOULDBLOCK, testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH | unix.LOCK_NB})
	r.writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("after")})
	r.writer.Require(testfs.Call{Operation: testfs.Close})
	require.NoError(t, unix.Rename(r.remote+"/output", r.remote+"/published"))
	testfs.RequireContent(t, r.remote+"/published", "before,after")
}

func (r pausedReload) requireJobFailed() {
	r.holder.RequireKilled()
	testfs.OpenInProcess(r.t, r.remote+"/lock", unix.O_RDONLY).Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	require.ErrorIs(r.t, unix.Rename(r.remote+"/output", r.remote+"/published"), unix.EIO)
}

// checkSignalsAtStage requires that the job either continues and has lost nothing, or has failed as in a crash or a stop. Only the end of one
// of neededProcesses may lead to the latter.
func checkSignalsAtStage(t *testing.T, point hook.Name, neededProcesses ...string) {
	cluster := startClusterWithDefaultGrace(t)
	for _, target := range []string{"old", "new"} {
		for _, signal := range []unix.Signal{unix.SIGKILL, unix.SIGTERM, unix.SIGSTOP} {
			t.Run(fmt.Sprint(target, ",", unix.SignalName(signal)), func(t *testing.T) {
				r, isNeeded := startPausedReload(t, cluster, point, nil), slices.Contains(neededProcesses, target)
				process := map[string]*harness.Process{"old": r.Process, "new": r.successor}[target]
				require.NoError(t, process.Signal(signal))
				if signal == unix.SIGKILL && isNeeded {
					r.holder.RequireKilled() // An accept can outrun the old watchdog.
				}
				if r.unblockSuccessor(); signal == unix.SIGSTOP {
					time.Sleep(3 * time.Second) // The leases become overdue.
					require.NoError(t, process.Signal(unix.SIGCONT))
				} else {
					process.WaitForExit()
				}
				r.command.WaitForExit()
				isServing := unix.Mkdir(r.local+"/work/probe", 0o755) == nil
				if signal != unix.SIGTERM { // A process handles that signal at this stage or a later one.
					require.Equal(t, signal == unix.SIGSTOP || !isNeeded, isServing)
				}
				if isServing {
					r.requireJobSurvived()
				} else {
					r.requireJobFailed()
				}
			})
		}
	}
}

func TestSignalsBeforeTheRetirementOfAReload(t *testing.T) {
	t.Parallel()
	checkSignalsAtStage(t, hook.BeforeSuccessorChecks, "old")
}

func TestSignalsBeforeTheJoinOfAReload(t *testing.T) {
	t.Parallel()
	checkSignalsAtStage(t, hook.BeforeSuccessorJoin, "old")
}

func TestSignalsAfterTheJoinOfAReload(t *testing.T) {
	t.Parallel()
	checkSignalsAtStage(t, hook.AfterSuccessorJoin, "old")
}

func TestSignalsAfterTheCommitOfAReload(t *testing.T) {
	t.Parallel()
	checkSignalsAtStage(t, hook.AfterHandoverCommit, "old", "new")
}

func TestSignalsAfterTheAcceptOfAReload(t *testing.T) {
	t.Parallel()
	checkSignalsAtStage(t, hook.AfterHandoverAccept, "new")
}

func TestStoppedSuccessorIsReplacedBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	r := startPausedReload(t, startClusterWithDefaultGrace(t), hook.AfterSuccessorJoin, nil)
	r.successor.Pause()
	r.unblockSuccessor()
	r.command.WaitForExit()
	require.Contains(t, r.command.ReadLog(), "has been stopped for")
	require.NoError(t, unix.Rename(r.remote+"/work", r.remote+"/renamed"))
	require.NoError(t, unix.Rename(r.remote+"/renamed", r.remote+"/work"))
	r.requireJobSurvived()
}

// The rename would otherwise wait for the end of the takeover, which is 2 minutes away.
func TestSuccessorThatIsStoppedAfterTheCommitIsFencedLikeAnyNode(t *testing.T) {
	t.Parallel()
	var shell *testfs.Interpreter
	r := startPausedReload(t, startClusterWithDefaultGrace(t), hook.AfterHandoverCommit, func(local string) {
		shell = testfs.StartShell(t, local)
		require.Empty(t, shell.Execute(`cd "$1/work"`))
	})
	r.successor.Pause()
	r.unblockSuccessor()
	require.Empty(t, testfs.StartShell(t, r.remote).Execute(`mv "$1/work" "$1/renamed"`))
	require.NoError(t, r.successor.Signal(unix.SIGCONT))
	r.holder.RequireKilled()
	harness.WaitUntil(t, "the kernel follows the rename", func() bool { return shell.Execute("readlink /proc/self/cwd") == r.local+"/renamed" })
}

// A fence of the retired incarnation would release its lock before the adoption.
func TestSlowTakeoverOutlastsTheOldProcess(t *testing.T) {
	t.Parallel()
	r := startPausedReload(t, startClusterWithDefaultGrace(t), hook.AfterHandoverAccept, nil)
	r.Kill()
	time.Sleep(6 * time.Second)
	r.unblockSuccessor()
	r.command.WaitForExit()
	r.requireJobSurvived()
	require.NotContains(t, r.cluster.GetNode(0).ReadLog(), "fenced a member")
	require.Equal(t, 2, strings.Count(r.cluster.Run("status", "--json").RequireSuccess(t), `"incarnation"`))
}

// The pages of the buffer are faulted in between the pieces of the write.
func TestReloadDoesNotStallAWriteFromAMapping(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	n := startReloadedNode(t)
	testfs.RunScript(t, n.other, "head -c 4M /dev/zero > input")
	shell := testfs.StartShell(t, n.mount, `
import mmap, os, time
longest, source, output = 0, os.open("input", os.O_RDONLY), os.open("output", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while not os.path.exists("stop"):
    os.ftruncate(output, 0)
    os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
    with mmap.mmap(source, 0, prot=mmap.PROT_READ) as record:
        record.madvise(mmap.MADV_RANDOM)
        start = time.monotonic()
        assert os.write(output, record) == len(record)
        longest = max(longest, time.monotonic() - start)
print("stalled" if longest > 19 else "done")`)
	require.Empty(t, shell.Execute(`cd "$1"; python3 -c "$2" > result 2>&1 &`))
	for range 2 {
		harness.WaitUntil(t, "a write", func() bool {
			status, err := os.Stat(n.mount + "/output")
			return err == nil && status.Size() > 0 && status.Size() < 4<<20
		})
		n.reload()
	}
	require.Equal(t, "done", shell.Execute(`touch stop; wait; cat result`))
}

// Only the pin of the retired incarnation protects the file, and its process has exited.
func TestUnlinkedFileSurvivesAPausedTakeoverWithoutTheOldProcess(t *testing.T) {
	t.Parallel()
	var reader *testfs.Process
	r := startPausedReload(t, startClusterWithDefaultGrace(t), hook.AfterHandoverAccept, func(local string) {
		testfs.WriteFile(t, local+"/unlinked", "content")
		reader = testfs.OpenInProcess(t, local+"/unlinked", unix.O_RDONLY)
		require.NoError(t, os.Remove(local+"/unlinked"))
		time.Sleep(3 * time.Second) // The node pins the file.
	})
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: r.cluster.GetState().Endpoints})
	require.NoError(t, err)
	defer client.Close()
	harness.WaitUntil(t, "the new process has renewed the old lease", func() bool {
		members, err := membership.ListMembers(t.Context(), client)
		return err == nil && slices.ContainsFunc(members, func(member membership.Member) bool { return member.SuccessorIdentity != nil })
	})
	r.Kill()
	r.successor.Pause()
	r.unblockSuccessor()
	testfs.OpenInProcess(t, r.remote+"/lock", unix.O_RDONLY).Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	time.Sleep(5 * time.Second) // The coordinator sweeps the revoked incarnation.
	r.successor.Resume()
	r.command.WaitForExit()
	harness.WaitUntil(t, "the node joins again", func() bool { return unix.Mkdir(r.local+"/probe", 0o755) == nil })
	require.Equal(t, "content", string(reader.Require(testfs.Call{Operation: testfs.Read}).Data))
}
