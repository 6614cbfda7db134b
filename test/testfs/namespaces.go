package testfs

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// mountProcScript mounts the /proc of the PID namespace. It keeps the host's ip_local_port_range, whose locks reserve
// the ports of all tests, because each mount of /proc has inodes of its own.
const mountProcScript = `ports=/proc/sys/net/ipv4/ip_local_port_range
{ mount -t proc -o nosuid,nodev,noexec proc /proc && mount --no-canonicalize --bind /proc/self/fd/9 $ports; } 9< $ports || exit
`

// StartInNamespaces runs a shell script in new PID and mount namespaces, and returns the pid of the shell's parent
// once the script has printed a line. The script must exit at the end of its input.
func StartInNamespaces(t *testing.T, script string, arguments ...string) (pid int) {
	// The new namespace's copies of other tests' mounts would keep their FUSE connections open.
	const prologue = mountProcScript + "umount --all --lazy --no-canonicalize --internal-only --types fuse.leasefs,fuseblk.leasefs 2>/dev/null\n"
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
