package promises

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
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
	writer.RequireErrno(unix.EIO, newWriteCall([]byte("refused")))
	synchronousWriter.RequireErrno(unix.EIO, newWriteCall([]byte("refused")))
	require.NoError(t, os.Remove(hookPath))
	harness.WaitUntil(t, "the rejoin", func() bool { return os.Mkdir(cluster.GetMount(0, "directory"), 0o755) == nil })

	writer.RequireErrno(unix.EIO, newWriteCall([]byte("after the gap")))
	writer.RequireErrno(unix.EIO, closeCall)
	synchronousWriter.Require(newWriteCall([]byte("repeated")))
	require.Equal(t, map[string]string{"/output": "writes-lost"}, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "published")))
}

func TestWriteAfterALostLockFailsItsDescriptorAndMarksOnlyAnOutput(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "existing"), "saved")
	holder := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`cd "$1"; exec 6>output 7>rewritten 8>>existing 9>lock; flock 9
		echo first >&6; echo first >&7; sync output rewritten`))
	fenceLockHolder(t, cluster, "lock")
	testfs.WriteFile(t, cluster.GetMount(1, "rewritten"), "complete")

	writes := []string{"echo lost >&6", "echo lost >&7", "echo lost >&8"}
	for _, write := range writes {
		require.Contains(t, holder.Execute(write), "Input/output error", write)
	}
	holder.Execute("exec 9>&-")
	require.Empty(t, holder.Execute("mkdir directory"), "after the close of the locked file")
	for _, write := range writes {
		require.Contains(t, holder.Execute(write), "Input/output error", "%s after the gap", write)
	}
	holder.Execute("exec 6>&- 7>&- 8>&-")
	require.Equal(t, map[string]string{"/output": "writes-lost"}, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "published")))
}

// refuseFormerHoldersWrites has node 0 refuse two writes between its fence and its rejoin: one to "output", and one through
// a descriptor with flags to "data", which the next holder has rewritten.
func refuseFormerHoldersWrites(t *testing.T, flags int) *harness.Cluster {
	cluster, hookPath := startClusterWithBlockedRejoin(t)
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_RDONLY)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	holder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, "data"), Flags: unix.O_CREAT | flags})
	holder.Require(newWriteCall([]byte("old")))
	holder.Require(fsyncCall)
	outputHolder := testfs.OpenInProcess(t, cluster.GetMount(0, "other-lock"), unix.O_CREAT|unix.O_RDONLY)
	outputHolder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	outputHolder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, "output"), Flags: unix.O_CREAT | unix.O_WRONLY})
	outputHolder.Require(newWriteCall([]byte("first")))
	outputHolder.Require(fsyncCall)

	cluster.GetNode(0).Pause()
	successor := testfs.OpenInProcess(t, cluster.GetMount(1, "lock"), unix.O_RDONLY)
	successor.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "complete")
	cluster.GetNode(0).Resume()
	waitForBlockedRejoin(t, hookPath)
	holder.RequireErrno(unix.EIO, newWriteCall([]byte("refused")))
	outputHolder.RequireErrno(unix.EIO, newWriteCall([]byte("refused")))
	require.NoError(t, os.Remove(hookPath))
	harness.WaitUntil(t, "the rejoin", func() bool { return os.Mkdir(cluster.GetMount(0, "directory"), 0o755) == nil })
	holder.RequireErrno(unix.EIO, closeCall)
	outputHolder.RequireErrno(unix.EIO, closeCall)

	testfs.RequireContent(t, cluster.GetMount(1, "data"), "complete")
	return cluster
}

func TestFormerHoldersWriteBeforeTheRejoinMarksNoRewrittenFile(t *testing.T) {
	t.Parallel()
	cluster := refuseFormerHoldersWrites(t, unix.O_WRONLY)
	require.Equal(t, map[string]string{"/output": "writes-lost"}, listLossCauses(t, cluster))
	require.NoError(t, unix.Rename(cluster.GetMount(1, "data"), cluster.GetMount(1, "published")))
}

func TestFormerHoldersAppendBeforeTheRejoinMarksNoRewrittenFile(t *testing.T) {
	t.Parallel()
	cluster := refuseFormerHoldersWrites(t, unix.O_WRONLY|unix.O_APPEND)
	err := unix.Rename(cluster.GetMount(1, "data"), cluster.GetMount(1, "published"))
	if err != nil {
		require.Equal(t, unix.EIO, err)
	}
	knownbug.ExpectIntermittentFailure(t, err)
}
