package store_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH discards all unsynced data and metadata.
const (
	ext4ShutdownRequest = 0x8004587d
	ext4NoLogFlush      = 2
)

// FIFREEZE and FITHAW block and release all writes to a file system.
const (
	freezeRequest = 0xc0045877
	thawRequest   = 0xc0045878
)

// mountLoopDisk mounts a new ext4 file system, and returns a function that mounts it again.
func mountLoopDisk(t *testing.T) (mount string, mountImage func()) {
	if unix.Access("/dev/loop-control", unix.W_OK) != nil || os.Geteuid() != 0 {
		t.Skip("needs root and loop devices")
	}
	image, mount := filepath.Join(t.TempDir(), "image"), t.TempDir()
	harness.RunProgram(t, nil, "mkfs.ext4", "-q", "-E", "lazy_journal_init=1", image, "512M").RequireSuccess(t)
	mountImage = func() { harness.MountImageCopy(t, image, mount) }
	mountImage()
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH)) })
	return mount, mountImage
}

func controlFileSystem(t *testing.T, mount string, request uint, argument int) {
	root, err := os.Open(mount)
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, unix.IoctlSetPointerInt(int(root.Fd()), request, argument))
}

func TestLeaderWithHungDiskIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3)
	for _, replica := range cluster.replicas {
		mount, _ := mountLoopDisk(t)
		replica.directory = filepath.Join(mount, "data")
	}
	cluster.startAll()
	load := startRegisterLoad(cluster)
	load.waitForWrites()
	leader, _ := cluster.findRoles()
	func() {
		controlFileSystem(t, leader.directory, freezeRequest, 0)
		defer controlFileSystem(t, leader.directory, thawRequest, 0)
		load.waitForWrites()
	}()
	load.stopAndCheck()
}

// All replicas share one file system, which loses power under load.
func TestHistoryIsLinearizableAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	mount, mountImage := mountLoopDisk(t)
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
		controlFileSystem(t, mount, ext4ShutdownRequest, ext4NoLogFlush)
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

func TestReplicaExitsWhenItCannotWriteItsState(t *testing.T) {
	t.Parallel()
	replica := startCluster(t, 1, stressEnvironment...).replicas[0]
	directories, err := filepath.Glob(filepath.Join(replica.directory, "state-*"))
	require.NoError(t, err)
	require.Len(t, directories, 1)
	require.NoError(t, os.Rename(directories[0], filepath.Join(replica.directory, "moved")))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	// An earlier entry can cause the checkpoint, and with it the exit, before this one is answered.
	_, _ = newStockClient(t, nil, replica.clientAddress).Put(ctx, "key", "value")
	replica.process.WaitForExit()
	require.Contains(t, replica.process.ReadLog(), "cannot maintain the state")
}
