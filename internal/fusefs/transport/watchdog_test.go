package transport

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel gives the device number of a removed mount to the next mount. The child process simulates that
// with the number of this process's mount, sends its first blocking notification, and exits.
func TestWatchdogSparesAMountThatReusesTheDeviceNumber(t *testing.T) {
	const numberVariable = "LEASEFS_TEST_REUSED_DEVICE_NUMBER"
	device, err := Mount("test", t.TempDir(), nil, 1<<20)
	require.NoError(t, err)
	defer device.Close()
	if reusedNumber, err := strconv.ParseUint(os.Getenv(numberVariable), 10, 64); err == nil {
		require.NoError(t, device.Unmount())
		device.Number = reusedNumber
		device.InvalidatePageRange(1, 0, 0)
		return
	}
	defer func() { require.NoError(t, device.Unmount()) }()
	for range 5 { // A watchdog can see the end of its input before the signal.
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), numberVariable+"="+strconv.FormatUint(device.Number, 10))
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.Never(t, func() (isAborted bool) {
		device.descriptor.Use(func(number uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(number)}}, 0) // Only POLLERR is reported.
			isAborted = readyCount > 0
		})
		return isAborted
	}, 300*time.Millisecond, 10*time.Millisecond, "the connection was aborted")
}
