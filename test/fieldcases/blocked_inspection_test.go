package fieldcases

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// On older kernels, a thread's execve blocks reads of its /proc/TID/syscall until the node has answered a FLUSH. A file
// on a blocked disk stands for that one here, and this process for the node.
func TestBlockedReadOfACallLeavesTheProcessorFree(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := startHookedCluster(t, 2)
	testfs.WriteFile(t, testfs.MakeDirectory(t, cluster.GetMount(0, "7"))+"/syscall", "-1")
	hookPath := cluster.setHook(cluster.GetNode(1), hook.BeforeDiskRead, "block")
	watchdog := exec.CommandContext(t.Context(), "perl", "-e", "sleep 30; unlink $ARGV[0]", hookPath)
	require.NoError(t, watchdog.Start())
	t.Cleanup(func() { _ = watchdog.Wait() })

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	done := make(chan struct{})
	go func() {
		defer close(done)
		procinfo.NewFake(cluster.GetMount(1)).ReadLatestCall(t.Context(), 7)
	}()
	cluster.waitForPausePoint(cluster.GetNode(1), hook.BeforeDiskRead)
	require.NoError(t, os.Remove(hookPath), "no goroutine ran before the watchdog ended the read")
	<-done
}
