package promises

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func skipWithoutLoopDevices(t *testing.T) {
	t.Helper()
	if err := transport.CheckSyncSupport(); err != nil {
		t.Skipf("a mount learns of syncs only with a loop device: %v", err)
	}
}

func TestSyncfsPublishesOpenFiles(t *testing.T) {
	t.Parallel()
	_, a, b := startClusterWithTarget(t)
	root := int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())
	for _, name := range []string{"/first", "/second", "/third"} {
		startBufferedWriter(t, a+name)
		require.Zero(t, testfs.GetStat(t, b+name).Size, "the write must be buffered")
		require.NoError(t, unix.Syncfs(root))
		if transport.CheckSyncSupport() != nil {
			var violation error
			if testfs.GetStat(t, b+name).Size == 0 {
				violation = errors.New("another node has size 0 after syncfs")
			}
			knownbug.ExpectViolation(t, "L21", "size 0", violation)
			return
		}
		testfs.RequireContent(t, b+name, "buffered")
	}
}

// A syncfs must not be satisfied by one that had begun before its caller's write.
func TestOverlappingSyncfsCallsPublishTheirOwnWrites(t *testing.T) {
	t.Parallel()
	skipWithoutLoopDevices(t)
	_, a, b := startClusterWithTarget(t)
	var writers errgroup.Group
	for _, name := range []string{"/w", "/x", "/y", "/z"} {
		file := testfs.OpenFile(t, a+name, unix.O_CREAT|unix.O_WRONLY)
		writers.Go(func() error {
			for expectedSize := int64(1); expectedSize <= 20; expectedSize++ {
				var status unix.Stat_t
				_, err := file.WriteString("x")
				if err = errors.Join(err, unix.Syncfs(int(file.Fd())), unix.Stat(b+name, &status)); err != nil {
					return err
				} else if status.Size != expectedSize {
					return fmt.Errorf("another node has size %d for %s after syncfs, expected %d", status.Size, name, expectedSize)
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
}

func TestSyncfsFailsAfterItsNodeIsKilled(t *testing.T) {
	t.Parallel()
	skipWithoutLoopDevices(t)
	cluster, a, _ := startClusterWithTarget(t)
	root := int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())
	startBufferedWriter(t, a+"/file")
	cluster.GetNode(0).Kill()
	require.Error(t, unix.Syncfs(root))
}

func TestForcedUnmountDoesNotWaitForAPausedNode(t *testing.T) {
	t.Parallel()
	cluster, a, _ := startClusterWithTarget(t)
	cluster.GetNode(0).Pause()
	defer cluster.GetNode(0).Resume()
	unmounted := make(chan error, 1)
	go func() { unmounted <- unix.Unmount(a, unix.MNT_FORCE|unix.MNT_DETACH) }()
	select {
	case err := <-unmounted:
		require.NoError(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("umount -f has waited 30 s for the paused node")
	}
}

// Any program can call syncfs, so it shows nothing about the end of an output.
func TestSyncfsSavesAnOutputButLeavesItUnfinished(t *testing.T) {
	t.Parallel()
	skipWithoutLoopDevices(t)
	cluster, a, b := startClusterWithTarget(t)
	startBufferedWriter(t, a+"/file")
	require.NoError(t, unix.Syncfs(int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())))
	cluster.GetNode(0).Kill()
	require.ErrorIs(t, os.Rename(b+"/file", b+"/target"), unix.EIO)
	content := make([]byte, len("buffered"))
	_, err := testfs.OpenFile(t, b+"/file", unix.O_RDONLY).ReadAt(content, 0)
	require.NoError(t, err)
	require.Equal(t, "buffered", string(content))
}

// mount(8) skips an entry of fstab only if the mount table has its source.
func TestMountTableNamesTheDisk(t *testing.T) {
	t.Parallel()
	cluster, a, _ := startClusterWithTarget(t)
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(a))
	require.NoError(t, err)
	require.NotEmpty(t, mounts)
	require.Equal(t, cluster.GetState().Disk, mounts[len(mounts)-1].Source) // Before Linux 6.5, it covers the reservation of the mount point.
}

// Before Linux 6.16, the request of a syncfs can overtake the writeback that it has started.
func TestSyncfsSavesMappedStores(t *testing.T) {
	t.Parallel()
	skipWithoutLoopDevices(t)
	const fileBytes, strideBytes = 8 * testfs.MiB, 8192
	cluster, a, b := startClusterWithTarget(t)
	expected := make([]byte, fileBytes)
	testfs.WriteFile(t, a+"/data", expected)
	descriptor := int(testfs.OpenFile(t, a+"/data", unix.O_RDWR).Fd())
	mapping, err := unix.Mmap(descriptor, 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	for offset := 0; offset < fileBytes; offset += strideBytes {
		expected[offset] = 1
		require.NoError(t, testfs.CopyInKernel(mapping[offset:offset+1], []byte{1}))
	}
	node := cluster.GetNode(0)
	require.NoError(t, unix.Syncfs(descriptor))
	node.Kill()
	testfs.RequireContent(t, b+"/data", expected)
}

func TestSyncfsReportsAnEarlierLossOnce(t *testing.T) {
	t.Parallel()
	skipWithoutLoopDevices(t)
	for name, reloads := range map[string]bool{"same process": false, "after a reload": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, a, b := startClusterWithTarget(t)
			root := int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())
			startBufferedWriter(t, a+"/lost")
			cluster.GetNode(0).Pause()
			require.NoError(t, os.Remove(b+"/lost")) // It fences node 0.
			cluster.GetNode(0).Resume()
			testfs.WaitForService(t, a)
			if reloads {
				cluster.GetNode(0).Reload(a)
			}
			require.ErrorIs(t, unix.Syncfs(root), unix.EIO)
			startBufferedWriter(t, a+"/later")
			require.NoError(t, unix.Syncfs(root))
			testfs.RequireContent(t, b+"/later", "buffered")
		})
	}
}

// fenceBesideMapping fences node 0 while it has a writable mapping of a synced file, and returns a descriptor of its root from before that.
func fenceBesideMapping(t *testing.T, storesToMapping bool) (root int, mountPoint string) {
	cluster, a, b := startClusterWithTarget(t)
	root = int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())
	testfs.WriteFile(t, a+"/data", []byte("saved"))
	descriptor, err := unix.Open(a+"/data", unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor) // The fence fails it.
	mapping, err := unix.Mmap(descriptor, 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	require.NoError(t, testfs.CopyInKernel(make([]byte, 1), mapping))
	if storesToMapping {
		require.NoError(t, testfs.CopyInKernel(mapping, []byte("S")))
	}
	cluster.GetNode(0).Pause()
	require.NoError(t, os.Chmod(b+"/data", 0o600)) // It fences node 0.
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, a)
	return root, a
}

func TestSyncfsSucceedsAfterAFenceBesideACleanMapping(t *testing.T) {
	t.Parallel()
	skipWithoutLoopDevices(t)
	root, _ := fenceBesideMapping(t, false)
	require.NoError(t, unix.Syncfs(root))
}

func TestSyncfsFailsAfterAFenceBesideADirtyMapping(t *testing.T) {
	t.Parallel()
	skipWithoutLoopDevices(t)
	root, mountPoint := fenceBesideMapping(t, true)
	if unix.Syncfs(root) == nil { // Any program's sync(2) can have saved the store before the fence.
		testfs.RequireContent(t, mountPoint+"/data", "Saved")
	}
}
