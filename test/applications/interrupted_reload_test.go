package applications

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// pauseReloadBesideHolder returns once the new process has reached point.
func pauseReloadBesideHolder(t *testing.T, point hook.Name) (n *reloadedNode, holder *testfs.Process, successor, command *harness.Process) {
	n = startReloadedNode(t)
	holder = testfs.OpenInProcess(t, n.mount+"/lock", unix.O_CREAT|unix.O_RDWR)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	waitForPause := n.pauseSuccessor(point)
	command = harness.StartProcess(t, nil, "reload", n.mount)
	return n, holder, n.FollowSuccessor(waitForPause()), command
}

func TestTerminatedSuccessorLeavesTheOldProcessServing(t *testing.T) {
	t.Parallel()
	n, holder, successor, command := pauseReloadBesideHolder(t, hook.AfterSuccessorJoin)
	require.NoError(t, successor.Signal(unix.SIGTERM))
	time.Sleep(2 * time.Second) // The process logs nothing when it gets the signal.
	require.NoError(t, os.RemoveAll(n.hookDirectory+"/all"))
	command.WaitForExit()
	successor.WaitForExit()
	if strings.Contains(n.ReadLog(), "handed the mount over") { // The signal has arrived late, and has stopped the node.
		holder.RequireKilled()
		return
	}
	holder.Require(testfs.Call{Operation: testfs.Mkdir, Path: n.mount + "/new"})
	testfs.OpenInProcess(t, n.other+"/lock", unix.O_RDONLY).RequireErrno(unix.EWOULDBLOCK, testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH | unix.LOCK_NB})
}

// The old process has committed the handover, and the new one has not accepted the connection.
func TestDeathInTheMiddleOfAHandoverKillsLockHolders(t *testing.T) {
	t.Parallel()
	for name, killsSuccessor := range map[string]bool{"new process": true, "old process": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, holder, successor, _ := pauseReloadBesideHolder(t, hook.AfterHandoverCommit)
			if killsSuccessor {
				successor.Kill()
			} else {
				require.NoError(t, n.Signal(unix.SIGKILL))
			}
			holder.RequireKilled()
			require.NoError(t, os.RemoveAll(n.hookDirectory+"/all"))
			successor.WaitForExit()
			testfs.OpenInProcess(t, n.other+"/lock", unix.O_RDONLY).Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
		})
	}
}
