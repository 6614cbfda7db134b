package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func setOldTimes(t *testing.T, path string) unix.Timespec {
	old := unix.NsecToTimespec(time.Now().AddDate(0, 0, -40).UnixNano())
	require.NoError(t, unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{old, old}, unix.AT_SYMLINK_NOFOLLOW))
	return old
}

func getAccessTime(t *testing.T, path string) unix.Timespec {
	var stat unix.Stat_t
	require.NoError(t, unix.Lstat(path, &stat))
	return stat.Atim
}

func waitForAccessTime(t *testing.T, path string, expected unix.Timespec) {
	require.Eventually(t, func() bool { return getAccessTime(t, path) == expected }, 20*time.Second, 50*time.Millisecond)
}

func TestAccessTimes(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	createFile := func(path string) error { return os.WriteFile(path, []byte("data"), 0o644) }

	for name, testCase := range map[string]struct {
		create func(path string) error
		read   func(t *testing.T, path string)
	}{
		"read":     {createFile, func(t *testing.T, path string) { testfs.RequireContent(t, path, "data") }},
		"readdir":  {func(path string) error { return os.Mkdir(path, 0o755) }, func(t *testing.T, path string) { testfs.ListNames(t, path) }},
		"readlink": {func(path string) error { return os.Symlink("target", path) }, func(t *testing.T, path string) { testfs.RunScript(t, "/", `readlink "$1"`, path) }},
		"a load from a mapping": {createFile, func(t *testing.T, path string) {
			require.Equal(t, "data", string(testfs.MapFile(t, testfs.OpenFile(t, path, unix.O_RDWR), 4, unix.MAP_SHARED)))
		}},
	} {
		suite.Run(name+" replaces an old time on all nodes", func(t *testing.T, a, b string) {
			require.NoError(t, testCase.create(a+"/f"))
			setOldTimes(t, a+"/f")
			testCase.read(t, b+"/f")
			accessTime := getAccessTime(t, b+"/f")
			require.WithinDuration(t, time.Now(), time.Unix(accessTime.Unix()), time.Minute)
			waitForAccessTime(t, a+"/f", accessTime)
		})
	}

	suite.Run("a purge by atime keeps only the file that was read", func(t *testing.T, a, b string) {
		for _, name := range []string{"/read", "/read-without-atime", "/listed"} {
			require.NoError(t, createFile(a+name))
			setOldTimes(t, a+name)
		}
		testfs.GetStat(t, b+"/listed")
		testfs.RequireDescriptorContent(t, testfs.OpenFile(t, b+"/read-without-atime", unix.O_RDONLY|unix.O_NOATIME), "data")
		testfs.RequireContent(t, b+"/read", "data")
		waitForAccessTime(t, a+"/read", getAccessTime(t, b+"/read"))
		testfs.RunScript(t, a, "find . -type f -atime +30 -delete")
		require.Equal(t, []string{"read"}, testfs.ListNames(t, b))
	})

	suite.Run("the reader can restore the previous time", func(t *testing.T, a, _ string) {
		require.NoError(t, createFile(a+"/f"))
		old := setOldTimes(t, a+"/f")
		testfs.RequireContent(t, a+"/f", "data")
		require.NoError(t, unix.UtimesNano(a+"/f", []unix.Timespec{old, old}))
		require.Equal(t, old, getAccessTime(t, a+"/f"))
	})
}
