package posix

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startCall runs call on another goroutine, so that a test can fail while it hangs.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

// waitForResult returns os.ErrDeadlineExceeded if result has no value within timeout.
func waitForResult(result <-chan error, timeout time.Duration) error {
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return os.ErrDeadlineExceeded
	}
}

// stallNextRename opens a file with buffered data in directory on node 1, and pauses that node. It calls duringStall after half
// a second, and then resumes the node.
func stallNextRename(t *testing.T, cluster *harness.Cluster, directory string, duringStall func() error) {
	_, err := testfs.OpenFile(t, cluster.GetMount(1, directory, "output"), os.O_CREATE|os.O_WRONLY).WriteString("data")
	require.NoError(t, err)
	node := cluster.GetNode(1)
	node.Pause()
	resumed := startCall(func() error {
		time.Sleep(500 * time.Millisecond)
		defer node.Resume()
		return duringStall()
	})
	t.Cleanup(func() { require.NoError(t, <-resumed) })
}

// The kernel's retry of the stalled rename looks up an empty directory that has the target's name.
func TestRenameIntoAParentWithTheTargetNameKeepsItsDentry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	readParent, readChild := openDentry(t, testfs.MakeDirectory(t, a+"/sample")), openDentry(t, testfs.MakeDirectory(t, a+"/tmp"))
	stallNextRename(t, cluster, "tmp", func() error { return nil })
	require.NoError(t, unix.Rename(a+"/tmp", a+"/sample/sample"))
	require.Equal(t, a+"/sample", readParent())
	require.NoError(t, unix.Rename(b+"/sample", testfs.MakeDirectory(t, b+"/archive")+"/sample"))
	require.Equal(t, a+"/archive/sample/sample", readChild())
}

// The kernel's retry of the first call gets ENOENT from a lookup, so the node still expects it when the second call begins.
func TestSourceOfARenameIsNotTheVictimOfAnEarlierCall(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a := cluster.GetMount(0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	testfs.MakeDirectory(t, a+"/parent/source")
	readPath := openDentry(t, testfs.MakeDirectory(t, a+"/target"))
	require.NoError(t, unix.Symlink("parent", a+"/link"))
	stallNextRename(t, cluster, "parent/source", func() error { return unix.Unlink(a + "/link") })
	require.ErrorIs(t, unix.Rename(a+"/link/source", a+"/target"), unix.ENOENT)
	require.NoError(t, unix.Rename(a+"/target", a+"/parent/renamed"))
	require.Equal(t, a+"/parent/renamed", readPath())
}

// The node cannot move the dentry while its mount point is covered and it has no other path to its mount.
func TestRenameOfADirectoryWithTwoKernelInodesReturns(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	oldDescriptor := int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/p/d"), unix.O_PATH).Fd())
	parent := int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/q"), unix.O_PATH).Fd())
	require.NoError(t, unix.Mount("tmpfs", a, "tmpfs", 0, ""))
	err := unix.Rename(b+"/p/d", b+"/q/d")
	newDescriptor, openErr := unix.Openat(parent, "d", unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, errors.Join(unix.Unmount(a, unix.MNT_DETACH), err, openErr))
	defer unix.Close(newDescriptor)

	require.NoError(t, waitForResult(startCall(func() error { return unix.Rename(b+"/q/d", b+"/d") }), testfs.Timeout))
	require.NoError(t, waitForResult(startCall(func() error { return unix.Access(a+"/d", unix.F_OK) }), testfs.Timeout))
	for _, descriptor := range []int{oldDescriptor, newDescriptor} {
		var status unix.Stat_t
		require.NoError(t, unix.Fstatat(descriptor, "..", &status, 0))
		require.Equal(t, testfs.GetStat(t, a).Ino, status.Ino)
	}
}

// The node follows the missed renames in a random order, in which "next" can replace the dentry of the old parent of "new".
func TestPathsFollowRenamesOutOfAReplacedParentDuringAFence(t *testing.T) {
	t.Parallel()
	requirePathsFollowRenamesDuringAFence(t, 0)
}

// The node has evicted its record of the old parent of "new", so no lookup can confirm the dentry that the kernel still has.
func TestPathsFollowRenamesOutOfAnIdleRemovedParentDuringAFence(t *testing.T) {
	t.Parallel()
	requirePathsFollowRenamesDuringAFence(t, 8*time.Second)
}

func requirePathsFollowRenamesDuringAFence(t *testing.T, idleTime time.Duration) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const treeCount = 16
	readersByExpectedPath := map[string]func() string{}
	for index := range treeCount {
		tree := cluster.GetMount(1, fmt.Sprint("tree", index))
		for oldPath, newPath := range map[string]string{"/out": "/out/previous", "/work/new": "/out", "/next": "/work"} {
			readersByExpectedPath[tree+newPath] = openDentry(t, testfs.MakeDirectory(t, tree+oldPath))
		}
	}
	time.Sleep(idleTime)
	cluster.GetNode(1).Pause()
	var err error
	for index := range treeCount {
		tree := cluster.GetMount(0, fmt.Sprint("tree", index))
		err = errors.Join(err, unix.Rename(tree+"/out", tree+"/work/new/previous"), unix.Rename(tree+"/work/new", tree+"/out"),
			unix.Rmdir(tree+"/work"), unix.Rename(tree+"/next", tree+"/work"))
	}
	waitForFence(t, cluster)
	cluster.GetNode(1).Resume()
	require.NoError(t, err)
	for expected, readPath := range readersByExpectedPath {
		harness.WaitUntil(t, "the path "+strings.TrimPrefix(expected, cluster.GetMount(1)), func() bool { return readPath() == expected })
	}
}

// The node follows the two exchanges in any order. Until it has repeated the first exchange, the second would put a dentry below itself.
func TestOverlappingExchangesOfNestedDirectoriesNeedNoSubstituteName(t *testing.T) {
	t.Parallel()
	cluster, resume := delayBroadcasts(t)
	const treeCount = 6
	var checks []func() error
	var results []<-chan error
	for index := range treeCount {
		a, b := cluster.GetMount(0, fmt.Sprint(index)), cluster.GetMount(1, fmt.Sprint(index))
		for _, name := range []string{"/outer", "/outer/middle", "/outer/middle/inner", "/other"} {
			readPath := openDentry(t, testfs.MakeDirectory(t, a+name))
			checks = append(checks, func() error {
				if path := readPath(); strings.Contains(path, ".leasefs-moved") {
					return fmt.Errorf("%s has the path %s", name, path)
				}
				return nil
			})
		}
		for _, pair := range [][2]string{{"/outer/middle", "/other"}, {"/outer", "/other/inner"}} {
			readPath := openDentry(t, b+pair[0])
			results = append(results, startCall(func() error { return exchangePaths(b+pair[0], b+pair[1]) }))
			harness.WaitUntil(t, "the commit of the exchange", func() bool { return readPath() == b+pair[1] })
		}
	}
	testfs.RepeatDuring(t, func() (err error) {
		for _, checkPath := range checks {
			err = errors.Join(err, checkPath())
		}
		return err
	}, func() (err error) {
		resume()
		for _, result := range results {
			err = errors.Join(err, <-result)
		}
		return err
	})
}
