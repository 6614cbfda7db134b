package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH discards all unsynced data and metadata.
const (
	ext4ShutdownRequest = 0x8004587d
	ext4NoLogFlush      = 2
)

// All replicas share one ext4 file system on a loop device, which loses power under load.
func TestHistoryIsLinearizableAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	if unix.Access("/dev/loop-control", unix.W_OK) != nil || os.Geteuid() != 0 {
		t.Skip("needs root and loop devices")
	}
	image, mount := filepath.Join(t.TempDir(), "image"), t.TempDir()
	harness.RunProgram(t, nil, "mkfs.ext4", "-q", "-E", "lazy_journal_init=1", image, "512M").RequireSuccess(t)
	mountImage := func() { harness.RunProgram(t, nil, "mount", "-o", "loop", image, mount).RequireSuccess(t) }
	mountImage()
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH)) })
	cluster := newCluster(t, 3, stressEnvironment...)
	for _, replica := range cluster.replicas {
		replica.directory = filepath.Join(mount, replica.name)
	}
	cluster.startAll()
	load := startRegisterLoad(cluster)
	for range 5 {
		load.waitForWrites()
		for _, replica := range cluster.replicas {
			replica.process.Pause()
		}
		unsynced := filepath.Join(mount, "unsynced")
		require.NoError(t, os.WriteFile(unsynced, []byte("content"), 0o600))
		root, err := os.Open(mount)
		require.NoError(t, err)
		require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), ext4ShutdownRequest, ext4NoLogFlush))
		require.NoError(t, root.Close())
		for _, replica := range cluster.replicas {
			replica.process.Kill()
		}
		harness.WaitUntil(t, "the file system is unmounted", func() bool { return unix.Unmount(mount, 0) == nil })
		mountImage()
		content, _ := os.ReadFile(unsynced)
		require.Empty(t, content, "the power loss must discard unsynced data")
		require.NoError(t, os.RemoveAll(unsynced))

		// A majority must have every acknowledged write, and must not need the third replica.
		cluster.startReplica(cluster.replicas[0])
		cluster.startReplica(cluster.replicas[1])
		load.waitForWrites()
		cluster.startReplica(cluster.replicas[2])
		cluster.waitUntilHealthy()
	}
	load.stopAndCheck()
}
