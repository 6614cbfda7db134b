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

// The job holds no lock, whose adoption would fail too.
func TestWriterThatIsFencedDuringAReloadCannotOverwriteItsRetry(t *testing.T) {
	t.Parallel()
	n := startReloadedNodeIn(t, startClusterWithDefaultGrace(t), "--node-name", "reloaded")
	writer := testfs.OpenInProcess(t, n.mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("old1")})
	waitForPause := n.pauseSuccessor(hook.BeforeSuccessorJoin)
	command := harness.StartProcess(t, nil, "reload", n.mount)
	n.FollowSuccessor(waitForPause())
	n.Pause()
	n.cluster.Run("fence", "reloaded").RequireSuccess(t)
	testfs.WriteFile(t, n.other+"/output", "new1new2")
	n.Resume()
	require.NoError(t, os.RemoveAll(n.hookDirectory+"/all"))
	command.WaitForExit()
	harness.WaitUntil(t, "the mount serves", func() bool { return unix.Mkdir(n.mount+"/probe", 0o755) == nil })
	writer.RequireErrno(unix.EIO, testfs.Call{Operation: testfs.Write, Data: []byte("old2")})
	testfs.RequireContent(t, n.other+"/output", "new1new2")
}

// The new process would need the lock of the unfinished file before it serves any call.
func TestReloadWaitsForAFenceWhileCallsContinue(t *testing.T) {
	t.Parallel()
	n := startReloadedNodeIn(t, startClusterWithDefaultGrace(t), "--fence-grace", "2m")
	testfs.MakeDirectory(t, n.mount+"/private")
	write, other := testfs.Call{Operation: testfs.Write, Data: []byte("part")}, n.cluster.GetNode(0)
	testfs.OpenInProcess(t, n.mount+"/shared", unix.O_CREAT|unix.O_RDWR).Require(write)
	waitForFence := n.pauseSuccessor(hook.BeforeFence)
	testfs.OpenInProcess(t, n.other+"/shared", unix.O_RDWR).Require(write)
	other.Pause()
	time.Sleep(7 * time.Second) // Its lease counts as expired.
	command := harness.StartProcess(t, nil, "reload", n.mount)
	fencer := waitForFence()
	testfs.StartProcess(t).Require(testfs.Call{Operation: testfs.Mkdir, Path: n.mount + "/private/new"})
	require.NoError(t, os.RemoveAll(n.hookDirectory+"/all"))
	command.WaitForExit()
	other.Resume()
	var successorPID int
	_, err := fmt.Sscanf(command.ReadLog(), "serving: process %d", &successorPID)
	require.NoError(t, err, command.ReadLog())
	n.FollowSuccessor(successorPID)
	require.Equal(t, n.PID, fencer)
}
