package fusefs

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// The test acts as the isolated thread, which starts the stat only after the caller has closed its descriptor.
func TestCancelledRefreshKeepsItsFile(t *testing.T) {
	original := idleIsolatedThreads
	idleIsolatedThreads = make(chan isolatedTask, 1)
	defer func() { idleIsolatedThreads = original }()
	descriptor, err := unix.Open(t.TempDir(), unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	_, err = refreshKernelCopy(ctx, procinfo.Host.GetDescriptorPath(uint32(os.Getpid()), descriptor))
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, unix.Close(descriptor))
	task := <-idleIsolatedThreads
	err = task.run()
	task.done <- err
	<-task.exiting
	require.NoError(t, err)
}
