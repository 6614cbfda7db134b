package fusefs

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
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

// An empty local file stands for the kernel's copy with the old size.
func TestStoreErrorFailsTheUpdateOfTheKernelSize(t *testing.T) {
	local, err := os.Create(t.TempDir() + "/file")
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	old := readKernelCopy(local.Name())
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: vfs.CachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		require.NoError(t, fs.Close(ctx))
		o := &operations{fs: fs, server: &Server{device: &transport.Device{Number: old.device}}}

		file := vfs.Attributes{Inode: old.inode, Size: 1, Mode: old.mode, UID: old.uid, GID: old.gid}
		isCurrent, err := o.applyAttributes(ctx, uint32(os.Getpid()), &file, func(uint64) bool { return true })
		require.ErrorIs(t, err, kv.ErrFenced)
		require.False(t, isCurrent)
	})
}
