package promises

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// `[ -e FILE ] || echo > FILE` would empty the file, and a glob would match nothing. Package os would repeat these calls.
func TestHandledSignalHidesNoFileWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.RunScript(t, cluster.GetMount(1), "mkdir first second && echo data > first/file && echo data > second/file && ln -s first link")
	directory, file := testfs.OpenFile(t, cluster.GetMount(0, "second"), unix.O_RDONLY), testfs.OpenFile(t, cluster.GetMount(0, "second", "file"), unix.O_RDONLY)
	cluster.GetReplica(0).Pause()
	time.Sleep(3 * time.Second) // The node's caches are valid for 2 s.
	var calls sync.WaitGroup
	for name, call := range map[string]func() (int, error){
		"stat":     func() (int, error) { return 1, unix.Stat(cluster.GetMount(0, "first", "file"), new(unix.Stat_t)) },
		"readlink": func() (int, error) { return unix.Readlink(cluster.GetMount(0, "link"), make([]byte, 100)) },
		"getdents": func() (int, error) { return unix.Getdents(int(directory.Fd()), make([]byte, 4096)) },
		"read":     func() (int, error) { return unix.Read(int(file.Fd()), make([]byte, 100)) },
	} {
		calls.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			thread := unix.Gettid()
			defer time.AfterFunc(200*time.Millisecond, func() { _ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) }).Stop()
			length, err := call()
			assert.NoError(t, err, name)
			assert.Positive(t, length, name)
		})
	}
	time.Sleep(8 * time.Second)
	cluster.GetReplica(0).Resume()
	calls.Wait()
	require.NoError(t, file.Close())
}

// The kernel adds no SIGKILL for a signal that dumps core.
func TestCoreSignalEndsALookupWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	cluster.GetReplica(0).Pause()
	defer cluster.GetReplica(0).Resume()
	time.Sleep(validityTimeout)
	caller := harness.StartProgram(t, nil, "sh", "-c", `ulimit -c 0; exec stat "$0"`, cluster.GetMount(0, "file"))
	time.Sleep(time.Second)
	require.NoError(t, caller.Signal(unix.SIGXCPU))
	harness.WaitUntil(t, "the exit of the caller", func() bool { return !caller.IsAlive() })
}
