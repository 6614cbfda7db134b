package fence

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
)

func startGuestProcess(t *testing.T, name string, arguments ...string) *os.Process {
	command := exec.Command(name, arguments...)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return command.Process
}

// startGuestNode mounts the volume in a mount namespace with its own boot ID, so that the other
// nodes take it for a separate host. It returns a path to that mount.
func startGuestNode(t *testing.T, nodeName, diskPath string) (*os.Process, string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "boot_id"), []byte(uuid.NewString()), 0o600))
	process := startGuestProcess(t, "unshare", "-m", "sh", "-c",
		`mount -o bind "$0/boot_id" /proc/sys/kernel/random/boot_id && mkdir "$0/mount" &&
		exec leasefs mount "$0/mount" --endpoints 127.0.0.1:2379 --node-name "$1" --disk "$2"`, directory, nodeName, diskPath)
	mount := fmt.Sprintf("/proc/%d/root%s/mount", process.Pid, directory)
	require.Eventually(t, func() bool {
		mounts, err := os.ReadFile(fmt.Sprintf("/proc/%d/mounts", process.Pid))
		return err == nil && strings.Contains(string(mounts), "leasefs")
	}, time.Minute, 50*time.Millisecond)
	return process, mount
}

func TestGuestMountsRecoverPausedAndKilledNode(t *testing.T) {
	unit := createLogicalUnit(t, 4096)
	// The store needs O_DIRECT, which tmpfs lacks before Linux 6.6.
	storeDirectory := filepath.Join(filepath.Dir(createStallableDevice(t).imagePath), "store")
	startGuestProcess(t, "leasefs", "store", "serve", "--name", "s", "--initial-cluster", "s=127.0.0.1:2380", "--data-dir", storeDirectory)
	require.Eventually(t, func() bool {
		return exec.Command("leasefs", "format", "--endpoints", "127.0.0.1:2379", "--disk", unit.devices[0].Path()).Run() == nil
	}, time.Minute, time.Second)
	_, survivorMount := startGuestNode(t, "survivor", unit.devices[0].Path())
	victim, victimMount := startGuestNode(t, "victim", unit.devices[1].Path())
	requireContent := func(path, expected string) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}

	file, err := os.Create(victimMount + "/file")
	require.NoError(t, err)
	_, err = file.WriteString("unpublished data of the victim")
	require.NoError(t, err)
	require.NoError(t, victim.Signal(syscall.SIGSTOP))
	start := time.Now()
	require.NoError(t, os.WriteFile(survivorMount+"/file", []byte("survivor"), 0o600))
	t.Logf("the lock passed on after %s", time.Since(start))
	lastBlockOffset := int64(stallableDeviceSize - disk.BlockSize)
	require.ErrorIs(t, unit.devices[1].WriteAt(disk.AllocateAligned(disk.BlockSize), lastBlockOffset), disk.ErrReservationConflict)

	require.NoError(t, victim.Signal(syscall.SIGCONT))
	require.Error(t, file.Close())
	require.Eventually(t, func() bool {
		return os.WriteFile(victimMount+"/after", []byte("rejoined"), 0o600) == nil
	}, time.Minute, 100*time.Millisecond)
	requireContent(victimMount+"/file", "survivor")

	require.NoError(t, victim.Kill())
	_, restartedMount := startGuestNode(t, "victim", unit.devices[1].Path())
	requireContent(restartedMount+"/after", "rejoined")
	require.NoError(t, os.WriteFile(restartedMount+"/after", []byte("restarted"), 0o600))
	requireContent(survivorMount+"/after", "restarted")
}
