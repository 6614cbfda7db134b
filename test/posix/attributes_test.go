package posix

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestAttributes(t *testing.T) {
	suite := testfs.NewSuite(t, 2)

	for kind, create := range map[string]func(path string) error{
		"file":      func(path string) error { return testfs.TryOpen(path, unix.O_CREAT) },
		"directory": func(path string) error { return unix.Mkdir(path, 0o755) },
		"FIFO":      func(path string) error { return unix.Mkfifo(path, 0o644) },
	} {
		suite.Run("chmod of a "+kind, func(t *testing.T, a, b string) {
			require.NoError(t, create(a+"/f"))
			for _, mode := range []uint32{0, 0o7777, 0o750} {
				require.NoError(t, unix.Chmod(a+"/f", mode))
				requireMode(t, b+"/f", mode)
			}
		})
		suite.Run("chown of a "+kind, func(t *testing.T, a, b string) {
			testfs.SkipUnlessRoot(t)
			require.NoError(t, create(a+"/f"))
			requireOwner(t, b+"/f", 0, 0)
			require.NoError(t, unix.Chown(a+"/f", 4_000_000_000, -1))
			requireOwner(t, b+"/f", 4_000_000_000, 0)
			require.NoError(t, unix.Chown(b+"/f", -1, 7))
			requireOwner(t, a+"/f", 4_000_000_000, 7)
		})
		suite.Run("utimens of a "+kind, func(t *testing.T, a, b string) {
			require.NoError(t, create(a+"/f"))
			for _, seconds := range []int64{1 << 32, 0, -86400, 1_000_000_000} {
				atime, mtime := unix.Timespec{Sec: seconds, Nsec: 123456789}, unix.Timespec{Sec: seconds + 1, Nsec: 1}
				require.NoError(t, unix.UtimesNano(a+"/f", []unix.Timespec{atime, mtime}))
				require.Equal(t, mtime, testfs.GetStat(t, b+"/f").Mtim)
				require.NoError(t, unix.UtimesNano(b+"/f", []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_NOW}}))
				stat := testfs.GetStat(t, a+"/f")
				require.Equal(t, atime, stat.Atim)
				require.WithinDuration(t, time.Now(), time.Unix(stat.Mtim.Unix()), time.Minute)
			}
		})
	}

	suite.Run("times out of range are clamped, not wrapped", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "")
		require.NoError(t, unix.UtimesNano(a+"/f", []unix.Timespec{{Sec: -1 << 40}, {Sec: 1 << 40}}))
		stat := testfs.GetStat(t, b+"/f")
		require.LessOrEqual(t, stat.Atim.Sec, int64(math.MinInt32))
		require.GreaterOrEqual(t, stat.Mtim.Sec, int64(math.MaxInt32))
	})

	suite.Run("close keeps an mtime that was set after the last write", func(t *testing.T, a, b string) {
		mtime := unix.Timespec{Sec: 1234, Nsec: 5}
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		testfs.WriteAt(t, file, 0, "data")
		require.NoError(t, unix.UtimesNano(a+"/f", []unix.Timespec{mtime, mtime}))
		require.NoError(t, file.Close())
		require.Equal(t, mtime, testfs.GetStat(t, b+"/f").Mtim)
	})

	suite.Run("close does not change the mtime that fstat reported", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		testfs.WriteAt(t, file, 0, "data")
		mtime := testfs.GetDescriptorStat(t, file).Mtim
		require.NoError(t, file.Close())
		require.Equal(t, mtime, testfs.GetStat(t, b+"/f").Mtim)
	})

	suite.Run("close keeps a mode that another mount set", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		testfs.WriteAt(t, file, 0, "data")
		require.NoError(t, unix.Chmod(b+"/f", 0o600))
		require.NoError(t, file.Close())
		requireMode(t, b+"/f", 0o600)
		testfs.RequireContent(t, b+"/f", "data")
	})

	for script, changesMtime := range map[string]bool{
		"echo x >> f": true, "echo x 1<> f": true, ": > f": true, "truncate -s 1 f": true,
		"chmod 600 f": false, "ln f g": false, "mv f g; mv g f": false,
	} {
		suite.Run("times after "+script, func(t *testing.T, a, b string) {
			testfs.WriteFile(t, a+"/f", "data")
			before := testfs.GetStat(t, b+"/f")
			time.Sleep(clockTick)
			testfs.RunScript(t, a, script)
			after := testfs.GetStat(t, b+"/f")
			require.Greater(t, after.Ctim.Nano(), before.Ctim.Nano())
			require.Equal(t, changesMtime, after.Mtim.Nano() > before.Mtim.Nano())
		})
	}

	suite.Run("directory mtime follows its entries", func(t *testing.T, a, b string) {
		for _, script := range []string{"touch f", "mv f g", "rm g", "mkdir d", "rmdir d"} {
			before := testfs.GetStat(t, a).Mtim
			time.Sleep(clockTick)
			testfs.RunScript(t, a, script)
			after := testfs.GetStat(t, a).Mtim
			require.Greater(t, after.Nano(), before.Nano(), script)
			harness.WaitUntil(t, "both mounts report one directory mtime", func() bool { return testfs.GetStat(t, b).Mtim == after })
		}
		mtime := unix.Timespec{Sec: 1234}
		require.NoError(t, unix.UtimesNano(b, []unix.Timespec{mtime, mtime}))
		require.Equal(t, mtime, testfs.GetStat(t, a).Mtim)
	})

	suite.Run("umask", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, "umask 027; touch f; mkdir d; mkfifo p")
		requireMode(t, b+"/f", 0o640)
		requireMode(t, b+"/d", 0o750)
		requireMode(t, b+"/p", 0o640)
	})
}

// clockTick exceeds the timestamp granularity of local file systems.
const clockTick = 20 * time.Millisecond

func TestExtendedAttributes(t *testing.T) {
	suite := testfs.NewSuite(t, 2)

	suite.Run("set, replace, list and remove", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "")
		for _, name := range []string{"/f", "/."} {
			writer, reader := a+name, b+name
			_, err := unix.Getxattr(reader, "user.key", nil)
			require.ErrorIs(t, err, unix.ENODATA)
			require.ErrorIs(t, unix.Setxattr(writer, "user.key", nil, unix.XATTR_REPLACE), unix.ENODATA)
			for _, value := range []string{"first", "", string(testfs.GenerateBytes(1, 2000))} {
				require.NoError(t, unix.Setxattr(writer, "user.key", []byte(value), 0))
				require.Equal(t, value, getXattr(t, reader, "user.key"))
			}
			require.ErrorIs(t, unix.Setxattr(reader, "user.key", nil, unix.XATTR_CREATE), unix.EEXIST)
			_, err = unix.Getxattr(reader, "user.key", make([]byte, 10))
			require.ErrorIs(t, err, unix.ERANGE)
			_, err = unix.Listxattr(reader, make([]byte, 2))
			require.ErrorIs(t, err, unix.ERANGE)
			require.NoError(t, unix.Setxattr(reader, "user.other", []byte("x"), unix.XATTR_CREATE))
			require.ElementsMatch(t, []string{"user.key", "user.other"}, listXattrs(t, writer))
			require.NoError(t, unix.Removexattr(reader, "user.key"))
			require.Equal(t, []string{"user.other"}, listXattrs(t, writer))
			require.ErrorIs(t, unix.Removexattr(writer, "user.key"), unix.ENODATA)
		}
	})

	suite.Run("attributes belong to the inode", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		testfs.WriteAt(t, file, 0, "buffered")
		require.NoError(t, unix.Fsetxattr(int(file.Fd()), "user.key", []byte("value"), 0))
		require.NoError(t, file.Close())
		require.NoError(t, unix.Rename(b+"/f", b+"/g"))
		testfs.WriteFile(t, b+"/f", "")
		require.Equal(t, "value", getXattr(t, b+"/g", "user.key"))
		require.Empty(t, listXattrs(t, a+"/f"))
		require.NoError(t, unix.Unlink(a+"/g"))
	})

	suite.Run("concurrent sets of different names all persist", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "")
		testfs.RunConcurrently(t, 20, func(index int) error {
			return unix.Setxattr([]string{a, b}[index%2]+"/f", fmt.Sprint("user.", index), []byte("x"), 0)
		})
		require.Len(t, listXattrs(t, a+"/f"), 20)
	})
}

func getXattr(t *testing.T, path, name string) string {
	t.Helper()
	return readSizedValue(t, func(buffer []byte) (int, error) { return unix.Getxattr(path, name, buffer) })
}

func listXattrs(t *testing.T, path string) []string {
	t.Helper()
	names := readSizedValue(t, func(buffer []byte) (int, error) { return unix.Listxattr(path, buffer) })
	return strings.FieldsFunc(names, func(character rune) bool { return character == 0 })
}

// readSizedValue asks read for the size of a value, and then for the value.
func readSizedValue(t *testing.T, read func(buffer []byte) (int, error)) string {
	t.Helper()
	size, err := read(nil)
	require.NoError(t, err)
	buffer := make([]byte, size)
	size, err = read(buffer)
	require.NoError(t, err)
	return string(buffer[:size])
}

func requireMode(t *testing.T, path string, expected uint32) {
	t.Helper()
	require.Equal(t, fmt.Sprintf("%#o", expected), fmt.Sprintf("%#o", testfs.GetStat(t, path).Mode&0o7777), "mode of %q", path)
}

func requireOwner(t *testing.T, path string, uid, gid uint32) {
	t.Helper()
	stat := testfs.GetStat(t, path)
	require.Equal(t, []uint32{uid, gid}, []uint32{stat.Uid, stat.Gid}, "uid and gid of %q", path)
}
