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

// startClusterWithBlockedRejoin starts two nodes, which do not rejoin after a fence while hookPath exists.
func startClusterWithBlockedRejoin(t *testing.T) (cluster *harness.Cluster, hookPath string) {
	hookDirectory := t.TempDir()
	hookPath = filepath.Join(hookDirectory, "all", string(hook.BeforeRejoin))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o755))
	testfs.WriteFile(t, hookPath, "block")
	cluster = harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	t.Cleanup(func() { _ = os.Remove(hookPath) })
	return cluster, hookPath
}

func waitForBlockedRejoin(t *testing.T, hookPath string) {
	hookDirectory := filepath.Dir(filepath.Dir(hookPath))
	harness.WaitUntil(t, "the end of the fenced session", func() bool {
		paths, err := filepath.Glob(filepath.Join(hookDirectory, "*."+string(hook.BeforeRejoin)+".reached"))
		return err == nil && len(paths) > 0
	})
}

func TestWriteBetweenAFenceAndTheRejoinMarksTheFile(t *testing.T) {
	t.Parallel()
	cluster, hookPath := startClusterWithBlockedRejoin(t)
	writer := startBufferedWriter(t, cluster.GetMount(0, "output"))
	writer.Require(fsyncCall)
	synchronousWriter := testfs.OpenInProcess(t, cluster.GetMount(0, "synchronous"), unix.O_CREAT|unix.O_WRONLY|unix.O_DSYNC)
	synchronousWriter.Require(newWriteCall([]byte("saved")))

	cluster.GetNode(0).Pause()
	require.NoError(t, os.Chmod(cluster.GetMount(1, "output"), 0o600), "the change that waits for the fence")
	cluster.GetNode(0).Resume()
	waitForBlockedRejoin(t, hookPath)
	writers := map[string]*testfs.Process{"output": writer, "synchronous": synchronousWriter}
	for _, process := range writers {
		process.Start(newWriteCall([]byte("refused")))
		process.RequireBlocked(200 * time.Millisecond) // Only the next incarnation can store the mark.
	}
	require.NoError(t, os.Remove(hookPath))
	for name, process := range writers {
		require.Equal(t, unix.EIO, process.WaitResult().Errno, name)
		requireRefusedRename(t, cluster, 1, name)
	}
	harness.WaitUntil(t, "the rejoin", func() bool { return os.Mkdir(cluster.GetMount(0, "directory"), 0o755) == nil })

	writer.RequireErrno(unix.EIO, newWriteCall([]byte("after the gap")))
	writer.RequireErrno(unix.EIO, closeCall)
	synchronousWriter.Require(newWriteCall([]byte("repeated")))
	require.Equal(t, map[string]string{"/output": "writer-died", "/synchronous": "writer-died"}, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "published")))
}
