package promises

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// killedExitTimeout is the promised 3 s, with a margin for a loaded machine.
const killedExitTimeout = 15 * time.Second

// startPerl returns a process that is killed at the end of the test. Nothing reaps it before that.
func startPerl(t *testing.T, script string, arguments ...string) *os.Process {
	command := exec.Command("perl", append([]string{"-e", script}, arguments...)...)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		go command.Wait() //nolint:errcheck // The process ends by SIGKILL.
	})
	return command.Process
}

func hasProcessState(process *os.Process, state string) bool {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.Pid))
	return strings.Contains(string(content), ") "+state+" ")
}

// killAndAwaitExit reports whether all processes are zombies within timeout.
func killAndAwaitExit(t *testing.T, timeout time.Duration, processes ...*os.Process) bool {
	for _, process := range processes {
		require.NoError(t, process.Kill())
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if !slices.ContainsFunc(processes, func(process *os.Process) bool { return !hasProcessState(process, "Z") }) {
			return true
		}
	}
	return false
}

// Each rename of a directory can start a walk of the node to it. The test repeats short pauses of the store until one
// finds a caller in an uninterruptible wait. No other program uses its directory, so the walker has that lock.
func TestKilledCallerExitsBehindTheWalker(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	callers := make([]*os.Process, 24)
	for index := range callers {
		directory := testfs.MakeDirectory(t, cluster.GetMount(0, fmt.Sprint(index)))
		callers[index] = startPerl(t, `chdir shift; mkdir 0; for ($i = 1; ; $i++) { rename $i - 1, $i }`, directory)
	}
	replica := cluster.GetReplica(0)
	defer replica.Resume()
	for deadline := time.Now().Add(15 * time.Second); ; replica.Resume() {
		time.Sleep(50 * time.Millisecond)
		replica.Pause()
		time.Sleep(100 * time.Millisecond)
		if time.Now().After(deadline) || slices.ContainsFunc(callers, func(caller *os.Process) bool { return hasProcessState(caller, "D") }) {
			break
		}
	}
	require.True(t, killAndAwaitExit(t, killedExitTimeout, callers...), "a killed caller stays during the outage")
}

// The kernel's lock of a file is not killable, and its holder keeps it until its own request has a reply.
func TestKilledCallerExitsBehindAnotherCaller(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	knownbug.ExpectViolationInAttempts(t, "E28", "has not exited", 3, func(t *testing.T) error {
		cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
		writers := make([]*os.Process, 2)
		for index := range writers {
			writers[index] = startPerl(t, `use Fcntl; sysopen(F, shift, O_WRONLY | O_CREAT | O_APPEND | O_SYNC) or die; syswrite(F, "x"); mkdir shift;
			syswrite(F, "x") while 1`, cluster.GetMount(0, "file"), cluster.GetMount(0, fmt.Sprint(index)))
			harness.WaitUntil(t, "the writer runs", func() bool { return testfs.TryOpen(cluster.GetMount(0, fmt.Sprint(index)), os.O_RDONLY) == nil })
		}
		replica := cluster.GetReplica(0)
		replica.Pause()
		defer replica.Resume()
		waiterIndex, pollCount := -1, 0
		harness.WaitUntil(t, "one writer stays in the wait for the lock", func() bool {
			index := slices.IndexFunc(writers, func(writer *os.Process) bool { return hasProcessState(writer, "D") })
			if pollCount++; index < 0 || index != waiterIndex {
				waiterIndex, pollCount = index, 0
			}
			return pollCount >= 20
		})
		var violation error
		if !killAndAwaitExit(t, 6*time.Second, writers[waiterIndex]) {
			violation = errors.New("the killed writer has not exited after 6 s")
		}
		return violation
	})
}

// The exit unmaps the file, and the kernel then waits for the writeback of its dirty pages.
func TestKilledProcessWithDirtyMappedPagesExits(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	knownbug.ExpectViolationInAttempts(t, "E30", "has not exited", 3, func(t *testing.T) error {
		cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
		readyPath := t.TempDir() + "/ready"
		// The read from /dev/zero stores a byte to the mapping.
		process := startPerl(t, `my ($path, $ready, $mmap, $read) = @ARGV; open(F, "+>", $path) or die; truncate(F, 4096) or die; open(Z, "</dev/zero") or die;
		$address = syscall($mmap + 0, 0, 4096, 3, 1, fileno(F), 0); syscall($read + 0, fileno(Z), $address, 1) == 1 or die; mkdir $ready; sleep`,
			cluster.GetMount(0, "file"), readyPath, fmt.Sprint(unix.SYS_MMAP), fmt.Sprint(unix.SYS_READ))
		harness.WaitUntil(t, "the process has stored to its mapping", func() bool { return testfs.TryOpen(readyPath, os.O_RDONLY) == nil })
		replica := cluster.GetReplica(0)
		replica.Pause()
		defer replica.Resume()
		time.Sleep(3 * time.Second) // The node serves from its caches for up to 2 s.
		var violation error
		if !killAndAwaitExit(t, 6*time.Second, process) {
			violation = errors.New("the killed process has not exited after 6 s")
		}
		replica.Resume()
		harness.WaitUntil(t, "the process exits with a quorum", func() bool { return hasProcessState(process, "Z") })
		return violation // The kernel can write the page back before the pause.
	})
}
