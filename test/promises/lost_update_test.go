package promises

import (
	"bufio"
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const ioErrorText = "Input/output error"

// forkingServer forks a worker for each line of its input. The worker opens the file, as a backend of PostgreSQL does.
const forkingServer = `use Fcntl; $| = 1;
while ($command = <STDIN>) {
	next if fork;
	open(F, "+<", $ARGV[0]) or print("$!\n") and exit;
	if ($command eq "read\n") { sysread(F, $content, 3); print "$content\n"; exit }
	flock(F, 2) or die if $command eq "flock and write\n";
	fcntl(F, F_SETLK, $lock = pack("s s x4 q q x8", F_WRLCK, 0, 0, 1)) or die if $command eq "lock and write\n";
	syswrite(F, "new"); print "$$\n"; sleep;
}`

// startPerlServer returns a function that sends a line to script, and returns its reply.
func startPerlServer(t *testing.T, script, path string) (request func(command string) string) {
	server := exec.Command("perl", "-e", script, path)
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := server.StdinPipe()
	require.NoError(t, err)
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() { _, _ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL), server.Wait() })
	replies := bufio.NewScanner(output)
	return func(command string) string {
		_, err := fmt.Fprintln(input, command)
		require.NoError(t, err)
		require.True(t, replies.Scan())
		return replies.Text()
	}
}

func TestWorkerOfAForkingServerDoesNotReadWhatALostWriteHadReplaced(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	node, servers := cluster.GetNode(0), map[string]func(string) string{}
	for _, name := range []string{"idle", "exiting", "locked", "flocked"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), "old")
		servers[name] = startPerlServer(t, forkingServer, cluster.GetMount(0, name))
	}
	servers["idle"]("write")
	servers["locked"]("lock and write")
	servers["flocked"]("flock and write")
	exitingWorker, err := strconv.Atoi(servers["exiting"]("write"))
	require.NoError(t, err)
	node.Pause()
	require.NoError(t, syscall.Kill(exitingWorker, syscall.SIGKILL)) // Its close waits for the node.
	cluster.Run("fence", node.Name).RequireSuccess(t)
	node.Resume()
	testfs.WaitForService(t, cluster.GetMount(0))

	// Periodic writeback can have saved a write before the pause.
	require.Contains(t, []string{ioErrorText, "new"}, servers["idle"]("read"))
	require.Contains(t, []string{ioErrorText, "new"}, servers["exiting"]("read"))
	node.Reload(cluster.GetMount(0))
	require.Contains(t, []string{ioErrorText, "new"}, servers["idle"]("read"), "after a reload")
	for _, name := range []string{"locked", "flocked"} {
		require.Contains(t, []string{"old", "new"}, servers[name]("read"), "%s: the holder is killed, so its program recovers as after a crash", name)
	}
	require.Contains(t, []string{"old", "new"}, startPerlServer(t, forkingServer, cluster.GetMount(0, "idle"))("read"), "a restarted server")
	harness.Run(t, "lost-writes", "accept", cluster.GetMount(1, "exiting")).RequireSuccess(t)
	require.Contains(t, []string{"old", "new"}, servers["exiting"]("read"), "after an accept")
}

// PostgreSQL takes the length of a table from lseek, and its pages from memory.
func TestFailedDescriptorGetsNoSizeWithoutItsLostWrites(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	node, path := cluster.GetNode(0), cluster.GetMount(0, "table")
	testfs.WriteFile(t, path, "old")
	request := startPerlServer(t, `$| = 1; open(F, "+<", $ARGV[0]) or die; syswrite(F, "extended"); print sysseek(F, 0, 2) // $!, "\n" while <STDIN>`, path)
	require.Equal(t, "8", request(""))
	node.Pause()
	cluster.Run("fence", node.Name).RequireSuccess(t)
	node.Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	require.Contains(t, []string{ioErrorText, "8"}, request(""))
}

// PostgreSQL survives the node's crash if only a tablespace is on the volume.
func TestWorkerOfAForkingServerDoesNotReadOldPagesOnTheNextMount(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	for name, testCase := range map[string]struct {
		endNode         func(*testing.T, *harness.Cluster, *harness.Process)
		expectedReplies []string
	}{
		"crash": {func(_ *testing.T, _ *harness.Cluster, node *harness.Process) { node.Kill() }, []string{ioErrorText, "new"}},
		"crash with the watchdog": {func(t *testing.T, _ *harness.Cluster, node *harness.Process) {
			node.Pause()
			require.NoError(t, syscall.Kill(findWatchdog(t, node), syscall.SIGKILL))
			node.Kill()
		}, []string{ioErrorText, "new"}},
		"fence and stop": {func(t *testing.T, cluster *harness.Cluster, node *harness.Process) {
			node.Pause()
			cluster.Run("fence", node.Name).RequireSuccess(t)
			node.Resume()
			testfs.WaitForService(t, cluster.GetMount(0))
			node.Terminate()
		}, []string{ioErrorText, "new"}},
		"kill during a stop": {func(t *testing.T, cluster *harness.Cluster, node *harness.Process) {
			replica := cluster.GetReplica(0)
			replica.Pause()
			require.NoError(t, node.Signal(syscall.SIGTERM))
			time.Sleep(time.Second) // An earlier kill equals a crash.
			node.Kill()
			replica.Kill()
		}, []string{ioErrorText, "new"}},
		"stop": {func(_ *testing.T, _ *harness.Cluster, node *harness.Process) { node.Terminate() }, []string{"new"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			path := cluster.GetMount(0, "table")
			testfs.WriteFile(t, path, "old")
			server := startPerlServer(t, forkingServer, path)
			server("write")
			testCase.endNode(t, cluster, cluster.GetNode(0))
			cluster.Up()
			require.Contains(t, testCase.expectedReplies, server("read"))
			require.Contains(t, []string{"old", "new"}, startPerlServer(t, forkingServer, path)("read"), "a restarted server")
		})
	}
}

// The next node reads the state of the dead watchdog, and nothing kills the holders.
func TestCrashRefusesNoWorkerOfAForkingServerThatLocks(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	node, servers := cluster.GetNode(0), map[string]func(string) string{}
	for _, name := range []string{"lock", "flock"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), "old")
		servers[name] = startPerlServer(t, forkingServer, cluster.GetMount(0, name))
		servers[name](name + " and write")
	}
	node.Pause()
	require.NoError(t, syscall.Kill(findWatchdog(t, node), syscall.SIGKILL))
	node.Kill()
	cluster.Up()
	for name, server := range servers {
		require.Contains(t, []string{"old", "new"}, server("read"), name)
	}
}
