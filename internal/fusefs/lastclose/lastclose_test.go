package lastclose_test

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/lastclose"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// openFile returns a writable descriptor, and a File that takes it for one on the device of its mount plus deviceOffset.
func openFile(t testing.TB, deviceOffset uint64) (*os.File, *lastclose.File) {
	descriptor, err := os.Create(t.TempDir() + "/output")
	require.NoError(t, err)
	var status unix.Statx_t
	require.NoError(t, unix.Statx(int(descriptor.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_MNT_ID, &status))
	device, isKnown := procinfo.Host.NewMountTable(getProcessID()).FindDevice(status.Mnt_id)
	require.True(t, isKnown)
	file := new(lastclose.File)
	file.Open(procinfo.Host, getProcessID(), device+deviceOffset, status.Ino)
	return descriptor, file
}

// singleOpen is the lastclose.Matcher of a file that is open once.
type singleOpen struct{}

func (singleOpen) MayHaveOwn(uint32, []procinfo.WritableDescriptor) bool { return true }

func isLastClose(file *lastclose.File, closer uint32) bool {
	isLast, endClose := file.IsLastClose(procinfo.Host, closer, singleOpen{}, func(<-chan struct{}) {})
	endClose()
	return isLast
}

func getProcessID() uint32 { return uint32(os.Getpid()) }

func startChild(t *testing.T, output *os.File) *exec.Cmd {
	child := exec.CommandContext(t.Context(), "sleep", "1000")
	if output != nil {
		child.Stdout = output
	}
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The end of the test has killed it.
	return child
}

func TestDescriptorsOfTheCloser(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	descriptor, file := openFile(t, 0)
	require.False(t, isLastClose(file, uint32(unix.Gettid())))
	reader, err := os.Open(descriptor.Name())
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, descriptor.Close())
	require.False(t, isLastClose(file, 0), "an unknown closer")
	require.True(t, isLastClose(file, uint32(unix.Gettid())))
}

func TestSameInodeNumberOnAnotherDevice(t *testing.T) {
	descriptor, file := openFile(t, 1)
	defer descriptor.Close()
	require.True(t, isLastClose(file, getProcessID()))
}

func TestOpenerKeepsTheFileAfterTheCloseOfAChild(t *testing.T) {
	descriptor, file := openFile(t, 0)
	defer descriptor.Close()
	require.False(t, isLastClose(file, uint32(startChild(t, nil).Process.Pid)))
}

func TestChildKeepsTheFileAfterTheCloseOfItsOpener(t *testing.T) {
	descriptor, file := openFile(t, 0)
	holder, sibling := startChild(t, descriptor), startChild(t, nil)
	require.NoError(t, descriptor.Close())
	require.False(t, isLastClose(file, getProcessID()))
	require.False(t, isLastClose(file, uint32(sibling.Process.Pid)))
	require.NoError(t, holder.Process.Kill())
	require.Error(t, holder.Wait())
	require.True(t, isLastClose(file, uint32(sibling.Process.Pid)))
}

func TestParentKeepsTheFileAfterTheEndOfItsOpener(t *testing.T) {
	file := new(lastclose.File)
	descriptor, _ := openFile(t, 0)
	defer descriptor.Close()
	var status unix.Statx_t
	require.NoError(t, unix.Statx(int(descriptor.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_MNT_ID, &status))
	device, _ := procinfo.Host.NewMountTable(getProcessID()).FindDevice(status.Mnt_id)
	opener := startChild(t, nil)
	file.Open(procinfo.Host, uint32(opener.Process.Pid), device, status.Ino)
	require.NoError(t, opener.Process.Kill())
	require.Error(t, opener.Wait())
	require.False(t, isLastClose(file, uint32(startChild(t, nil).Process.Pid)))
}

func BenchmarkLastClose(b *testing.B) {
	for _, descriptorCount := range []int{0, 200} {
		b.Run(fmt.Sprint(descriptorCount, " more descriptors"), func(b *testing.B) {
			other, err := os.Open(os.DevNull)
			require.NoError(b, err)
			defer other.Close()
			child := exec.CommandContext(b.Context(), "sleep", "1000")
			child.ExtraFiles = slices.Repeat([]*os.File{other}, descriptorCount)
			require.NoError(b, child.Start())
			b.Cleanup(func() { _ = child.Wait() }) // The end of the benchmark has killed it.
			for closer := uint32(child.Process.Pid); b.Loop(); {
				file := new(lastclose.File)
				file.Open(procinfo.Host, closer, 1, 1<<40)
				require.True(b, isLastClose(file, closer))
			}
		})
	}
}
