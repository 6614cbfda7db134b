package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestFullSharedMemoryFailsNoOpen(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "unshare", "perl")
	c, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	// The node and its job have a /dev/shm of their own, and a tmpfs on /run as on a host.
	node := harness.StartProgram(t, nil, "unshare", "--mount", "sh", "-ec", `mount -t tmpfs -o size=8M none /dev/shm; mount -t tmpfs -o mode=755 none /run; mkdir /run/lock; exec "$@"`,
		"sh", harness.GetBinary(t), "mount", mount, "--dir", c.Directory)
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	job := testfs.StartShell(t, fmt.Sprint(node.PID), mount)
	require.Empty(t, job.Execute(`exec nsenter --mount --target "$1" bash -s -- "$@"`))
	require.Equal(t, "8388608", job.Execute(`echo $(($(stat -f -c '%b * %S' /dev/shm)))`))
	require.Contains(t, job.Execute(`cd "$2"; touch file; ulimit -n 2000; head -c 9M /dev/zero > /dev/shm/input`), "No space left on device")
	output := job.Execute(`perl -e 'open $files[$_], "<", "file" or die $! for 1..1500'`)
	job.Kill()
	node.Terminate()
	require.Empty(t, output)
}
