package fence

import (
	"bufio"
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
)

// stallDuration is how long a test keeps a write in flight while a fence is running.
const stallDuration = 500 * time.Millisecond

// controlTimeout limits an operation that must not wait for that write. It is below the timeout in stallWrites.
const controlTimeout = 10 * time.Second

// stallableDeviceSize is just over the minimum for XFS.
const stallableDeviceSize = 320 << 20

func runCommand(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
	return strings.TrimSpace(string(output))
}

func mountFileSystem(t *testing.T, arguments ...string) string {
	t.Helper()
	directory := t.TempDir()
	runCommand(t, "mount", append(arguments, directory)...)
	t.Cleanup(func() { runCommand(t, "umount", "-l", directory) })
	return directory
}

// stallableDevice is a loop device whose writes stay in flight while the file system that holds its
// image is frozen.
type stallableDevice struct {
	path, imagePath string
}

func createStallableDevice(t *testing.T) stallableDevice {
	t.Helper()
	outerImagePath := filepath.Join(t.TempDir(), "outer")
	require.NoError(t, disk.CreateFile(outerImagePath, 512<<20, false))
	runCommand(t, "mke2fs", "-q", "-F", "-b", "4096", "-i", "1048576", outerImagePath)
	imagePath := filepath.Join(mountFileSystem(t, "-t", "ext4", "-o", "loop", outerImagePath), "image")
	require.NoError(t, disk.CreateFile(imagePath, stallableDeviceSize, false))
	path := attachLoopDevice(t, imagePath)
	t.Cleanup(func() { runCommand(t, "losetup", "-d", path) })
	return stallableDevice{path: path, imagePath: imagePath}
}

// attachLoopDevice finds and attaches a free device in one command, so that no other process takes it in
// between. It looks the device up in sysfs, because the guest's losetup has no --show.
func attachLoopDevice(t *testing.T, imagePath string) (devicePath string) {
	t.Helper()
	runCommand(t, "losetup", "-f", imagePath)
	imagePath, err := filepath.EvalSymlinks(imagePath)
	require.NoError(t, err)
	directories, err := filepath.Glob("/sys/block/loop*")
	require.NoError(t, err)
	index := slices.IndexFunc(directories, func(directory string) bool {
		backingFile, err := os.ReadFile(directory + "/loop/backing_file")
		return err == nil && string(backingFile) == imagePath+"\n"
	})
	require.NotEqual(t, -1, index, "no loop device has the backing file %q", imagePath)
	return "/dev/" + filepath.Base(directories[index])
}

// stallWrites freezes the image until resume is called. A separate process holds the freeze and
// ends it after a timeout, so that it cannot outlast a killed test.
func (d stallableDevice) stallWrites(t *testing.T) (resume func()) {
	t.Helper()
	command := exec.Command("sh", "-c", `fsfreeze --freeze "$0" && echo && timeout 20 cat; fsfreeze --unfreeze "$0"`, filepath.Dir(d.imagePath))
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	resume = sync.OnceFunc(func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) })
	t.Cleanup(resume)
	_, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return resume
}

func (d stallableDevice) waitForStalledWrites(t *testing.T, minimumCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		counts, err := os.ReadFile(filepath.Join("/sys/block", filepath.Base(d.path), "inflight"))
		if err != nil {
			return false
		}
		writeCount, err := strconv.Atoi(strings.Fields(string(counts))[1])
		return err == nil && writeCount >= minimumCount
	}, 10*time.Second, time.Millisecond)
}

// returnsDuringStall runs operation, calls resume after stallDuration, and reports whether operation
// had returned by then.
func returnsDuringStall(t *testing.T, resume func(), operation func() error) bool {
	t.Helper()
	return returnsWithin(t, stallDuration, resume, operation)
}

// returnsWithin is returnsDuringStall with a timeout in place of stallDuration. It calls resume as soon as operation has returned.
func returnsWithin(t *testing.T, timeout time.Duration, resume func(), operation func() error) bool {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- operation() }()
	for start := time.Now(); len(result) == 0 && time.Since(start) < timeout; {
		time.Sleep(time.Millisecond)
	}
	hasReturned := len(result) > 0
	resume()
	require.NoError(t, <-result)
	return hasReturned
}

func TestBarrierDrainsStalledWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the tests that run programs")
	}
	if _, err := os.Stat("/dev/loop-control"); err != nil || exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("needs loop devices and the privilege to mount")
	}
	for _, test := range []struct {
		name, formatCommand, mountOptions string
		isOverlay                         bool
	}{
		{"ext4", "mkfs.ext4", "defaults", false},
		{"xfs", "mkfs.xfs", "defaults", false},
		{"btrfs", "mkfs.btrfs", "defaults", false},
		// Btrfs starts a write with RWF_NOWAIT only if it needs no copy.
		{"btrfs without copy-on-write", "mkfs.btrfs", "nodatacow", false},
		{"overlayfs", "mkfs.ext4", "defaults", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			if _, err := exec.LookPath(test.formatCommand); err != nil {
				t.Skip(err)
			}
			loop := createStallableDevice(t)
			// Given a device, mkfs.xfs would stat every mount point, and block on the stopped nodes of other tests.
			runCommand(t, test.formatCommand, "-q", loop.imagePath)
			directory := mountFileSystem(t, "-o", test.mountOptions, loop.path)
			if test.isOverlay {
				t.Chdir(directory)
				runCommand(t, "mkdir", "lower", "upper", "work")
				directory = mountFileSystem(t, "-t", "overlay", "-o", "lowerdir=lower,upperdir=upper,workdir=work", "overlay")
			}
			device := createDisk(t, directory)
			method := createMethod(t, Config{}, device).(*fileMethod)

			truncateOnly := func(victim Identity) error {
				return method.applyToLiveWriter(t.Context(), victim, func(_ fileTarget, path string) error { return os.Truncate(path, 0) })
			}
			fenceVictim := func(victim Identity) error { return method.Fence(t.Context(), victim) }
			require.False(t, landsAfterCutOff(t, loop, device, stallDuration, fenceVictim), "a write into a hole")
			clearLateWrite := func() { require.NoError(t, device.WriteAt(disk.AllocateAligned(disk.BlockSize), lateWriteOffset)) }
			clearLateWrite()
			require.True(t, landsAfterCutOff(t, loop, device, controlTimeout, truncateOnly), "negative control: truncation without the barrier")
			clearLateWrite()
			require.False(t, landsAfterCutOff(t, loop, device, stallDuration, fenceVictim), "an overwrite")
		})
	}
}

// landsAfterCutOff reports whether cutOff returns within timeout, before a write that is in flight reaches the disk.
func landsAfterCutOff(t *testing.T, loop stallableDevice, device *disk.Device, timeout time.Duration, cutOff func(victim Identity) error) bool {
	t.Helper()
	require.NoError(t, device.WriteAt(disk.AllocateAligned(disk.BlockSize), 0))
	runCommand(t, "sync", "--file-system", device.Path())
	victim := startVictim(t, waitBeforeSystemCall, device)
	resume := loop.stallWrites(t)
	require.NoError(t, victim.input.Close())
	loop.waitForStalledWrites(t, 1)
	// The loop device may have been busy with the file system's own writes instead.
	time.Sleep(stallDuration)
	hasReturned := returnsWithin(t, timeout, resume, func() error { return cutOff(victim.identity) })
	victim.resumeAndWait(t)
	require.True(t, bytes.HasPrefix(readDisk(t, device, lateWriteOffset, disk.BlockSize), []byte("late")), "the write was not in flight")
	return hasReturned
}
