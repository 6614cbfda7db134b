package promises

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// costlyTablePrologue has so many descriptors that the node holds a close(2). The call of report prints a line, and waits for the end of the input.
const costlyTablePrologue = `
import ctypes, errno, fcntl, mmap, os, socket, subprocess, sys, threading, time
def report(value="done"):
    os.write(1, f"{value}\n".encode())
    wait_for_end()
def wait_for_end():
    os.read(0, 1)
    os._exit(0)
def try_close(descriptor):
    try:
        os.close(descriptor)
        return "done"
    except OSError as error:
        return errno.errorcode[error.errno]
def fork_idle_child():
    if os.fork() == 0:
        wait_for_end()
def run_child(action):
    if (child := os.fork()) == 0:
        action()
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
fillers = [os.dup(0) for _ in range(600)]
output = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_TRUNC)
os.set_inheritable(output, True)
os.write(output, b"header")
`

type costlyTableJob struct {
	*exec.Cmd
	output *bufio.Reader
}

// startCostlyTableJob runs script after costlyTablePrologue, as the argument of wrapper.
func startCostlyTableJob(t *testing.T, path, script string, wrapper ...string) costlyTableJob {
	arguments := append(wrapper, "python3", "-c", costlyTablePrologue+script, path)
	job := exec.Command(arguments[0], arguments[1:]...)
	// Wait would close the pipes of StdinPipe and StdoutPipe, which the job's children use too.
	jobInput, input, err := os.Pipe()
	require.NoError(t, err)
	output, jobOutput, err := os.Pipe()
	require.NoError(t, err)
	job.Stdin, job.Stdout, job.Stderr = jobInput, jobOutput, os.Stderr
	require.NoError(t, job.Start())
	_, _ = jobInput.Close(), jobOutput.Close()
	t.Cleanup(func() {
		_ = input.Close()
		_, _ = io.Copy(io.Discard, output)
		_, _ = output.Close(), job.Wait()
	})
	return costlyTableJob{job, bufio.NewReader(output)}
}

func (j costlyTableJob) readReport(t *testing.T) string {
	line, err := j.output.ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSpace(line)
}

// No RELEASE is committed, so each file is in the state in which the return of its last call has left it.
func TestLastCloseIsExactBesideACostlyTable(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	cluster, _ := startClusterWithBlockingHook(t, hook.BeforeHandleClose)
	const removeFillers = "os.closerange(fillers[0], fillers[-1] + 1)\n"
	type job struct {
		name, script string
		isFinished   bool
		wrapper      []string
	}
	jobs := []job{
		{name: "close", script: `os.close(output)`, isFinished: true},
		{name: "two closes", script: `os.dup2(output, 900); os.close(output); os.close(900)`, isFinished: true},
		{name: "duplicate", script: `os.dup2(output, 900); os.close(output)`},
		{name: "duplicate at a used number", script: `os.dup2(output, fillers[50]); os.close(output)`},
		{name: "close on a thread", script: `thread = threading.Thread(target=os.close, args=(output,)); thread.start(); thread.join()`, isFinished: true},
		{name: "close_range", script: `os.closerange(output, output + 1)`, isFinished: true},
		{name: "dup2", script: `assert os.dup2(0, output) == output`, isFinished: true},
		{name: "dup2 beside a duplicate", script: `os.dup2(output, 900); os.dup2(0, output)`},
		{name: "dup2 of a duplicate", script: `os.dup2(output, 900); os.dup2(900, output); os.close(900)`},
		{name: "execve", script: `os.set_inheritable(output, False); os.execvp("sh", ["sh", "-c", "echo done; read line"])`, isFinished: true},
		{name: "execve with a duplicate", script: `os.dup(output); os.execvp("sh", ["sh", "-c", "echo done; read line"])`},
		{name: "mapping", script: `libc = ctypes.CDLL(None); libc.mmap(0, 6, mmap.PROT_READ, mmap.MAP_PRIVATE, output, ctypes.c_long(0)); os.close(output)`, isFinished: true},
		{name: "flock", script: `fcntl.flock(output, fcntl.LOCK_EX); os.close(output)`, isFinished: true},
		{name: "received descriptor", script: `a, b = socket.socketpair(); socket.send_fds(a, [b"x"], [output]); socket.recv_fds(b, 1, 1); os.close(output)`},
		{name: "forked child", script: `fork_idle_child(); os.close(output)`},
		{name: "spawned child", script: `os.posix_spawnp("sh", ["sh", "-c", "read line"], os.environ); os.close(output)`},
		{name: "closes of children", script: `[subprocess.run(["true"]) for _ in range(12)]; run_child(lambda: os.close(output))`},
		{name: "close after children", script: `[subprocess.Popen(["cat"]) for _ in range(12)]; os.close(output)`, isFinished: true},
		{name: "orphan of a closing child", script: `subprocess.run(["true"]); run_child(lambda: (fork_idle_child(), os.close(output))); os.close(output)`},
		{name: "orphan of an exiting child", script: `subprocess.run(["true"]); run_child(fork_idle_child); os.close(output)`},
		{name: "last close by a child", isFinished: true, script: "reader, writer = os.pipe(); child = os.fork()\n" +
			"if child == 0: os.read(reader, 1); os.close(output); report()\nos.close(output); os.write(writer, b'x'); wait_for_end()"},
		{name: "exit of a child", isFinished: true, script: "reader, writer = os.pipe(); child = os.fork()\n" +
			"if child == 0: os.read(reader, 1); os._exit(0)\nos.close(output); os.write(writer, b'x'); os.wait()"},
		{name: "many threads", isFinished: true, script: removeFillers +
			`[threading.Thread(target=wait_for_end).start() for _ in range(140)]; [subprocess.run(["true"]) for _ in range(70)]; os.close(output)`},
		{name: "child among many", script: removeFillers + `[subprocess.Popen(["cat"]) for _ in range(40)]; fork_idle_child(); os.close(output)`},
		{name: "traced", script: `assert ctypes.CDLL(None).ptrace(0, 0, 0, 0) == 0; os.close(output)`, isFinished: true, wrapper: []string{"sh", "-c", `"$@"; :`, "sh"}},
	}
	if _, err := exec.LookPath("strace"); err == nil {
		strace := []string{"strace", "-f", "-o", os.DevNull}
		jobs = append(jobs, job{"strace", `os.close(output)`, true, strace}, job{"strace of a duplicate", `os.dup2(output, 900); os.close(output)`, false, strace})
	}
	for _, job := range jobs {
		require.Equal(t, "done", startCostlyTableJob(t, cluster.GetMount(0, job.name), job.script+"\nreport()", job.wrapper...).readReport(t), job.name)
	}
	cluster.GetNode(0).Kill()
	for _, job := range jobs {
		if content, err := os.ReadFile(cluster.GetMount(1, job.name)); job.isFinished {
			require.NoError(t, err, job.name)
			require.Equal(t, "header", string(content), job.name)
		} else {
			require.ErrorIs(t, err, unix.EIO, job.name)
		}
	}
}

// startClusterWithBlockingHook returns two nodes, of which node 0 blocks at name until the removal of hookPath.
func startClusterWithBlockingHook(t *testing.T, name hook.Name) (cluster *harness.Cluster, hookPath string) {
	hookDirectory := t.TempDir()
	cluster = harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 128 << 20, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	hookPath = filepath.Join(testfs.MakeDirectory(t, fmt.Sprint(hookDirectory, "/", cluster.GetNode(0).PID)), string(name))
	testfs.WriteFile(t, hookPath+".new", "block")
	require.NoError(t, os.Rename(hookPath+".new", hookPath))
	_, err := harness.WaitForHooks(hookDirectory, &cluster.GetNode(0).Process, testfs.Timeout)
	require.NoError(t, err)
	return cluster, hookPath
}

// startHeldClose returns once the close in script has stopped its process, which continues after resume.
func startHeldClose(t *testing.T, script string) (cluster *harness.Cluster, job costlyTableJob, resume func()) {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "python3")
	cluster, hookPath := startClusterWithBlockingHook(t, hook.DuringHeldClose)
	job = startCostlyTableJob(t, cluster.GetMount(0, "output"), script)
	t.Cleanup(func() { _ = os.Remove(hookPath) }) // The job's cleanup waits for its exit.
	harness.WaitUntil(t, "the stop of the closer", func() bool {
		return strings.Contains(testfs.ReadText(t, fmt.Sprintf("/proc/%d/status", job.Process.Pid)), "(tracing stop)")
	})
	return cluster, job, func() { require.NoError(t, os.Remove(hookPath)) }
}

// The kernel has already reported the close to inotify, so the data must be visible.
func TestHeldCloseFailsAfterTheDeathOfItsNode(t *testing.T) {
	t.Parallel()
	cluster, job, _ := startHeldClose(t, `report(try_close(output))`)
	testfs.RequireContent(t, cluster.GetMount(1, "output"), "header")
	cluster.GetNode(0).Kill()
	require.Equal(t, "EIO", job.readReport(t))
}

// Root's reserve refuses a write, and leaves the descriptor usable. The probe of the other node finishes a released handle,
// which would consume the error.
func TestHeldCloseReportsAFailedWrite(t *testing.T) {
	t.Parallel()
	cluster, job, resume := startHeldClose(t, `
os.fchown(output, 1, 1)
try:
    while True:
        os.write(output, bytes(1 << 20))
except OSError:
    report(try_close(output))`)
	_, _ = os.ReadFile(cluster.GetMount(1, "output"))
	resume()
	require.Equal(t, "ENOSPC", job.readReport(t))
	require.ErrorIs(t, os.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "result")), unix.EIO)
}

func TestHeldCloseSucceedsAfterASignalAndAStop(t *testing.T) {
	t.Parallel()
	cluster, job, resume := startHeldClose(t, `import signal; signal.signal(signal.SIGUSR1, lambda *_: None); report(try_close(output))`)
	require.NoError(t, job.Process.Signal(syscall.SIGUSR1))
	require.NoError(t, job.Process.Signal(syscall.SIGSTOP))
	resume()
	harness.WaitUntil(t, "the group stop", func() bool {
		return strings.Contains(testfs.ReadText(t, fmt.Sprintf("/proc/%d/status", job.Process.Pid)), "T (stopped)")
	})
	require.NoError(t, job.Process.Signal(syscall.SIGCONT))
	require.Equal(t, "done", job.readReport(t))
	cluster.GetNode(0).Kill()
	testfs.RequireContent(t, cluster.GetMount(1, "output"), "header")
}

// The exit gives the child another parent, before the search has found it. After the sleep, the search does not inspect the new ids.
func TestKilledHeldCloseLeavesTheOutputOfItsChildUnfinished(t *testing.T) {
	t.Parallel()
	cluster, job, resume := startHeldClose(t, `fork_idle_child(); time.sleep(0.5); os.close(output)`)
	require.NoError(t, job.Process.Kill())
	harness.WaitUntil(t, "the exit", func() bool {
		return strings.Contains(testfs.ReadText(t, fmt.Sprintf("/proc/%d/status", job.Process.Pid)), "(zombie)")
	})
	resume()
	require.ErrorContains(t, job.Wait(), "killed")
	cluster.GetNode(0).Kill()
	_, err := os.ReadFile(cluster.GetMount(1, "output"))
	require.ErrorIs(t, err, unix.EIO)
}

// A hold would let an ignored signal for the closing thread interrupt the calls of others. It would block at the hook.
func TestCloseBesideAnotherThreadIsNotHeld(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	cluster, hookPath := startClusterWithBlockingHook(t, hook.DuringHeldClose)
	resumption := time.AfterFunc(testfs.Timeout, func() { _ = os.Remove(hookPath) })
	for name, script := range map[string]string{
		"main thread":  `threading.Thread(target=wait_for_end).start(); report(try_close(output))`,
		"other thread": `threading.Thread(target=lambda: report(try_close(output))).start(); wait_for_end()`,
	} {
		require.Equal(t, "done", startCostlyTableJob(t, cluster.GetMount(0, name), script).readReport(t), name)
	}
	require.True(t, resumption.Stop(), "a close was held")
}

func TestHeldCloseSucceedsAfterItHasEndedTheConnection(t *testing.T) {
	t.Parallel()
	cluster, job, resume := startHeldClose(t, `subprocess.run(["umount", "--lazy", os.path.dirname(sys.argv[1])], check=True); report(try_close(output))`)
	time.Sleep(2 * time.Second) // The node would exit meanwhile.
	resume()
	require.Equal(t, "done", job.readReport(t))
	cluster.GetNode(0).WaitForExit()
	testfs.RequireContent(t, cluster.GetMount(1, "output"), "header")
}

// The node stays healthy, as it does at a full store.
func TestKilledCallerOfAStalledHeldCloseExits(t *testing.T) {
	t.Parallel()
	_, job, resume := startHeldClose(t, `os.close(output); report()`)
	resumption := time.AfterFunc(90*time.Second, resume)
	require.NoError(t, job.Process.Signal(syscall.SIGTERM))
	require.ErrorContains(t, job.Wait(), "terminated")
	require.True(t, resumption.Stop(), "the closer exited only after the stall")
	resume()
}

func TestHeldCloseWithoutAQuorumEndsWithASignal(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			cluster, job, resume := startHeldClose(t, `os.close(output); report()`)
			replica := cluster.GetReplica(0)
			replica.Pause()
			resume()
			resumption := time.AfterFunc(30*time.Second, replica.Resume)
			require.NoError(t, job.Process.Signal(signal))
			require.ErrorContains(t, job.Wait(), "signal")
			require.True(t, resumption.Reset(0), "the closer exited only after the outage")
			testfs.RequireContent(t, cluster.GetMount(1, "output"), "header")
		})
	}
}

func TestHeldClosesSucceedDuringReloads(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	job := startCostlyTableJob(t, cluster.GetMount(0, "output"), `
results = set()
os.write(1, b"started\n")
while not os.path.exists(sys.argv[1] + ".end"):
    descriptor = os.open(sys.argv[1] + ".other", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    os.write(descriptor, b"record")
    results.add(try_close(descriptor))
report(" ".join(results))`)
	require.Equal(t, "started", job.readReport(t))
	node := cluster.GetNode(0)
	for range 2 {
		node = node.Reload(cluster.GetMount(0))
	}
	testfs.WriteFile(t, cluster.GetMount(0, "output.end"), "")
	require.Equal(t, "done", job.readReport(t))
}
