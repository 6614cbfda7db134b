package promises

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
