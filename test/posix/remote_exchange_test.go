package posix

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func exchangePaths(first, second string) error {
	return unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE)
}

// openPathCheck returns a function that fails unless the dentry that is now at expectedPaths[0] has one of expectedPaths.
func openPathCheck(t *testing.T, expectedPaths ...string) (checkPath func() error) {
	link := fmt.Sprint("/proc/self/fd/", testfs.OpenFile(t, expectedPaths[0], unix.O_PATH).Fd())
	return func() error {
		path, err := os.Readlink(link)
		if err == nil && !slices.Contains(expectedPaths, path) {
			return fmt.Errorf("the dentry has the path %q, expected one of %q", path, expectedPaths)
		}
		return err
	}
}

// exchangeBesidePathChecks exchanges first and second in directory b, while their dentries in a must have one of the two paths.
func exchangeBesidePathChecks(t *testing.T, a, b, first, second string) {
	paths := []string{a + first, a + second}
	checkFirst, checkSecond := openPathCheck(t, paths[0], paths[1]), openPathCheck(t, paths[1], paths[0])
	readFirst, readSecond := openDentry(t, paths[0]), openDentry(t, paths[1])
	testfs.RepeatDuring(t, func() error { return errors.Join(checkFirst(), checkSecond()) }, func() error {
		for round := range 41 {
			if err := exchangePaths(b+first, b+second); err != nil {
				return err
			} else if readFirst() != paths[1-round%2] || readSecond() != paths[round%2] {
				return fmt.Errorf("round %d has left the paths %s and %s", round, readFirst(), readSecond())
			}
		}
		return nil
	})
}

func TestRemoteExchangeSwapsPathsInOneStep(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	for _, second := range []string{"/second", "/parent/second"} {
		suite.Run("with "+second, func(t *testing.T, a, b string) {
			mountTmpfs(t, a+"/first/mount1")
			mountTmpfs(t, a+second+"/mount2")
			exchangeBesidePathChecks(t, a, b, "/first", second)
			require.FileExists(t, a+second+"/mount1/marker")
			require.FileExists(t, a+"/first/mount2/marker")
			require.DirExists(t, b+second+"/mount1", "the repeated exchanges must not commit")
		})
	}

	suite.Run("of a mount point", func(t *testing.T, a, b string) {
		mountTmpfs(t, a+"/first")
		testfs.MakeDirectory(t, a+"/second")
		exchangeBesidePathChecks(t, a, b, "/first", "/second")
		require.FileExists(t, a+"/second/marker")
	})

	// The lookups overtake the broadcasts, and the creations hold the lock of an exchanged directory while its dentry is stale.
	suite.Run("from both nodes, beside lookups and creations", func(t *testing.T, a, b string) {
		mountTmpfs(t, a+"/p/d/mount")
		mountTmpfs(t, a+"/q/d/mount")
		checkFirst, checkSecond := openPathCheck(t, a+"/p/d", a+"/q/d"), openPathCheck(t, a+"/q/d", a+"/p/d")
		directory, readPath := int(testfs.OpenFile(t, a+"/p/d", unix.O_PATH).Fd()), openDentry(t, a+"/p/d")
		testfs.RepeatDuring(t, func() error {
			return errors.Join(checkFirst(), checkSecond(), unix.Access(a+"/p/d", unix.F_OK), checkFirst(), checkSecond(),
				unix.Mkdirat(directory, "child", 0o755), unix.Unlinkat(directory, "child", unix.AT_REMOVEDIR))
		}, func() error {
			testfs.RunConcurrently(t, 2, func(node int) (err error) {
				for round := 0; round < 20+node && err == nil; round++ {
					err = exchangePaths([]string{a, b}[node]+"/p/d", []string{a, b}[node]+"/q/d")
				}
				return err
			})
			return nil
		})
		require.Equal(t, a+"/q/d", readPath())
		require.FileExists(t, a+"/p/d/mount/marker")
		require.FileExists(t, a+"/q/d/mount/marker")
	})
}

func TestRemoteExchangeOnAReadOnlyMount(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	a, b := harness.CreateDirectory(t), cluster.GetMount(0)
	node := harness.StartProcess(t, nil, "mount", a, "--dir", cluster.Directory, "-o", "ro")
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	testfs.MakeDirectory(t, b+"/first")
	testfs.MakeDirectory(t, b+"/second")
	testfs.WriteFile(t, b+"/file", "content")
	exchangeBesidePathChecks(t, a, b, "/first", "/second")
	require.ErrorIs(t, unix.Access(a, unix.W_OK), unix.EROFS)

	clone, err := unix.OpenTree(unix.AT_FDCWD, a, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(clone)
	require.NoError(t, unix.MountSetattr(clone, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}))
	for _, root := range []string{a, fmt.Sprint("/proc/self/fd/", clone)} {
		open := func(path string, flags int) error {
			_, err := unix.Open(root+path, flags|unix.O_CLOEXEC, 0o644)
			return err
		}
		for index, err := range []error{
			unix.Mkdir(root+"/third", 0o755), unix.Unlink(root + "/file"), unix.Chmod(root+"/file", 0), unix.Truncate(root+"/file", 0),
			exchangePaths(root+"/first", root+"/second"), open("/file", unix.O_RDWR), open("/file", unix.O_TRUNC), open("/new", unix.O_CREAT),
			open("/first", unix.O_TMPFILE|unix.O_RDWR),
		} {
			require.ErrorIs(t, err, unix.EROFS, "call %d in %s", index, root)
		}
	}

	// The kernel refuses every rename on a read-only superblock, so one dentry passes through a substitute name.
	require.NoError(t, unix.Mount("", a, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	readFirst, readSecond := openDentry(t, a+"/first"), openDentry(t, a+"/second")
	require.NoError(t, exchangePaths(b+"/first", b+"/second"))
	require.Equal(t, []string{a + "/second", a + "/first"}, []string{readFirst(), readSecond()})
}

// The node gets no broadcast, and each new name is the old name of another directory.
func TestPathsFollowAChainOfRenamesDuringAFence(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const directoryCount = 20
	getPath := func(node, index int) string { return cluster.GetMount(node, fmt.Sprint("result.", index)) }
	var checks []func() error
	var readPaths []func() string
	for index := range directoryCount {
		readPaths = append(readPaths, openDentry(t, testfs.MakeDirectory(t, getPath(1, index))))
		checks = append(checks, openPathCheck(t, getPath(1, index), getPath(1, index+1)))
	}
	cluster.GetNode(1).Pause()
	var err error
	for index := directoryCount; index > 0; index-- {
		err = errors.Join(err, unix.Rename(getPath(0, index-1), getPath(0, index)))
	}
	waitForFence(t, cluster)
	cluster.GetNode(1).Resume()
	require.NoError(t, err)
	for index, deadline := 0, time.Now().Add(time.Minute); index < directoryCount; {
		for _, checkPath := range checks {
			require.NoError(t, checkPath())
		}
		if require.Less(t, time.Now(), deadline, "directory %d has not moved", index); readPaths[index]() == getPath(1, index+1) {
			index++
		}
	}
}

// delayBroadcasts starts two nodes, which apply no broadcast until resume is called.
func delayBroadcasts(t *testing.T) (cluster *harness.Cluster, resume func()) {
	hookVariable := setHook(t, hook.BeforeBroadcastUpdate)
	cluster = harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{hookVariable}})
	resume = func() {
		_ = os.Remove(fmt.Sprint(strings.TrimPrefix(hookVariable, "LEASEFS_HOOK_DIR="), "/all/", hook.BeforeBroadcastUpdate))
	}
	t.Cleanup(resume)
	return cluster, resume
}

// Node 0 has followed no rename when the later calls begin.
func TestOverlappingRenamesShowOnlyRealPaths(t *testing.T) {
	t.Parallel()
	type rename struct {
		source, target string
		flags          uint
	}
	for name, testCase := range map[string]struct {
		renames []rename
		// histories has the successive paths of each directory.
		histories [][]string
		// overlapCount is the number of renames that commit before the first has returned.
		overlapCount int
	}{
		"two exchanges": {
			[]rename{{"/x", "/y", unix.RENAME_EXCHANGE}, {"/x", "/z", unix.RENAME_EXCHANGE}},
			[][]string{{"/x", "/y"}, {"/y", "/x", "/z"}, {"/z", "/x"}}, 1,
		},
		"rotation through a temporary name": {
			[]rename{{"/x", "/t", 0}, {"/y", "/x", 0}, {"/z", "/y", 0}, {"/t", "/z", 0}},
			[][]string{{"/x", "/t", "/z"}, {"/y", "/x"}, {"/z", "/y"}}, 3,
		},
		"the new parent takes the old name": {
			[]rename{{"/x", "/y/child", 0}, {"/y", "/x", 0}},
			[][]string{{"/x", "/y/child", "/x/child"}, {"/y", "/x"}}, 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, resume := delayBroadcasts(t)
			a, b := cluster.GetMount(0), cluster.GetMount(1)
			var checks []func() error
			var readPaths, readRenamerPaths []func() string
			for _, history := range testCase.histories {
				var paths []string
				for _, path := range history {
					paths = append(paths, a+path)
				}
				readPaths = append(readPaths, openDentry(t, testfs.MakeDirectory(t, paths[0])))
				readRenamerPaths = append(readRenamerPaths, openDentry(t, b+history[0]))
				checks = append(checks, openPathCheck(t, paths...))
			}
			listRenamerPaths := func() (paths string) {
				for _, readPath := range readRenamerPaths {
					paths += readPath() + "\n"
				}
				return paths
			}
			results := make(chan error, len(testCase.renames))
			for index, call := range testCase.renames {
				previousPaths := listRenamerPaths()
				go func() {
					results <- unix.Renameat2(unix.AT_FDCWD, b+call.source, unix.AT_FDCWD, b+call.target, call.flags)
				}()
				hasCommitted := func() bool { return listRenamerPaths() != previousPaths }
				if index < testCase.overlapCount {
					require.Eventually(t, hasCommitted, time.Minute, time.Millisecond, "rename %d", index)
				} else {
					time.Sleep(time.Second)
					assert.False(t, hasCommitted(), "rename %d has overtaken the broadcast of the same directory", index)
				}
			}
			testfs.RepeatDuring(t, func() (err error) {
				for _, checkPath := range checks {
					err = errors.Join(err, checkPath())
				}
				return err
			}, func() (err error) {
				resume()
				for range testCase.renames {
					err = errors.Join(err, <-results)
				}
				return err
			})
			for index, history := range testCase.histories {
				require.Equal(t, a+history[len(history)-1], readPaths[index]())
			}
		})
	}
}

// A node can get the broadcast of a later exchange before its kernel has applied its own.
func TestPathsFollowExchangesFromAllNodes(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 3).RunOnAllMounts("three names", func(t *testing.T, directories []string) {
		names := []string{"/x", "/y", "/z"}
		var checks []func() error
		readPaths := make([][]func() string, len(directories))
		for index, name := range names {
			testfs.WriteFile(t, testfs.MakeDirectory(t, directories[0]+name)+fmt.Sprint("/marker", index), "")
			for node, directory := range directories {
				checks = append(checks, openPathCheck(t, directory+name, directory+"/x", directory+"/y", directory+"/z"))
				readPaths[node] = append(readPaths[node], openDentry(t, directory+name))
			}
		}
		for round := range 15 {
			testfs.RepeatDuring(t, func() (err error) {
				for _, checkPath := range checks {
					err = errors.Join(err, checkPath())
				}
				return err
			}, func() error {
				testfs.RunConcurrently(t, len(directories), func(node int) error {
					first := node * round % len(names) // Every third round, all nodes exchange the same two names.
					return exchangePaths(directories[node]+names[first], directories[node]+names[(first+1)%len(names)])
				})
				return nil
			})
			markers := map[string]bool{}
			for node := range directories {
				for index, readPath := range readPaths[node] {
					markers[fmt.Sprint(readPath(), "/marker", index)] = true
				}
			}
			for marker := range markers {
				require.FileExists(t, marker, "round %d", round)
			}
		}
	})
}

// The node cannot restart this caller, so the kernel repeats its call after ESTALE.
func TestTracedRenameWaitsForThePreviousBroadcast(t *testing.T) {
	t.Parallel()
	cluster, resume := delayBroadcasts(t)
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	readPath, readRenamerPath := openDentry(t, testfs.MakeDirectory(t, a+"/first")), openDentry(t, b+"/first")
	results := make(chan error, 2)
	go func() { results <- unix.Rename(b+"/first", b+"/second") }()
	require.Eventually(t, func() bool { return readRenamerPath() == b+"/second" }, time.Minute, time.Millisecond)
	go func() { results <- runTracedCommand("", "mv", "-T", b+"/second", b+"/third") }()
	time.Sleep(5 * time.Second)
	delayedPath := readRenamerPath()
	resume()
	require.NoError(t, errors.Join(<-results, <-results))
	require.Equal(t, []string{b + "/second", a + "/third"}, []string{delayedPath, readPath()})
}
