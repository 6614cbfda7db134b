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

// The next node mounts only after the timeout of the takeover, which must not end the search.
func TestSlowWatchdogStillKillsTheHolderOfALock(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "flock")
	hookDirectory := t.TempDir()
	hookPath := filepath.Join(hookDirectory, "all", string(hook.BeforeHolderSearch))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o700))
	require.NoError(t, os.WriteFile(hookPath, []byte("block"), 0o600))
	t.Setenv("LEASEFS_HOOK_DIR", hookDirectory)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	holder := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`touch "$1/lock"; exec 9<"$1/lock"; flock -s 9`))
	cluster.GetNode(0).Kill()
	cluster.Up()
	pausedProcesses, err := filepath.Glob(filepath.Join(hookDirectory, "*.reached"))
	require.NoError(t, err)
	require.Len(t, pausedProcesses, 1)
	require.NoError(t, os.Remove(hookPath))
	holder.RequireKilled()
}

// The hook polls, so the search uses a little CPU time for longer than any timeout, as on an overloaded machine.
func TestSlowSearchMarksNoSyncedLogOfAKilledHolder(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"fence", "crash"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			hookDirectory := t.TempDir()
			hookPath := filepath.Join(hookDirectory, "all", string(hook.DuringHolderSearch))
			require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o700))
			testfs.WriteFile(t, hookPath, "block")
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
			holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_RDONLY)
			holder.Require(flockCall)
			holder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, "log"), Flags: unix.O_CREAT | unix.O_WRONLY | unix.O_APPEND})
			holder.Require(newWriteCall([]byte("synced")))
			holder.Require(fsyncCall)
			if fault == "fence" {
				pauseLockHolder(t, cluster, "lock")
			} else {
				cluster.GetNode(0).Kill()
			}
			holder.Start(newWriteCall([]byte("refused")))
			if holder.RequireBlocked(100 * time.Millisecond); fault == "fence" {
				cluster.GetNode(0).Resume()
			}
			time.Sleep(8 * time.Second)
			require.Empty(t, listLossCauses(t, cluster))
			holder.RequireBlocked(100 * time.Millisecond)
			require.NoError(t, os.Remove(hookPath))
			holder.RequireKilled()
			cluster.Up()
			testfs.WaitForService(t, cluster.GetMount(0))
			require.Empty(t, listLossCauses(t, cluster))
			testfs.RequireContent(t, cluster.GetMount(1, "log"), "synced")
		})
	}
}
