package promises

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// A close cannot be repeated, so it must report its outcome even if a signal arrives while it waits.
func TestSignalDoesNotHideTheOutcomeOfAClose(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	file, err := os.Create(cluster.GetMount(0, "file"))
	require.NoError(t, err)
	_, err = file.WriteString("data")
	require.NoError(t, err)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, replica := unix.Gettid(), cluster.GetReplica(0)
	replica.Pause()
	defer time.AfterFunc(100*time.Millisecond, func() { _ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) }).Stop()
	defer time.AfterFunc(3500*time.Millisecond, replica.Resume).Stop()
	require.NotErrorIs(t, file.Close(), unix.EINTR)
}

// A shell gets SIGCHLD at any time, and does not expect EINTR from the open of a redirection.
func TestSignalDoesNotFailACallThatWaitsForAFence(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "file"), unix.O_CREAT|unix.O_WRONLY)
	holder.Require(newWriteCall([]byte("buffered")))
	cluster.GetNode(0).Kill()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := unix.Gettid()
	defer time.AfterFunc(100*time.Millisecond, func() { _ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) }).Stop()
	require.NoError(t, unix.Truncate(cluster.GetMount(1, "file"), 1))
}
