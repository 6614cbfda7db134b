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

func TestFormerHoldersWriteBeforeTheRejoinMarksNoRewrittenFile(t *testing.T) {
	t.Parallel()
	cluster, hookPath := startClusterWithBlockedRejoin(t)
	holder := openOutputUnderLock(t, cluster, "data")
	holder.Require(fsyncCall)

	cluster.GetNode(0).Pause()
	successor := testfs.OpenInProcess(t, cluster.GetMount(1, "data.lock"), unix.O_RDONLY)
	successor.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "complete")
	requireRefusedWritesBeforeRejoin(t, cluster, hookPath, holder)

	testfs.RequireContent(t, cluster.GetMount(1, "data"), "complete")
	err := unix.Rename(cluster.GetMount(1, "data"), cluster.GetMount(1, "published"))
	if err != nil {
		require.Equal(t, unix.EIO, err)
	}
	knownbug.ExpectIntermittentFailure(t, err)
}

func TestLockHoldersRefusedWriteMarksAFileThatAnotherNodeHasChanged(t *testing.T) {
	t.Parallel()
	cluster, hookPath := startClusterWithBlockedRejoin(t)
	holders := []*testfs.Process{
		openOutputUnderLock(t, cluster, "written"), openOutputUnderLock(t, cluster, "touched"), openOutputUnderLock(t, cluster, "synced"),
	}
	holders[2].Require(fsyncCall)
	otherWriter := testfs.OpenInProcess(t, cluster.GetMount(1, "written"), unix.O_WRONLY)
	otherWriter.Require(newWriteCall([]byte("F")))
	otherWriter.Require(closeCall)
	require.NoError(t, os.Chtimes(cluster.GetMount(1, "touched"), time.Unix(1, 0), time.Unix(1, 0)))

	cluster.GetNode(0).Pause()
	successor := testfs.OpenInProcess(t, cluster.GetMount(1, "written.lock"), unix.O_RDONLY)
	successor.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	requireRefusedWritesBeforeRejoin(t, cluster, hookPath, holders...)

	require.Equal(t, map[string]string{"/written": "writes-lost", "/touched": "writes-lost", "/synced": "writes-lost"}, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "written"), cluster.GetMount(1, "published")))
}

// openOutputUnderLock starts a process on node 0 that locks name+".lock", and creates and writes name.
func openOutputUnderLock(t *testing.T, cluster *harness.Cluster, name string) *testfs.Process {
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, name+".lock"), unix.O_CREAT|unix.O_RDONLY)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	holder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, name), Flags: unix.O_CREAT | unix.O_WRONLY})
	holder.Require(newWriteCall([]byte("first")))
	return holder
}

// requireRefusedWritesBeforeRejoin resumes the fenced node 0. Each of writers writes before its rejoin, and closes its file after it.
func requireRefusedWritesBeforeRejoin(t *testing.T, cluster *harness.Cluster, hookPath string, writers ...*testfs.Process) {
	cluster.GetNode(0).Resume()
	waitForBlockedRejoin(t, hookPath)
	for _, writer := range writers {
		writer.RequireErrno(unix.EIO, newWriteCall([]byte("refused")))
	}
	require.NoError(t, os.Remove(hookPath))
	harness.WaitUntil(t, "the rejoin", func() bool { return os.Mkdir(cluster.GetMount(0, "directory"), 0o755) == nil })
	for _, writer := range writers {
		writer.RequireErrno(unix.EIO, closeCall)
	}
}
