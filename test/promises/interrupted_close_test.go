package promises

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// longOutageDuration exceeds the 30 s after which the close of a killed caller expires.
const longOutageDuration = 37 * time.Second

// outputJobPrologue buffers a write to its output, and waits for the end of its input.
const outputJobPrologue = `
import os, pathlib, resource, signal, sys, threading, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
signal.signal(signal.SIGALRM, lambda *arguments: None)
def wait_until_blocked_in_close(thread, states):
    directory = pathlib.Path(f"/proc/self/task/{thread.native_id}")
    while ((directory / "stat").read_text().rsplit(")", 1)[1].split()[0] not in states
           or (directory / "syscall").read_text().split()[:2] != [sys.argv[2], hex(descriptor)]):
        time.sleep(0.01)
def start_close_thread():
    thread = threading.Thread(target=os.close, args=(descriptor,))
    thread.start()
    wait_until_blocked_in_close(thread, "SD")
    return thread
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
print(flush=True)
sys.stdin.readline()
os.write(descriptor, b"data")
print(flush=True)
sys.stdin.read()
`

// interruptedRedirection closes the output as a shell ends a redirection, and gets a handled signal meanwhile.
const interruptedRedirection = "signal.alarm(1); os.dup2(0, descriptor)"

type outputJob struct {
	*exec.Cmd
	input  io.WriteCloser
	output *bufio.Reader
}

// startOutputJobs maps output paths to Python statements. Each job runs them at the end of its input, with a buffered write.
func startOutputJobs(t *testing.T, statements map[string]string) map[string]outputJob {
	testfs.SkipWithoutPrograms(t, "python3")
	jobs := map[string]outputJob{}
	for path, statement := range statements {
		command := exec.CommandContext(t.Context(), "python3", "-c", outputJobPrologue+statement, path, fmt.Sprint(unix.SYS_CLOSE))
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
		jobs[path] = outputJob{command, input, bufio.NewReader(output)}
		_, err := jobs[path].output.ReadByte()
		require.NoError(t, err)
	}
	for _, job := range jobs { // The writes follow all starts, because the node publishes a buffer after 5 s.
		_, writeErr := fmt.Fprintln(job.input)
		_, readErr := job.output.ReadByte()
		require.NoError(t, errors.Join(writeErr, readErr))
	}
	return jobs
}

func (j outputJob) hasExited() bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, j.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
}

// No job sees the result of its FLUSH.
func TestInterruptedCloseOutlastsALongOutage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "builtin"})
	jobs := startOutputJobs(t, map[string]string{
		cluster.GetMount(0, "dup2"): interruptedRedirection,
		cluster.GetMount(0, "exit"): "start_close_thread(); os._exit(0)",
		// The exiting thread is reaped at once, which leaves a single thread with a pending SIGKILL.
		cluster.GetMount(0, "main thread"): "threading.Thread(target=lambda: (wait_until_blocked_in_close(threading.main_thread(), 'SD'), " +
			"os._exit(0))).start(); os.close(descriptor)",
		// The exit precedes the delivery of a fatal signal, which is pending behind a handled one. SIGALRM wakes the thread,
		// and the kernel delivers SIGTERM at once to a running thread. So SIGTERM follows its uninterruptible wait, in state D.
		cluster.GetMount(0, "handler"): "thread = start_close_thread(); signal.pthread_kill(thread.ident, signal.SIGALRM); " +
			"wait_until_blocked_in_close(thread, 'D'); signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]); " +
			"os.kill(os.getpid(), signal.SIGTERM); time.sleep(10); os._exit(0)",
	})
	replica := cluster.GetReplica(0)
	replica.Pause()
	for _, job := range jobs {
		assert.NoError(t, job.input.Close())
	}
	time.Sleep(longOutageDuration)
	for path, job := range jobs {
		assert.False(t, job.hasExited(), "job %q has exited before its output could be published", path)
	}
	replica.Resume()
	for path, job := range jobs {
		require.NoError(t, job.Wait())
		testfs.RequireContent(t, cluster.GetMount(1, filepath.Base(path)), "data")
	}
}

// Each case has a node of its own, because one abandoned request changes the handling of all later ones.
func TestFatalSignalsEndAJobWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cases := []struct {
		name, statement string
		signal          syscall.Signal
		// isKnownBug means that the job stays until the quorum returns.
		isKnownBug bool
	}{
		{"SIGABRT outside a call", "time.sleep(100)", unix.SIGABRT, false},
		{"SIGABRT in close", "os.close(descriptor)", unix.SIGABRT, false},
		{"SIGABRT in close beside a thread", "threading.Thread(target=time.sleep, args=(100,)).start(); os.close(descriptor)", unix.SIGABRT, false},
		{"SIGTERM after a handled signal", interruptedRedirection, unix.SIGTERM, false},
		{"SIGKILL after a handled signal", interruptedRedirection, unix.SIGKILL, false},
		{"SIGTERM in execve", "os.execvp('sleep', ['sleep', '100'])", unix.SIGTERM, false},
		{"SIGTERM that all other threads block", "thread = start_close_thread(); signal.pthread_kill(thread.ident, signal.SIGALRM); " +
			"signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])", unix.SIGTERM, true},
	}
	cluster := harness.StartCluster(t, harness.Options{Nodes: len(cases), Replicas: 1})
	statements := map[string]string{}
	for index, testCase := range cases {
		statements[cluster.GetMount(index, testCase.name)] = testCase.statement + "; time.sleep(100)"
	}
	jobs := startOutputJobs(t, statements)
	cluster.GetReplica(0).Pause()
	defer cluster.GetReplica(0).Resume()
	for _, job := range jobs {
		require.NoError(t, job.input.Close())
	}
	time.Sleep(validityTimeout)
	for index, testCase := range cases {
		require.NoError(t, jobs[cluster.GetMount(index, testCase.name)].Process.Signal(testCase.signal))
	}
	for index, testCase := range cases {
		if job := jobs[cluster.GetMount(index, testCase.name)]; testCase.isKnownBug {
			var violation error
			if time.Sleep(killedExitTimeout); !job.hasExited() {
				violation = fmt.Errorf("%s: the job has not exited", testCase.name)
			}
			knownbug.ExpectViolation(t, "E29", "has not exited", violation)
		} else if assert.Eventually(t, job.hasExited, killedExitTimeout, 10*time.Millisecond, testCase.name) {
			assert.ErrorContains(t, job.Wait(), testCase.signal.String())
		}
	}
}

// The handler of an abandoned FLUSH must not time out during the outage, because it delays the release of its caller's locks.
func TestAbandonedCloseKeepsItsLocksThroughALongOutage(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "builtin", Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	lockCall := testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX}
	testfs.WriteFile(t, cluster.GetMount(1, "lock"), "")
	successor := testfs.OpenInProcess(t, cluster.GetMount(1, "lock"), unix.O_RDONLY)
	testfs.SkipWithoutPrograms(t, "perl")
	holder := testfs.StartShell(t, cluster.GetMount(0))

	// The hook stalls the publication beyond the outage, so a premature release always overtakes it.
	nodeDirectory := filepath.Join(hookDirectory, fmt.Sprint(cluster.GetNode(0).PID))
	hookPath := filepath.Join(testfs.MakeDirectory(t, nodeDirectory), string(hook.BeforeDiskWrite))
	testfs.WriteFile(t, hookPath, "block")
	defer os.Remove(hookPath)
	requestPath := filepath.Join(testfs.MakeDirectory(t, nodeDirectory+".sync"), "request")
	testfs.WriteFile(t, requestPath, "")
	harness.WaitUntil(t, "the node has read its hook", func() bool { return unix.Access(requestPath, unix.F_OK) != nil })
	require.Equal(t, "ready", holder.Execute(`cd "$1"; coproc perl -e '$| = 1; open(L, "<", "lock"); flock(L, 2); open(O, ">", "output");
		syswrite(O, "data" x 25000); print "ready\n"; close(O)'; head -n 1 <&"${COPROC[0]}"`))
	harness.WaitUntil(t, "the close has reached the hook", func() bool {
		return unix.Access(nodeDirectory+"."+string(hook.BeforeDiskWrite)+".reached", unix.F_OK) == nil
	})
	successor.Start(lockCall)

	replica := cluster.GetReplica(0)
	replica.Pause()
	time.Sleep(validityTimeout)
	holder.Execute(`kill -9 "$COPROC_PID"; wait`)
	time.Sleep(longOutageDuration - validityTimeout)
	replica.Resume()
	successor.RequireBlocked(5 * time.Second)
	require.NoError(t, os.Remove(hookPath))
	require.Zero(t, successor.WaitResult().Errno)
	testfs.RequireContent(t, cluster.GetMount(1, "output"), strings.Repeat("data", 25000))
}
