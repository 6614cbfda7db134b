package fencing

import (
	"errors"
	"fmt"
	"os"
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

// Both processes have one name at the fence device.
func TestReloadOfAnNBDNodeFencesNobody(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 2)
	a, b := v.startNode("a"), v.startNode("b")
	writer := testfs.OpenInProcess(t, a.mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	for range 2 {
		writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("before,")})
		a.Process = a.Reload(a.mount)
	}
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("after")})
	writer.Require(testfs.Call{Operation: testfs.Close})
	require.NoError(t, unix.Rename(b.mount+"/output", b.mount+"/published"))
	testfs.RequireContent(t, b.mount+"/published", "before,before,after")
	require.NotContains(t, a.ReadLog()+b.ReadLog(), "fenced")
}

// The new process can connect only after the old one has disconnected.
func TestNBDNodeConnectsAgainAfterAFailedReload(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 2)
	mount, program := harness.CreateDirectory(t), t.TempDir()+"/leasefs"
	require.NoError(t, os.Symlink(harness.GetBinary(t), program))
	node := harness.StartProgram(t, nil, program, append([]string{"mount", mount}, v.listNodeFlags("a")...)...)
	harness.WaitUntil(t, "the mount", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	writer := testfs.OpenInProcess(t, mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("before,")})
	require.NoError(t, os.Remove(program))
	writeScript(t, program, fmt.Sprintf(`exec %q "$@" --node-name b`, harness.GetBinary(t)))
	require.Contains(t, harness.Run(t, "reload", mount).Stderr, `is an export of node "a"`)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("after")})
	writer.Require(testfs.Call{Operation: testfs.Close})
	require.NoError(t, unix.Rename(mount+"/output", mount+"/published"))
	testfs.RequireContent(t, mount+"/published", "before,after")
}

func (v *nbdVolume) breakAgent() (repair func()) {
	require.NoError(v.t, os.Rename(v.agentPath, v.agentPath+".saved"))
	writeScript(v.t, v.agentPath, "exit 1")
	return func() { require.NoError(v.t, os.Rename(v.agentPath+".saved", v.agentPath)) }
}

func TestReloadBesideAFailingAgentLeavesTheMountServing(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	node := v.startNode("a")
	defer v.breakAgent()()
	harness.StartProcess(t, nil, "reload", node.mount)
	harness.WaitUntil(t, "the new process fails", func() bool { return strings.Contains(node.ReadLog(), "has failed") })
	testfs.StartProcess(t).Require(testfs.Call{Operation: testfs.Mkdir, Path: node.mount + "/directory"})
	require.Equal(t, 1, strings.Count(node.ReadLog(), "joined the volume"))
}

// pausedNBDReload is a reload of node "a" whose new process is blocked at a pause point.
type pausedNBDReload struct {
	old, successor, command *harness.Process
	mount                   string
	unblock                 func()
}

// startPausedReload calls prepare before the reload.
func (v *nbdVolume) startPausedReload(point hook.Name, prepare func(mount string)) (r pausedNBDReload) {
	t, hookDirectory := v.t, v.t.TempDir()
	hookPath := testfs.MakeDirectory(t, hookDirectory+"/all") + "/" + string(point)
	testfs.WriteFile(t, hookPath, "block")
	r.mount, r.unblock = harness.CreateDirectory(t), func() { require.NoError(t, os.Remove(hookPath)) }
	r.old = harness.StartProcess(t, []string{"LEASEFS_HOOK_DIR=" + hookDirectory}, append([]string{"mount", r.mount}, v.listNodeFlags("a")...)...)
	waitForLogText(t, r.old, "msg=serving", 1)
	prepare(r.mount)
	r.command = harness.StartProcess(t, nil, "reload", r.mount)
	var successorPID int
	harness.WaitUntil(t, "the new process is paused", func() bool {
		for _, name := range testfs.ListNames(t, hookDirectory) {
			if strings.HasSuffix(name, ".reached") {
				_, _ = fmt.Sscanf(name, "%d.", &successorPID)
			}
		}
		return successorPID != 0
	})
	r.successor = r.old.FollowSuccessor(successorPID)
	return r
}

func TestFenceOfAKilledPredecessorSparesItsSuccessor(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	r := v.startPausedReload(hook.AfterHandoverCommit, func(string) { v.startNode("b") })
	r.old.Pause()
	r.unblock()
	waitForLogText(t, r.old, "msg=serving", 2)
	require.NoError(t, checkOutputAfter(t, r.mount, func() {
		r.old.Kill()
		harness.WaitUntil(t, "the old incarnation is revoked", func() bool { return len(v.readStatus().Members) == 2 })
	}))
}

// The new process waits for the paused old one, whose lease nobody renews.
func TestFenceOfARetiredIncarnationSwitchesNothingOff(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	other := v.startNode("b")
	r := v.startPausedReload(hook.AfterSuccessorJoin, func(string) {})
	r.old.Pause()
	waitForLogText(t, other.Process, "fenced a member", 1)
	require.NotContains(t, v.servers[0].process.ReadLog(), "disabled writes")
}

func TestKilledSuccessorIsRevokedWithoutAFence(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	other := v.startNode("b")
	r := v.startPausedReload(hook.AfterSuccessorJoin, func(string) {})
	r.successor.Kill()
	r.command.WaitForExit()
	require.NoError(t, checkOutputAfter(t, r.mount, func() {}))
	require.Len(t, v.readStatus().Members, 2)
	require.Empty(t, v.readStatus().Retainers)
	require.NotContains(t, r.old.ReadLog()+other.ReadLog(), "fenced a member")
}

// The agent fails only after the checks of the new process, so neither process can join.
func TestReloadThatCannotJoinBlocksNoOtherNodeAndEndsWithItsMount(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	other := v.startNode("b")
	r := v.startPausedReload(hook.BeforeSuccessorJoin, func(mount string) { testfs.MakeDirectory(t, mount+"/directory") })
	defer v.breakAgent()()
	r.unblock()
	require.Empty(t, testfs.StartShell(t, other.mount).Execute(`mv "$1/directory" "$1/renamed"`))
	caller := testfs.StartProcess(t)
	caller.Start(testfs.Call{Operation: testfs.Mkdir, Path: r.mount + "/new"})
	var violation error
	if _, hasReturned := caller.PollResult(3 * time.Second); !hasReturned {
		violation = errors.New("mkdir has not returned after 3 s")
	}
	require.NoError(t, unix.Unmount(r.mount, unix.MNT_FORCE|unix.MNT_DETACH))
	r.old.WaitForExit()
	knownbug.ExpectViolation(t, "E540", "has not returned", violation)
}

// An agent can take seconds for each call.
func TestReloadCallsTheAgentOnlyTwiceWhileCallsWait(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	v.startNode("b")
	r := v.startPausedReload(hook.BeforeSuccessorJoin, func(string) {})
	require.NoError(t, os.Rename(v.agentPath, v.agentPath+".real"))
	writeScript(t, v.agentPath, fmt.Sprintf(`tee -a %q | %q`, v.agentPath+".calls", v.agentPath+".real"))
	r.unblock()
	r.command.WaitForExit()
	require.Contains(t, r.command.ReadLog(), "serving: ")
	calls, err := os.ReadFile(v.agentPath + ".calls")
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(string(calls), "action="), "%s", calls)
}
