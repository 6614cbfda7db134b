package posix

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// runWithAndWithoutBroadcasts runs cases with the shipped settings, and on kernels that keep old paths until a request corrects them.
func runWithAndWithoutBroadcasts(t *testing.T, addCases func(*testfs.Suite)) {
	t.Run("with broadcasts", func(t *testing.T) { addCases(testfs.NewSuite(t, 2)) })
	t.Run("without broadcasts", func(t *testing.T) { addCases(testfs.NewSuite(t, 2, skipRenameBroadcasts(t))) })
}

// After another node has moved a directory, a descriptor and the new path reach it under different
// FUSE node ids. A change through one must be visible through the other.
func TestChangeThroughADescriptorOfAMovedDirectory(t *testing.T) {
	runWithAndWithoutBroadcasts(t, checkChangeThroughADescriptor)
}

func checkChangeThroughADescriptor(suite *testfs.Suite) {
	suite.Run("rename and chmod", func(t *testing.T, a, b string) {
		require.NoError(t, os.MkdirAll(a+"/old/child", 0o755))
		descriptor, err := unix.Open(a+"/old", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Close(descriptor)) }()
		require.NoError(t, os.Rename(b+"/old", b+"/new"))
		// Reuse makes the node lock both directories, and lets the kernel cache them.
		for range 250 {
			require.DirExists(t, a+"/new/child")
			time.Sleep(10 * time.Millisecond)
		}

		require.NoError(t, unix.Fchmod(descriptor, 0o750))
		info, err := os.Stat(a + "/new")
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o750), info.Mode().Perm())

		require.DirExists(t, a+"/new/child")
		require.NoError(t, unix.Renameat(descriptor, "child", descriptor, "renamed"))
		require.NoDirExists(t, a+"/new/child")
		require.DirExists(t, a+"/new/renamed")
	})
}

func TestParentOfADirectoryThatAnotherNodeHasMoved(t *testing.T) {
	runWithAndWithoutBroadcasts(t, checkParentOfAMovedDirectory)
}

func checkParentOfAMovedDirectory(suite *testfs.Suite) {
	const setup = `mkdir -p p/d/e q r; echo p >p/name; echo q >q/name; echo r >r/name; cd p/d/e; cat ../../name; `
	for name, testCase := range map[string]struct{ script, expected string }{
		"follows each move":       {`mv "$2/p/d" "$2/q/d"; cat ../../name; mv "$2/q/d" "$2/r/x"; cat ../../name`, "p q r"},
		"the old one is gone":     {`mv "$2/p/d" "$2/q/d"; rm -r "$2/p"; cat ../../name`, "p q"},
		"the old one is below it": {`mv "$2/p/d" "$2/q/d"; mv "$2/p" "$2/q/d/e"; cat p/../../../name`, "p q"},
		"getcwd follows too":      {`mv "$2/p/d/e" "$2/q/x"; cat ../name; path=$(env pwd -P); echo "${path#"$1"}"`, "p q /q/x"},
		"a process inside the new path keeps getcwd": {
			`exec 3<.; mv "$2/p/d/e" "$2/q/x"; cd "$1/q/x"; cat /dev/fd/3/../name; path=$(env pwd -P); echo "${path#"$1"}"; ls -A ..`,
			"p q /q/x name x",
		},
	} {
		suite.Run(name, func(t *testing.T, a, b string) {
			require.Equal(t, strings.Fields(testCase.expected), strings.Fields(testfs.RunScript(t, a, setup+testCase.script, a, b)))
		})
	}

	suite.Run("beside calls that lock both parents", func(t *testing.T, a, b string) {
		parents := []string{"/p", "/q"}
		testfs.MakeDirectory(t, a+"/q")
		descriptor, err := unix.Open(testfs.MakeDirectory(t, a+"/p/d"), unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Close(descriptor)) }()
		testfs.WriteFile(t, a+"/p/file", "")
		var isDone atomic.Bool
		var renamer errgroup.Group
		renamer.Go(func() (err error) {
			for index := 0; err == nil && !isDone.Load(); index++ {
				err = unix.Rename(a+parents[index%2]+"/file", a+parents[1-index%2]+"/file")
			}
			return err
		})
		defer func() {
			isDone.Store(true)
			require.NoError(t, renamer.Wait())
		}()
		for index := range 20 {
			require.NoError(t, unix.Rename(b+parents[index%2]+"/d", b+parents[1-index%2]+"/d"))
			var status unix.Stat_t
			require.NoError(t, unix.Fstatat(descriptor, "..", &status, 0))
			require.Equal(t, testfs.GetStat(t, b+parents[1-index%2]).Ino, status.Ino, "move %d", index)
		}
	})
}

func TestRenameBelowAnAncestorThatAnotherNodeHasMoved(t *testing.T) {
	runWithAndWithoutBroadcasts(t, checkRenameBelowAMovedAncestor)
}

func checkRenameBelowAMovedAncestor(suite *testfs.Suite) {
	for name, useCount := range map[string]int{"uncached": 0, "cached": 200} {
		// moveAncestor returns a descriptor of p/d/e, after d has left p.
		moveAncestor := func(t *testing.T, a, b string) int {
			inner := int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/p/d/e"), unix.O_PATH).Fd())
			testfs.MakeDirectory(t, a+"/p/d/e/child")
			testfs.MakeDirectory(t, a+"/q")
			for range useCount {
				require.DirExists(t, a+"/p/d/e/child")
				time.Sleep(10 * time.Millisecond)
			}
			testfs.RepeatDuring(t, func() error {
				time.Sleep(time.Millisecond)
				return errors.Join(unix.Access(a+"/p", unix.F_OK), unix.Fstatat(inner, "child", new(unix.Stat_t), 0))
			}, func() error { return unix.Rename(b+"/p/d", b+"/q/d") })
			return inner
		}
		suite.Run("the source is a former ancestor, "+name, func(t *testing.T, a, b string) {
			require.NoError(t, unix.Renameat(unix.AT_FDCWD, a+"/p", moveAncestor(t, a, b), "p"))
			require.DirExists(t, b+"/q/d/e/p")
		})
		suite.Run("the target is a former ancestor, "+name, func(t *testing.T, a, b string) {
			require.NoError(t, unix.Renameat(moveAncestor(t, a, b), "child", unix.AT_FDCWD, a+"/p"))
			require.Empty(t, testfs.ListNames(t, b+"/q/d/e"))
		})
	}
}

func TestParentThatTheNodeCannotCorrectIsRefused(t *testing.T) {
	suite := testfs.NewSuite(t, 2, skipRenameBroadcasts(t))
	openInner := func(t *testing.T, a string) int {
		inner := testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/p/d"), unix.O_PATH)
		testfs.WriteFile(t, a+"/p/name", "")
		return int(inner.Fd())
	}
	statAt := func(directory int, path string) error { return unix.Fstatat(directory, path, new(unix.Stat_t), 0) }

	suite.Run("moved and removed", func(t *testing.T, a, b string) {
		inner := openInner(t, a)
		require.NoError(t, errors.Join(unix.Rename(b+"/p/d", b+"/d"), unix.Rmdir(b+"/d")))
		require.ErrorIs(t, statAt(inner, "../name"), unix.ESTALE)
		require.ErrorIs(t, unix.Unlinkat(inner, "../name", 0), unix.ESTALE)
	})

	suite.Run("removed by this node", func(t *testing.T, a, _ string) {
		inner := openInner(t, a)
		require.NoError(t, errors.Join(unix.Rmdir(a+"/p/d"), statAt(inner, "../name")))
	})

	t.Run("another mount covers the mount point", func(t *testing.T) {
		testfs.SkipUnlessRoot(t)
		cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{skipRenameBroadcasts(t)}})
		inner := openInner(t, cluster.GetMount(0))
		require.NoError(t, unix.Mount("tmpfs", cluster.GetMount(0), "tmpfs", 0, ""))
		defer func() { require.NoError(t, unix.Unmount(cluster.GetMount(0), unix.MNT_DETACH)) }()
		testfs.RunScript(t, cluster.GetMount(1), `touch p/d/file; ln -s ../name p/d/link; mv p/d .`)
		require.NoError(t, statAt(inner, "file"))
		require.ErrorIs(t, statAt(inner, "../name"), unix.ESTALE)
		require.ErrorIs(t, statAt(inner, "link"), unix.ESTALE)
		require.ErrorIs(t, unix.Unlinkat(inner, "../name", 0), unix.ESTALE)
		require.NoError(t, unix.Unlinkat(inner, "file", 0))
	})
}
