package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const nobodyID = 65534

// sudoScript replaces sudo, and records its arguments. It works through the ambient capabilities of its caller, so
// that the test needs neither a setuid file nor a change of /etc/sudoers.
const sudoScript = `#!/bin/sh
echo "$@" >> "$0.log"
while [ "$1" != -- ]; do shift; done
exec setpriv --reuid=0 --regid=0 --clear-groups --inh-caps=-all --ambient-caps=-all "$@"
`

// unprivilegedUser runs programs as nobody, with sudoScript on the PATH.
type unprivilegedUser struct {
	t                 *testing.T
	cluster           *harness.Cluster
	programs, binary  string
	env, setprivFlags []string
}

func newUnprivilegedUser(t *testing.T) *unprivilegedUser {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setpriv")
	u := &unprivilegedUser{t: t, cluster: harness.NewCluster(t), programs: harness.CreateDirectory(t)}
	u.binary, u.env = filepath.Join(u.programs, "leasefs"), []string{"PATH=" + u.programs + ":" + os.Getenv("PATH"), "TMPDIR=" + u.programs}
	u.setprivFlags = []string{"--reuid=65534", "--regid=65534", "--clear-groups", "--inh-caps=+setuid,+setgid", "--ambient-caps=+setuid,+setgid"}
	harness.RunProgram(t, nil, "install", harness.GetBinary(t), u.binary).RequireSuccess(t)
	require.NoError(t, os.WriteFile(filepath.Join(u.programs, "sudo"), []byte(sudoScript), 0o755))
	for _, directory := range []string{u.cluster.Directory, u.programs} {
		require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	return u
}

func (u *unprivilegedUser) runProgram(arguments ...string) harness.Result {
	return harness.RunProgram(u.t, u.env, "setpriv", slices.Concat(u.setprivFlags, arguments)...)
}

func (u *unprivilegedUser) runCommand(arguments ...string) harness.Result {
	return u.runProgram(slices.Concat([]string{u.binary}, arguments, []string{"--dir", u.cluster.Directory})...)
}

func (u *unprivilegedUser) requireStopped() {
	requireNoMounts(u.t, u.cluster.Directory)
	require.False(u.t, u.cluster.GetState().IsRunning())
	require.Empty(u.t, u.runProgram("find", u.cluster.Directory, "-path", "*/mnt/*", "-prune", "-o", "!", "-uid", fmt.Sprint(nobodyID), "-print").RequireSuccess(u.t),
		"files that the user does not own")
}

func TestUpAsUnprivilegedUser(t *testing.T) {
	t.Parallel()
	u := newUnprivilegedUser(t)
	cluster := u.cluster
	u.runCommand("up", "--detach", "--nodes", "2", "--replicas", "1").RequireSuccess(t)
	getProcessUser := func(pid int) uint32 { return testfs.GetStat(t, fmt.Sprint("/proc/", pid)).Uid }
	require.Zero(t, getProcessUser(cluster.GetNode(0).PID))
	require.EqualValues(t, nobodyID, getProcessUser(cluster.GetReplica(0).PID))
	require.EqualValues(t, nobodyID, testfs.GetStat(t, cluster.GetMount(0)).Uid, "the owner of the volume's root")
	require.Contains(t, u.runProgram("cat", cluster.Directory+"/cluster.json").RequireSuccess(t), fmt.Sprintf(`"pid": %d,`, cluster.GetNode(1).PID))

	u.runProgram("sh", "-c", `echo content > "$0"`, cluster.GetMount(0, "file")).RequireSuccess(t)
	for _, command := range [][]string{{"status"}, {"fsck"}, {"snapshot", "create", "first"}, {"quota", "list"}} {
		u.runCommand(command...).RequireSuccess(t)
	}
	cluster.GetNode(1).Kill()
	u.runProgram("touch", cluster.GetMount(1, "local")).RequireFailure(t, "not connected")
	u.runCommand("up", "--detach").RequireSuccess(t)
	require.Equal(t, "content\n", u.runProgram("cat", cluster.GetMount(1, "file")).RequireSuccess(t))
	u.runCommand("down").RequireSuccess(t)
	u.requireStopped()
}

func TestUnprivilegedUpStopsItsClusterOnASignal(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			u := newUnprivilegedUser(t)
			up := harness.StartProgram(t, u.env, "setpriv", append(u.setprivFlags, u.binary, "up", "--dir", u.cluster.Directory, "--nodes", "1", "--replicas", "1")...)
			waitForLogText(t, up, "Press Ctrl-C")
			require.NoError(t, up.Signal(signal))
			if up.WaitForExit(); signal == syscall.SIGKILL {
				harness.WaitUntil(t, "the end of the cluster", func() bool {
					return !slices.ContainsFunc(u.cluster.GetState().Replicas, func(r localcluster.Replica) bool { return r.PID != 0 })
				})
			} else {
				require.NotContains(t, up.ReadLog(), "leasefs:", "an error message")
			}
			u.requireStopped()
		})
	}
}

func TestUnprivilegedUserCannotStartANode(t *testing.T) {
	t.Parallel()
	u := newUnprivilegedUser(t)
	u.runCommand("up", "--detach", "--nodes", "0", "--replicas", "1").RequireSuccess(t)
	require.NoFileExists(t, u.programs+"/sudo.log", "a cluster without nodes needs no sudo")
	u.runCommand("mount", u.programs).RequireFailure(t, "needs root", fmt.Sprint(nobodyID))
	requireNoMounts(t, u.programs)
	u.runCommand("down").RequireSuccess(t)

	directory := u.programs + "/cluster"
	u.runProgram("env", "PATH=/nonexistent", u.binary, "up", "--dir", directory).RequireFailure(t, "nodes need root", "sudo")
	require.Empty(t, testfs.ListNames(t, directory))
}
