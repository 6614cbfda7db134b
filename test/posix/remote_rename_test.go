package posix

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// skipRenameBroadcasts returns the environment variable with which a kernel keeps old paths, as it does until a broadcast arrives.
func skipRenameBroadcasts(t *testing.T) string { return setHook(t, hook.SkipRenameBroadcast) }

// setHook returns the environment variable that sets a hook on all nodes.
func setHook(t *testing.T, name hook.Name) string {
	directory := t.TempDir()
	testfs.WriteFile(t, testfs.MakeDirectory(t, directory+"/all")+"/"+string(name), "")
	return "LEASEFS_HOOK_DIR=" + directory
}

// openDentry returns a function that reads the path of a directory's dentry, as getcwd does.
func openDentry(t *testing.T, path string) (readPath func() string) {
	descriptor := testfs.OpenFile(t, path, unix.O_PATH).Fd()
	return func() string {
		current, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
		require.NoError(t, err)
		return current
	}
}

// mountTmpfs mounts a file system with the file "marker" on a new directory.
func mountTmpfs(t *testing.T, path string) {
	require.NoError(t, unix.Mount("tmpfs", testfs.MakeDirectory(t, path), "tmpfs", 0, ""))
	root := testfs.OpenFile(t, path, unix.O_PATH)
	t.Cleanup(func() { _ = unix.Unmount(fmt.Sprint("/proc/self/fd/", root.Fd()), unix.MNT_DETACH) }) // A failed test has lost the mount.
	testfs.WriteFile(t, path+"/marker", "")
}

func TestMountsAndPathsFollowARemoteRename(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	for _, newPath := range []string{"/new", "/parent/new", "/parent/old"} {
		suite.Run("rename to "+newPath, func(t *testing.T, a, b string) {
			mountTmpfs(t, a+"/old/mount")
			readPath := openDentry(t, testfs.MakeDirectory(t, a+"/old/work"))
			testfs.MakeDirectory(t, b+"/parent")
			require.NoError(t, os.Rename(b+"/old", b+newPath))
			require.Equal(t, a+newPath+"/work", readPath())
			testfs.RequireMissing(t, a+"/old")
			require.Equal(t, a+newPath+"/work", readPath())
			require.FileExists(t, a+newPath+"/mount/marker")
		})
	}

	for _, second := range []string{"/second", "/parent/second"} {
		suite.Run("exchange with "+second, func(t *testing.T, a, b string) {
			mountTmpfs(t, a+"/first/mount1")
			mountTmpfs(t, a+second+"/mount2")
			readFirst, readSecond := openDentry(t, a+"/first"), openDentry(t, a+second)
			require.NoError(t, unix.Renameat2(unix.AT_FDCWD, b+"/first", unix.AT_FDCWD, b+second, unix.RENAME_EXCHANGE))
			require.Equal(t, []string{a + second, a + "/first"}, []string{readFirst(), readSecond()})
			require.FileExists(t, a+second+"/mount1/marker")
			require.FileExists(t, a+"/first/mount2/marker")
		})
	}

	suite.Run("a mount covers the new parent", func(t *testing.T, a, b string) {
		mountTmpfs(t, a+"/parent")
		readPath := openDentry(t, testfs.MakeDirectory(t, a+"/old"))
		require.NoError(t, os.Rename(b+"/old", b+"/parent/new"))
		require.Equal(t, a+"/parent/new", readPath())
	})

	// Each rename holds the lock that the other node's lookup needs.
	suite.Run("two nodes rename in one parent at once", func(t *testing.T, a, b string) {
		directories := []string{a, b}
		readPaths := []func() string{openDentry(t, testfs.MakeDirectory(t, b+"/0-0")), openDentry(t, testfs.MakeDirectory(t, a+"/1-0"))}
		for round := range 20 {
			start := time.Now()
			testfs.RunConcurrently(t, 2, func(node int) error {
				return unix.Rename(fmt.Sprint(directories[node], "/", node, "-", round), fmt.Sprint(directories[node], "/", node, "-", round+1))
			})
			require.Equal(t, []string{fmt.Sprint(b, "/0-", round+1), fmt.Sprint(a, "/1-", round+1)}, []string{readPaths[0](), readPaths[1]()}, "after %v", time.Since(start))
		}
	})
}

func TestRenameOfADirectoryWaitsForAPausedNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.MakeDirectory(t, cluster.GetMount(0, "old"))
	readPath := openDentry(t, cluster.GetMount(1, "old"))
	time.Sleep(500 * time.Millisecond) // The read lease of the lookup ends.
	cluster.GetNode(1).Pause()
	renamed := make(chan error, 1)
	go func() { renamed <- unix.Rename(cluster.GetMount(0, "old"), cluster.GetMount(0, "new")) }()
	time.Sleep(time.Second)
	// The waiting rename has taken effect, and holds no lock of the kernel.
	err := errors.Join(unix.Access(cluster.GetMount(0, "new"), unix.F_OK), unix.Mkdir(cluster.GetMount(0, "other"), 0o755))
	hasReturned := len(renamed) > 0
	cluster.GetNode(1).Resume()
	require.NoError(t, errors.Join(err, <-renamed))
	require.False(t, hasReturned)
	require.Equal(t, cluster.GetMount(1, "new"), readPath())
}

func TestPathFollowsARenameDuringAFence(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	readPath := openDentry(t, testfs.MakeDirectory(t, cluster.GetMount(1, "old")))
	cluster.GetNode(1).Pause()
	err := unix.Rename(cluster.GetMount(0, "old"), testfs.MakeDirectory(t, cluster.GetMount(0, "parent"))+"/new")
	pausedPath := readPath()
	waitForFence(t, cluster)
	cluster.GetNode(1).Resume()
	require.NoError(t, err)
	require.Equal(t, cluster.GetMount(1, "old"), pausedPath, "getcwd sends no request")
	require.Eventually(t, func() bool { return readPath() == cluster.GetMount(1, "parent", "new") }, 20*time.Second, 10*time.Millisecond)
}

// The lookups overtake the broadcast.
func TestRemoteRenameBesideLookupsOfBothNames(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	for _, newParent := range []string{"", "/parent"} {
		suite.Run("to "+newParent+"/new", func(t *testing.T, a, b string) {
			testfs.MakeDirectory(t, b+"/parent")
			for round := range 30 {
				oldPath, newPath := fmt.Sprint("/old", round), fmt.Sprint(newParent, "/new", round)
				mountTmpfs(t, a+oldPath+"/mount")
				readPath := openDentry(t, a+oldPath)
				watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
				require.NoError(t, err)
				_, err = unix.InotifyAddWatch(watcher, a+oldPath, unix.IN_CREATE)
				require.NoError(t, err)
				var isRenamed atomic.Bool
				testfs.RunConcurrently(t, 3, func(index int) (err error) {
					if index == 2 {
						defer isRenamed.Store(true)
						time.Sleep(5 * time.Millisecond)
						return unix.Rename(b+oldPath, b+newPath)
					}
					for err == nil && !isRenamed.Load() {
						err = ignoreMissing(unix.Access(a+[]string{oldPath, newPath}[index], unix.F_OK))
					}
					return err
				})
				require.Equal(t, a+newPath, readPath())
				require.FileExists(t, a+newPath+"/mount/marker")
				testfs.WriteFile(t, a+newPath+"/file", "")
				_, err = unix.Read(watcher, make([]byte, 4096))
				require.NoError(t, errors.Join(err, unix.Close(watcher)), "the watch in round %d", round)
			}
		})
	}
}
