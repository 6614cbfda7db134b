package disk

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIOErrorOfABlockDeviceIsUnsettled(t *testing.T) {
	if unix.Access("/dev/loop-control", unix.W_OK) != nil {
		t.Skip("needs loop devices")
	}
	backing, err := unix.MemfdCreate("backing", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	defer unix.Close(backing)
	require.NoError(t, unix.Ftruncate(backing, 1<<20))
	output, err := exec.Command("losetup", "--find", "--show", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), backing)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	path := strings.TrimSpace(string(output))
	defer func() { require.NoError(t, exec.Command("losetup", "--detach", path).Run()) }()
	device, err := Open(path)
	require.NoError(t, err)
	defer device.Close()
	require.NoError(t, device.CheckWritable())

	_, err = unix.FcntlInt(uintptr(backing), unix.F_ADD_SEALS, unix.F_SEAL_WRITE)
	require.NoError(t, err)
	require.ErrorIs(t, device.WriteAt(AllocateAligned(BlockSize), 0), ErrWriteUnsettled)
	require.NotErrorIs(t, device.WriteAt(AllocateAligned(BlockSize), 1<<20), ErrWriteUnsettled, "a write past the end is never sent")
	device.DisableAIOWrites()
	require.ErrorIs(t, device.WriteAt(AllocateAligned(BlockSize), 0), ErrWriteUnsettled)
}
