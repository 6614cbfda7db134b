package testfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

// hiddenClusterScript runs a cluster until the end of its input.
const hiddenClusterScript = `"$0" up --detach --dir "$1" --nodes 2 --replicas 1 >/dev/null || exit; echo; read line; "$0" down --dir "$1" >/dev/null`

// mountProcScript mounts the /proc of the PID namespace. It keeps the host's ip_local_port_range, whose locks reserve
// the ports of all tests, because each mount of /proc has inodes of its own.
const mountProcScript = `ports=/proc/sys/net/ipv4/ip_local_port_range
{ mount -t proc -o nosuid,nodev,noexec proc /proc && mount --no-canonicalize --bind /proc/self/fd/9 $ports; } 9< $ports || exit
`

// RunWithVisibleAndHiddenCallers adds the same cases to two suites of two mounts. The nodes of the second run in
// a PID namespace of their own, so they cannot find the test's threads in /proc.
func RunWithVisibleAndHiddenCallers(t *testing.T, addCases func(suite *Suite)) {
	t.Run("visible callers", func(t *testing.T) { addCases(NewSuite(t, 2)) })
	t.Run("hidden callers", func(t *testing.T) { addCases(startHiddenSuite(t)) })
}

func startHiddenSuite(t *testing.T) *Suite {
	directory := harness.CreateDirectory(t)
	pid := StartInNamespaces(t, hiddenClusterScript, harness.GetBinary(t), directory)
	mountPrefix := fmt.Sprintf("/proc/%d/root%s/mnt/", pid, directory)
	return &Suite{t: t, mounts: []string{mountPrefix + "0", mountPrefix + "1"}, HidesCallers: true}
}

// StartInNamespaces runs a shell script in new PID and mount namespaces, and returns the pid of the shell's parent
// once the script has printed a line. The script must exit at the end of its input.
func StartInNamespaces(t *testing.T, script string, arguments ...string) (pid int) {
	// The new namespace's copies of other tests' mounts would keep their FUSE connections open.
	const prologue = mountProcScript + "umount --all --lazy --no-canonicalize --internal-only --types fuse.leasefs 2>/dev/null\n"
	unshareFlags := []string{"--pid", "--fork", "--mount"}
	if output, err := exec.Command("unshare", append(unshareFlags, "--mount-proc", "true")...).CombinedOutput(); err != nil {
		t.Skipf("cannot create a PID namespace: %v: %s", err, output)
	}
	command := exec.Command("unshare", slices.Concat(unshareFlags, []string{"--propagation", "slave", "sh", "-c", prologue + script}, arguments)...)
	command.Env, command.Stderr = append(os.Environ(), "LEASEFS_CONFIG="+os.DevNull), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) })
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err, "start the script")
	return command.Process.Pid
}
