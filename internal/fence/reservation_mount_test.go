package fence

import (
	"context"
	"errors"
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
	"golang.org/x/sync/errgroup"
)

func startGuestProcess(t *testing.T, name string, arguments ...string) *os.Process {
	command := exec.Command(name, arguments...)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return command.Process
}

// buildGuestMountCommand returns a command that mounts the volume in namespaces with their own boot ID
// and host name, so that the other nodes take it for a separate host.
func buildGuestMountCommand(t *testing.T, directory, nodeName, diskPath string) []string {
	require.NoError(t, os.WriteFile(filepath.Join(directory, "boot_id"), []byte(uuid.NewString()), 0o600))
	const script = `hostname "$1" && mount -o bind "$0/boot_id" /proc/sys/kernel/random/boot_id && mkdir "$0/mount" &&
		exec leasefs mount "$0/mount" --endpoints 127.0.0.1:2379 --node-name "$1" --disk "$2"`
	return []string{"unshare", "-mu", "sh", "-c", script, directory, nodeName, diskPath}
}

// startGuestNode returns the node's process and a path to its mount.
func startGuestNode(t *testing.T, nodeName, diskPath string) (*os.Process, string) {
	directory := t.TempDir()
	command := buildGuestMountCommand(t, directory, nodeName, diskPath)
	process := startGuestProcess(t, command[0], command[1:]...)
	mount := fmt.Sprintf("/proc/%d/root%s/mount", process.Pid, directory)
	require.Eventually(t, func() bool {
		mounts, err := os.ReadFile(fmt.Sprintf("/proc/%d/mounts", process.Pid))
		return err == nil && strings.Contains(string(mounts), directory+"/mount")
	}, time.Minute, 50*time.Millisecond)
	return process, mount
}

func formatGuestVolume(t *testing.T, unit *logicalUnit) {
	startGuestProcess(t, "leasefs", "store", "serve", "--name", "s", "--initial-cluster", "s=127.0.0.1:2380", "--data-dir", t.TempDir())
	require.Eventually(t, func() bool {
		return exec.Command("leasefs", "format", "--endpoints", "127.0.0.1:2379", "--disk", unit.devices[0].Path()).Run() == nil
	}, time.Minute, time.Second)
}

func TestGuestMountsRecoverPausedAndKilledNode(t *testing.T) {
	unit := createLogicalUnit(t, 4096)
	formatGuestVolume(t, unit)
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
	unit.requireAllPathsFenced(t, 1)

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

func TestGuestMountKeepsBufferedWritesOnAddedPath(t *testing.T) {
	skipUnlessGuest(t, *guestMultipath == multipathMapper)
	unit := exportLogicalUnit(t, 512)
	unit.addHost(t, 0)
	formatGuestVolume(t, unit)
	unit.paths[0][0].switchPath(t, false)
	_, mount := startGuestNode(t, "a", unit.devices[0].Path())
	file, err := os.Create(mount + "/file")
	require.NoError(t, err)
	unit.addPath(t, 0, 0, 2)
	unit.paths[0][1].switchPath(t, false)
	_, err = file.WriteString("buffered")
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func TestGuestMountRefusesCloneOfLiveOrFencedHost(t *testing.T) {
	unit := exportLogicalUnit(t, 512)
	for _, initiator := range []int{0, 0, 1} {
		unit.addHost(t, initiator)
	}
	formatGuestVolume(t, unit)
	requireRefusal := func() {
		output, _ := exec.Command("timeout", append([]string{"30"}, buildGuestMountCommand(t, t.TempDir(), "clone", unit.devices[1].Path())...)...).CombinedOutput()
		require.Contains(t, string(output), ErrSharedInitiator.Error())
	}
	original, _ := startGuestNode(t, "original", unit.devices[0].Path())
	requireRefusal()

	require.NoError(t, original.Signal(syscall.SIGSTOP))
	runCommand(t, "leasefs", "fence", "original", "--endpoints", "127.0.0.1:2379", "--disk", unit.devices[2].Path())
	requireRefusal()
	unit.requireAllPathsFenced(t, 0)

	require.NoError(t, original.Kill())
	runCommand(t, "leasefs", "fence", "original", "--force", "--endpoints", "127.0.0.1:2379")
	_, mount := startGuestNode(t, "clone", unit.devices[1].Path())
	require.NoError(t, os.WriteFile(mount+"/file", []byte("clone"), 0o600))
}

func TestGuestMountHasNoCommandTimeoutWithoutTaskAbortedStatus(t *testing.T) {
	skipUnlessGuest(t, *guestTarget == targetSCSI)
	unit := exportLogicalUnit(t, 512)
	setAttribute(t, unit.getTargetDirectory(), "attrib/emulate_tas", "0")
	for host := range initiatorCount {
		unit.addHost(t, host)
	}
	formatGuestVolume(t, unit)
	startGuestNode(t, "fencer", unit.devices[0].Path())
	_, mount := startGuestNode(t, "writer", unit.devices[1].Path())
	victim, _ := startGuestNode(t, "victim", unit.devices[2].Path())
	require.NoError(t, victim.Kill())

	// Each write stays in the target for up to 100 ms, so one is nearly always in flight.
	ctx, cancel := context.WithCancel(t.Context())
	var load errgroup.Group
	stopLoad := func() error { cancel(); return load.Wait() }
	defer func() { _ = stopLoad() }()
	repeatUntilDone(ctx, &load, func() error {
		return exec.Command("sh", "-c", `fsfreeze -f "$0"; sleep 0.1; fsfreeze -u "$0"`, filepath.Dir(unit.backend.imagePath)).Run()
	})
	for index := range 4 {
		repeatUntilDone(ctx, &load, func() error { return os.WriteFile(fmt.Sprint(mount, "/", index), make([]byte, 1<<20), 0o600) })
	}
	require.Eventually(t, func() bool {
		output, err := exec.Command("leasefs", "status", "--endpoints", "127.0.0.1:2379").Output()
		return err == nil && !strings.Contains(string(output), "victim")
	}, 2*time.Minute, time.Second)
	require.NoError(t, stopLoad())
	for _, path := range unit.paths[1] {
		require.Equal(t, "0x0", readAttribute("/sys/block/"+filepath.Base(path.deviceNode)+"/device/iotmo_cnt"), "command timeouts")
	}
}
