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
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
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
		fs, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
		require.NoError(t, err)
		require.NoError(t, fs.Close(ctx))
		o := &operations{fs: fs, server: &Server{proc: procinfo.Host, device: &transport.Device{Number: old.device}}}
		o.server.operations = o

		file := vfs.Attributes{Inode: old.inode, Size: 1, Mode: old.mode, UID: old.uid, GID: old.gid}
		isCurrent, err := o.applyAttributes(ctx, uint32(os.Getpid()), &file, kernelcopy.KernelUpdate{NeedsSize: func(uint64) bool { return true }})
		require.ErrorIs(t, err, kv.ErrFenced)
		require.False(t, isCurrent)
	})
}

// resizedFile is a file whose size another node has raised from 0 to 1. The empty file local, which has the same inode number,
// stands for the kernel's copy, and its descriptor for the only path to it.
type resizedFile struct {
	*operations
	t          *testing.T
	volume     *memvolume.Volume
	local      *os.File
	attributes vfs.Attributes
}

// runWithResizedFile runs test in a bubble, which needs an idleIsolatedThreads of its own.
func runWithResizedFile(t *testing.T, test func(t *testing.T, f *resizedFile)) {
	original := idleIsolatedThreads
	defer func() { idleIsolatedThreads = original }()
	synctest.Test(t, func(t *testing.T) {
		idleIsolatedThreads = make(chan isolatedTask)
		test(t, createResizedFile(t))
	})
}

func createResizedFile(t *testing.T) *resizedFile {
	local, err := os.Create(t.TempDir() + "/file")
	require.NoError(t, err)
	t.Cleanup(func() { _ = local.Close() })
	v, old := memvolume.Format(t, 4), readKernelCopy(local.Name())
	fs, err := vfs.Start(t.Context(), vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
	require.NoError(t, err)
	t.Cleanup(func() { _ = fs.Close(context.Background()) })
	server := &Server{proc: procinfo.Host, device: &transport.Device{Number: old.device}, mountPoint: t.TempDir()}
	server.operations = &operations{fs: fs, server: server}
	f := &resizedFile{operations: server.operations, t: t, volume: v, local: local}
	for size := range uint64(2) {
		f.putRecord(meta.Inode{Number: old.inode, Size: size, Mode: old.mode, UID: old.uid, GID: old.gid, Links: 1})
		f.attributes, err = fs.GetAttributes(t.Context(), old.inode)
		require.NoError(t, err)
		require.Equal(t, size, f.attributes.Size)
	}
	return f
}

func (f *resizedFile) putRecord(record meta.Inode) {
	var operation kv.Operation
	meta.PutInode(&operation, &record)
	_, err := f.volume.Client.Apply(f.t.Context(), &operation)
	require.NoError(f.t, err)
}

// finishStat is the last step of a GETATTR that has read attributes.
func (f *resizedFile) finishStat() error {
	return f.updateKernelCopyForUse(f.t.Context(), uint32(os.Getpid()), &f.attributes, func() kernelcopy.AttributeUse { return kernelcopy.UseInStat })
}

func TestStatFailsIfItsFileIsReclaimedDuringTheSizeUpdate(t *testing.T) {
	runWithResizedFile(t, func(t *testing.T, f *resizedFile) {
		f.putRecord(meta.Inode{Number: f.attributes.Inode})
		require.ErrorIs(t, f.finishStat(), unix.ESTALE)
	})
}

func TestStatWithoutAPathReturnsNoOldSize(t *testing.T) {
	runWithResizedFile(t, func(t *testing.T, f *resizedFile) {
		require.NoError(t, f.local.Close())
		require.ErrorIs(t, f.finishStat(), unix.ESTALE)
	})
}

// No later request can update the kernel's size before a truncation, so the stat must.
func TestStatBeforeAFenceReturnsNoOldSize(t *testing.T) {
	runWithResizedFile(t, func(t *testing.T, f *resizedFile) {
		require.NoError(t, f.fs.Close(t.Context()))
		require.ErrorIs(t, f.finishStat(), kv.ErrFenced)
	})
}
