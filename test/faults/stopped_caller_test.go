package faults

import (
	"bytes"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// A directory's rename waits for another node's kernel, so its node attaches to the caller. The node is killed before the
// result register has been written. The caller holds no lock, so it must get an error, and neither a signal nor success.
func TestCallerOfAStoppedRenameSurvivesItsNode(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "perl")
	for name, isAfterReply := range map[string]bool{"before_the_reply": false, "after_the_reply": true} {
		t.Run(name, func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 2})
			renamer := c.nodes[0]
			testfs.MakeDirectory(t, renamer.getPath("old"))
			testfs.OpenFile(t, c.nodes[1].getPath("old"), unix.O_RDONLY)
			_, err := c.setHook(c.nodes[1], hook.BeforeBroadcastUpdate, blockCaller)
			require.NoError(t, err)
			_, err = c.setHook(renamer, hook.AfterCallerAttach, stopProcess)
			require.NoError(t, err)
			var watchdog int
			harness.WaitUntil(t, "the watchdog as the only child", func() bool { // Other children make one system call, and exit.
				watchdog, err = strconv.Atoi(strings.TrimSpace(readThreadFiles(renamer.getProcess().PID, "children")))
				return err == nil
			})

			var output bytes.Buffer
			caller := exec.CommandContext(t.Context(), "perl", "-e", `print rename(shift, shift) ? 0 : $! + 0`, renamer.getPath("old"), renamer.getPath("new"))
			caller.Stdout = &output
			require.NoError(t, caller.Start())
			require.NotNil(t, c.waitForPause(hook.AfterCallerAttach, waitTimeout, renamer))
			if isAfterReply {
				require.NoError(t, unix.Kill(watchdog, unix.SIGSTOP))
				waitForThreadStates(t, watchdog, "T")
				require.NoError(t, renamer.resume())
				waitForThreadStates(t, caller.Process.Pid, "t")
			}
			require.NoError(t, renamer.getProcess().Signal(unix.SIGKILL))
			require.NoError(t, unix.Kill(watchdog, unix.SIGCONT))
			require.NoError(t, startCall(caller.Wait).wait())
			require.Equal(t, fmt.Sprint(int(unix.EIO)), output.String(), "errno of the rename")
		})
	}
}

// waitForThreadStates waits until each thread of pid has state, which is a letter of proc_pid_stat(5).
func waitForThreadStates(t *testing.T, pid int, state string) {
	require.NoError(t, waitUntil(fmt.Sprintf("state %s of process %d", state, pid), waitTimeout, func() bool {
		text := readThreadFiles(pid, "status")
		return text != "" && strings.Count(text, "State:\t"+state) == strings.Count(text, "State:\t")
	}))
}

// A rename that waits for the broadcast of the previous one gets the reply EBUSY, which its restart hides. A signal must not expose it.
func TestSignalEndsAStoppedRenameWithEINTR(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "perl")
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	renamer := c.nodes[0]
	testfs.MakeDirectory(t, renamer.getPath("first"))
	testfs.OpenFile(t, c.nodes[1].getPath("first"), unix.O_RDONLY)
	_, err := c.setHook(c.nodes[1], hook.BeforeBroadcastUpdate, blockCaller)
	require.NoError(t, err)
	startStoppedRename := func(oldName, newName string) *harness.Process {
		caller := harness.StartProgram(t, nil, "perl", "-e", `$SIG{USR1} = sub {}; print rename(shift, shift) ? 0 : $! + 0`, renamer.getPath(oldName), renamer.getPath(newName))
		waitForThreadStates(t, caller.PID, "t")
		return caller
	}
	startStoppedRename("first", "second")
	caller := startStoppedRename("second", "third")
	for _, replica := range c.replicas {
		require.NoError(t, replica.pause())
	}
	require.NoError(t, caller.Signal(unix.SIGUSR1))
	caller.WaitForExit()
	require.Equal(t, fmt.Sprint(int(unix.EINTR)), caller.ReadLog(), "errno of the rename")
}
