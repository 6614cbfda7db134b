package promises

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startDeferringCluster is startClusterWithBlockingHook for a node 0 that defers closes beside a single other appender.
func startDeferringCluster(t *testing.T, name hook.Name) (cluster *harness.Cluster, hookPath string) {
	cluster, hookPath = startClusterWithBlockingHook(t, name)
	nodeDirectory := filepath.Dir(hookPath)
	testfs.WriteFile(t, filepath.Join(nodeDirectory, string(hook.AlwaysDeferLogCloses)), "")
	_, err := harness.WaitForHooks(filepath.Dir(nodeDirectory), &cluster.GetNode(0).Process, testfs.Timeout)
	require.NoError(t, err)
	return cluster, hookPath
}

// startLogJob runs script on node 0 with two unfinished descriptors of a shared log, first and second, and returns the log's name.
func startLogJob(t *testing.T, cluster *harness.Cluster, name, script string) (logName string) {
	logName = name + ".log"
	testfs.WriteFile(t, cluster.GetMount(1, logName), "")
	for _, nodeIndex := range []int{1, 0, 1} {
		testfs.Append(t, cluster.GetMount(nodeIndex, logName), "0")
	}
	const prologue = `
os.closerange(fillers[0], fillers[-1] + 1)
os.close(output)
first, second = [os.open(sys.argv[1] + ".log", os.O_WRONLY | os.O_APPEND) for _ in range(2)]
os.set_inheritable(first, True)
os.write(first, b"1")
os.write(second, b"2")
`
	require.Equal(t, "done", startCostlyTableJob(t, cluster.GetMount(0, name), prologue+script+"\nreport()").readReport(t), name)
	return logName
}

// No RELEASE is committed, so each log is in the state in which the return of its last call has left it.
func TestMarkOfALogIsExactAfterADeferredClose(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	cluster, _ := startDeferringCluster(t, hook.BeforeHandleClose)
	jobs := []struct {
		name, script string
		isFinished   bool
	}{
		{"one close", `os.close(first)`, false},
		{"two closes", `os.close(first); os.close(second)`, true},
		{"close and fsync", `os.close(first); os.fsync(second)`, true},
		{"concurrent closes", `threads = [threading.Thread(target=os.close, args=(d,)) for d in (first, second)]; [t.start() for t in threads]; [t.join() for t in threads]`, true},
		{"close_range", `os.closerange(first, second + 1)`, true},
		{"execve", `os.set_inheritable(first, False); os.execvp("sh", ["sh", "-c", "echo done; read line"])`, true},
		{"duplicate", `os.dup(first); os.close(first); os.close(second)`, false},
		{"closed duplicate", `duplicate = os.dup(first); os.close(first); os.close(second); os.close(duplicate)`, true},
		{"child", `subprocess.Popen(["cat"], pass_fds=[first]); os.close(first); os.close(second)`, false},
		{"later child", `duplicate = os.dup(first); os.close(first); subprocess.Popen(["cat"], pass_fds=[duplicate]); os.close(duplicate); os.close(second)`, false},
	}
	var logNames []string
	for _, job := range jobs {
		logNames = append(logNames, startLogJob(t, cluster, job.name, job.script))
	}
	cluster.GetNode(0).Kill()
	for index, job := range jobs {
		path := cluster.GetMount(1, logNames[index])
		if err := os.Rename(path, path+".1"); job.isFinished {
			require.NoError(t, err, job.name)
			testfs.RequireContent(t, path+".1", "00012")
		} else {
			require.ErrorIs(t, err, unix.EIO, job.name)
		}
	}
}

func TestCloseOfALogProbesNoOtherUnfinishedDescriptor(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	cluster, hookPath := startDeferringCluster(t, hook.BeforeDescriptorProbe)
	defer time.AfterFunc(10*time.Second, func() { _ = os.Remove(hookPath) }).Stop() // A probe would block the close.
	startLogJob(t, cluster, "job", `os.close(first); os.close(second)`)
	reached, err := filepath.Glob(filepath.Join(filepath.Dir(hookPath), "..", "*.reached"))
	require.NoError(t, err)
	require.Empty(t, reached)
}
