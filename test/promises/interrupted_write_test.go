package promises

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

// stdio drops its buffer after EINTR, and continues with the next one.
func TestHandledSignalDoesNotEndAWriteWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	path := cluster.GetMount(0, "file")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0) // Package os would repeat the write.
	require.NoError(t, err)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, replica := unix.Gettid(), cluster.GetReplica(0)
	replica.Pause()
	defer time.AfterFunc(100*time.Millisecond, func() { _ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) }).Stop()
	defer time.AfterFunc(12*time.Second, replica.Resume).Stop()
	_, err = unix.Write(descriptor, []byte("new"))
	replica.Resume()
	closeErr := unix.Close(descriptor)
	require.NoError(t, err)
	require.NoError(t, closeErr)
}
