package posix

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// longPath consists of depth components with the same name, and exceeds PATH_MAX.
type longPath struct {
	name  string
	depth int
}

var (
	pathWithLongNames      = longPath{strings.Repeat("n", 250), 17}
	pathWithManyComponents = longPath{"d", unix.PathMax/2 + 50}
)

// openBelow creates the missing components of p below root, and returns the path in /proc of a descriptor of the last one.
func (p longPath) openBelow(t *testing.T, root string) string {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	directory, err := unix.Open(root, flags, 0)
	require.NoError(t, err)
	for range p.depth {
		parent := directory
		if directory, err = unix.Openat(parent, p.name, flags, 0); errors.Is(err, unix.ENOENT) {
			require.NoError(t, unix.Mkdirat(parent, p.name, 0o755))
			directory, err = unix.Openat(parent, p.name, flags, 0)
		}
		require.NoError(t, errors.Join(err, unix.Close(parent)))
	}
	t.Cleanup(func() { require.NoError(t, unix.Close(directory)) })
	descriptorPath := fmt.Sprint("/proc/self/fd/", directory)
	_, err = os.Readlink(descriptorPath)
	require.ErrorIs(t, err, unix.ENAMETOOLONG)
	return descriptorPath
}

// bindBelow is openBelow with a bind mount, through which the kernel reports short paths for the dentries below p.
func (p longPath) bindBelow(t *testing.T, root string) string {
	mountPoint := t.TempDir()
	require.NoError(t, unix.Mount(p.openBelow(t, root), mountPoint, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return mountPoint
}

func TestMountsAndPathsFollowARemoteRenameAbovePathMax(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	suite.Run("from a short path", func(t *testing.T, a, b string) {
		path := pathWithLongNames
		mountTmpfs(t, a+"/old/mount")
		work := testfs.OpenFile(t, a+"/old", unix.O_PATH)
		require.NoError(t, os.Rename(b+"/old", path.openBelow(t, b)+"/new"))
		// A read of mountinfo sends no request, and has no limit for the length of a path.
		expected := " " + a + strings.Repeat("/"+path.name, path.depth) + "/new/mount "
		require.True(t, strings.Contains(testfs.ReadText(t, "/proc/self/mountinfo"), expected), "mountinfo lacks the new path")
		testfs.RequireMissing(t, a+"/old")
		require.NoError(t, unix.Faccessat(int(work.Fd()), "mount/marker", unix.F_OK, 0))
	})

	suite.Run("exchange", func(t *testing.T, a, b string) {
		a, b = pathWithLongNames.bindBelow(t, a), pathWithLongNames.openBelow(t, b)
		mountTmpfs(t, a+"/first/mount1")
		mountTmpfs(t, a+"/parent/second/mount2")
		readFirst, readSecond := openDentry(t, a+"/first"), openDentry(t, a+"/parent/second")
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, b+"/first", unix.AT_FDCWD, b+"/parent/second", unix.RENAME_EXCHANGE))
		require.Equal(t, []string{a + "/parent/second", a + "/first"}, []string{readFirst(), readSecond()})
		require.FileExists(t, a+"/parent/second/mount1/marker")
		require.FileExists(t, a+"/first/mount2/marker")
	})
}

func TestPermissionCheckMovesADentryAbovePathMax(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2, skipRenameBroadcasts(t))
	for name, path := range map[string]longPath{"long names": pathWithLongNames, "many components": pathWithManyComponents} {
		suite.Run("new parent, "+name, func(t *testing.T, a, b string) {
			inner := int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/p/d"), unix.O_PATH).Fd())
			newParent := path.openBelow(t, b)
			testfs.WriteFile(t, a+"/p/name", "")
			testfs.WriteFile(t, newParent+"/name", "")
			require.NoError(t, os.Rename(b+"/p/d", newParent+"/d"))
			var status unix.Stat_t
			require.NoError(t, unix.Fstatat(inner, "../name", &status, 0))
			require.Equal(t, testfs.GetStat(t, newParent+"/name").Ino, status.Ino)
			require.NoError(t, unix.Unlinkat(inner, "../name", 0))
			testfs.RequireMissing(t, newParent+"/name")
			require.FileExists(t, b+"/p/name")
		})
	}

	suite.Run("new name", func(t *testing.T, a, b string) {
		a, b = pathWithLongNames.bindBelow(t, a), pathWithLongNames.openBelow(t, b)
		inner, readPath := testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/old"), unix.O_PATH), openDentry(t, a+"/old")
		require.NoError(t, os.Rename(b+"/old", b+"/new"))
		require.Equal(t, a+"/old", readPath())
		harness.WaitUntil(t, "a permission check has renamed the dentry", func() bool {
			require.ErrorIs(t, unix.Faccessat(int(inner.Fd()), "missing", unix.F_OK, 0), unix.ENOENT)
			return readPath() == a+"/new"
		})
	})
}

// A hook delays the broadcast, so only the traced lookup can move the dentry.
func TestTracedLookupMovesADentryAbovePathMax(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	for name, condition := range map[string]string{"new name": "-d parent/new", "old name": "! -e old"} {
		t.Run(name, func(t *testing.T) {
			environment := setHook(t, hook.BeforeBroadcastUpdate)
			_, hookDirectory, _ := strings.Cut(environment, "=")
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{environment}})
			a, b := pathWithLongNames.bindBelow(t, cluster.GetMount(0)), pathWithLongNames.openBelow(t, cluster.GetMount(1))
			testfs.MakeDirectory(t, a+"/parent")
			readPath := openDentry(t, testfs.MakeDirectory(t, a+"/old"))
			renamed := make(chan error, 1)
			go func() { renamed <- unix.Rename(b+"/old", b+"/parent/new") }()
			defer func() {
				require.NoError(t, errors.Join(os.RemoveAll(hookDirectory+"/all"), <-renamed))
			}()
			harness.WaitUntil(t, "the broadcast has arrived", func() bool {
				reached, _ := filepath.Glob(hookDirectory + "/*.reached")
				return len(reached) > 0
			})
			require.Equal(t, a+"/old", readPath())
			require.NoError(t, runTracedCommand("", "sh", "-c", "cd '"+a+"' && [ "+condition+" ]"))
			harness.WaitUntil(t, "the dentry is hashed under the new name", func() bool { return readPath() == a+"/parent/new" })
		})
	}
}
