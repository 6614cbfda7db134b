package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

// The ext4 ioctl that stops a file system, and its flag for discarding all that is not synced.
const (
	ext4Shutdown          = 0x8004587d
	ext4ShutdownNoLogSync = 2
)

// TestPowerLoss puts the disk file and the replicas' data on an ext4 image, and stops that file
// system under load without flushing it. What was written but not synced is lost, which kill -9
// alone never causes.
func TestPowerLoss(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting an ext4 image needs root")
	}
	if runInOwnProcess(t) {
		return
	}
	directory := harness.CreateDirectory(t)
	image, mount := filepath.Join(directory, "image"), filepath.Join(directory, "ext4")
	// The long commit interval keeps ext4 from syncing what the product did not ask it to.
	mountImage := func() { harness.MountImageCopy(t, image, mount, "-o", "commit=600") }
	require.NoError(t, os.Mkdir(mount, 0o755))
	harness.RunProgram(t, nil, "mkfs.ext4", "-q", "-E", "lazy_journal_init=1", image, "2G").RequireSuccess(t)
	mountImage()
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH)) })

	c := startCluster(t, clusterOptions{nodeCount: 3, dataDirectory: mount})
	r := c.startRound(c.buildHistoryCommand(), "round", *seedFlag)
	r.waitForEveryWorkload()
	for range 2 {
		time.Sleep(4 * time.Second)
		unsyncedPath := filepath.Join(mount, "unsynced")
		r.restartEverything(func() error {
			require.NoError(t, os.WriteFile(unsyncedPath, []byte("data"), 0o644))
			root, err := os.Open(mount)
			require.NoError(t, err)
			require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, ext4ShutdownNoLogSync))
			require.NoError(t, root.Close())
			require.NoError(t, waitUntil("unmount of the image", waitTimeout, func() bool { return unix.Unmount(mount, 0) == nil }))
			mountImage()
			require.NoFileExists(t, unsyncedPath, "the shutdown must discard unsynced writes")
			return nil
		})
	}
	r.requireCleanEnd(c.nodes[0])
}
