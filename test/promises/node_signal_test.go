package promises

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestNodeSavesBufferedWritesOnATerminatingSignal(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGQUIT, unix.SIGABRT} {
		name := unix.SignalName(signal)
		a, b := testfs.MakeDirectory(t, cluster.GetMount(0, name)), cluster.GetMount(1, name)
		expectedCauses := map[string]string{}
		startBufferedWriter(t, a+"/saved").Require(fsyncCall)
		for _, file := range []string{"/mapped", "/written", "/mapped-output", "/written-output"} {
			if expectedCauses["/"+name+file] = "writer-died"; !strings.HasSuffix(file, "-output") {
				testfs.WriteFile(t, a+file, "")
			}
			if writer := startBufferedWriter(t, a+file); strings.HasPrefix(file, "/mapped") {
				writer.Require(testfs.Call{Operation: testfs.Store, Data: []byte("BUFF")})
			}
		}
		node := cluster.GetNode(0)
		require.NoError(t, node.Signal(signal))
		node.WaitForExit()
		require.Equal(t, expectedCauses, listLossCauses(t, cluster), name)
		for path := range expectedCauses {
			harness.Run(t, "lost-writes", "accept", cluster.GetMount(1)+path).RequireSuccess(t)
		}
		for _, suffix := range []string{"", "-output"} {
			testfs.RequireContent(t, b+"/written"+suffix, "buffered")
			testfs.RequireContent(t, b+"/mapped"+suffix, "BUFFered")
		}
		require.Contains(t, node.ReadLog(), signal.String()+" signal received")
		cluster.Up()
	}
}

func TestNodeServesAfterSIGHUPAndWithAClosedLog(t *testing.T) {
	t.Parallel()
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), t.TempDir()
	node := exec.CommandContext(t.Context(), harness.GetBinary(t), "mount", mount, "--config=", "--dir", cluster.Directory, "--node-name", "piped")
	log, err := node.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	t.Cleanup(func() { require.NoError(t, mountpoint.DetachUnder(mount)) })
	lines := bufio.NewScanner(log)
	waitForLogLine := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			require.True(t, lines.Scan(), "the log ended before %q", text)
		}
	}
	waitForLogLine("msg=serving")
	startBufferedWriter(t, mount+"/file")
	require.NoError(t, node.Process.Signal(unix.SIGHUP))
	waitForLogLine("ignoring SIGHUP")
	require.NoError(t, os.Mkdir(mount+"/directory", 0o755))

	require.NoError(t, log.Close())
	require.NoError(t, node.Process.Signal(unix.SIGTERM)) // The node logs this before it publishes, and gets SIGPIPE.
	require.NoError(t, node.Wait())
	requireIncompleteContent(t, cluster.GetMount(0, "file"), "", "buffered")
}
