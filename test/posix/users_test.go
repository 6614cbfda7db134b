package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

type user struct {
	uid, gid int
	groups   []int
}

const projectGroup = 2000

var (
	owner    = user{uid: 1001, gid: 1001, groups: []int{projectGroup}}
	member   = user{uid: 1002, gid: 1002, groups: []int{projectGroup}}
	outsider = user{uid: 1003, gid: 1003}
)

// runCall runs call on a thread that has the user's file system credentials. The thread is never
// unlocked, so it ends with the goroutine.
func (u user) runCall(call func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := errors.Join(unix.Setgroups(u.groups), unix.Setfsgid(u.gid), unix.Setfsuid(u.uid))
		if err == nil {
			err = call()
		}
		result <- err
	}()
	return <-result
}

func (u user) tryOpen(path string, flags int) error {
	return u.runCall(func() error { return testfs.TryOpen(path, flags) })
}

func TestUsers(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)

	suite.Run("mode bits apply at once on another mount", func(t *testing.T, a, b string) {
		require.ErrorIs(t, owner.tryOpen(b+"/f", unix.O_CREAT), unix.EACCES)
		require.NoError(t, unix.Chmod(a, 0o777))
		require.NoError(t, owner.tryOpen(b+"/f", unix.O_CREAT))
		requireOwner(t, a+"/f", 1001, 1001)
		require.NoError(t, outsider.tryOpen(b+"/f", unix.O_RDONLY))
		require.NoError(t, owner.runCall(func() error {
			return errors.Join(unix.Chown(a+"/f", -1, projectGroup), unix.Chmod(a+"/f", 0o640))
		}))
		require.ErrorIs(t, outsider.tryOpen(b+"/f", unix.O_RDONLY), unix.EACCES)
		require.NoError(t, member.tryOpen(b+"/f", unix.O_RDONLY))
		require.ErrorIs(t, member.tryOpen(b+"/f", unix.O_CREAT|unix.O_WRONLY), unix.EACCES)
		require.ErrorIs(t, member.runCall(func() error { return unix.Chmod(b+"/f", 0o777) }), unix.EPERM)
		require.ErrorIs(t, owner.runCall(func() error { return unix.Chown(b+"/f", member.uid, -1) }), unix.EPERM)
		require.NoError(t, unix.Chmod(a, 0o700))
		require.ErrorIs(t, owner.tryOpen(b+"/f", unix.O_RDONLY), unix.EACCES)
	})

	suite.Run("the creator writes to a file of mode 0", func(t *testing.T, a, b string) {
		require.NoError(t, unix.Chmod(a, 0o777))
		require.NoError(t, owner.runCall(func() error { return os.WriteFile(a+"/f", []byte("data"), 0) }))
		testfs.RequireContent(t, b+"/f", "data")
	})

	suite.Run("sticky directory", func(t *testing.T, a, b string) {
		require.NoError(t, unix.Chmod(a, 0o1777))
		require.NoError(t, owner.tryOpen(a+"/f", unix.O_CREAT))
		require.ErrorIs(t, member.runCall(func() error { return unix.Unlink(b + "/f") }), unix.EPERM)
		require.ErrorIs(t, member.runCall(func() error { return unix.Rename(b+"/f", b+"/g") }), unix.EPERM)
		require.NoError(t, owner.runCall(func() error { return unix.Unlink(b + "/f") }))
	})

	suite.Run("setgid directory", func(t *testing.T, a, b string) {
		require.NoError(t, unix.Chown(a, 0, projectGroup))
		require.NoError(t, unix.Chmod(a, 0o2777))
		require.NoError(t, outsider.runCall(func() error {
			return errors.Join(testfs.TryOpen(b+"/f", unix.O_CREAT), unix.Mkdir(b+"/d", 0o700), unix.Symlink("f", b+"/s"))
		}))
		for _, name := range []string{"/f", "/d", "/s"} {
			requireOwner(t, a+name, 1003, projectGroup)
		}
		requireMode(t, a+"/d", 0o2700)
	})

	for name, change := range map[string]func(path string) error{
		"write":    func(path string) error { return writeByte(path, 0) },
		"append":   func(path string) error { return writeByte(path, os.O_APPEND) },
		"truncate": func(path string) error { return unix.Truncate(path, 1) },
		"O_TRUNC":  func(path string) error { return testfs.TryOpen(path, unix.O_WRONLY|unix.O_TRUNC) },
		"chown":    func(path string) error { return unix.Chown(path, -1, projectGroup) },
	} {
		suite.Run(name+" clears setuid and setgid", func(t *testing.T, a, b string) {
			testfs.WriteFile(t, a+"/f", "data")
			require.NoError(t, unix.Chown(a+"/f", owner.uid, owner.gid))
			requireOwner(t, b+"/f", 1001, 1001)
			require.NoError(t, unix.Chmod(a+"/f", 0o6777))
			require.NoError(t, owner.runCall(func() error { return change(b + "/f") }))
			requireMode(t, a+"/f", 0o777)
		})
	}

	suite.Run("an append through an open descriptor clears a setuid bit that another mount set", func(t *testing.T, a, b string) {
		files := openSharedAppenders(t, a, b)
		require.NoError(t, unix.Chmod(a+"/f", 0o4777))
		require.NoError(t, outsider.runCall(func() error {
			_, err := files[1].WriteString("x")
			return errors.Join(err, files[1].Close())
		}))
		requireMode(t, a+"/f", 0o777)
	})

	suite.Run("a write by root keeps setuid", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "data")
		require.NoError(t, unix.Chmod(a+"/f", 0o4755))
		testfs.Overwrite(t, b+"/f", 0, "x")
		requireMode(t, a+"/f", 0o4755)
	})
}

func TestACLs(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setfacl", "getfacl")
	suite := testfs.NewSuite(t, 2)

	suite.Run("an access ACL and its mask follow chmod", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, "touch f; chmod 600 f")
		require.ErrorIs(t, outsider.tryOpen(b+"/f", unix.O_RDONLY), unix.EACCES)
		testfs.RunScript(t, a, "setfacl -m u:1003:rw f")
		requireMode(t, b+"/f", 0o660)
		require.NoError(t, outsider.tryOpen(b+"/f", unix.O_RDWR))
		require.ErrorIs(t, member.tryOpen(b+"/f", unix.O_RDONLY), unix.EACCES)
		require.NoError(t, unix.Chmod(a+"/f", 0o640))
		requireACL(t, b, "f", "user::rw- user:1003:rw- group::--- mask::r-- other::---")
		require.ErrorIs(t, outsider.tryOpen(b+"/f", unix.O_RDWR), unix.EACCES)
		require.NoError(t, outsider.tryOpen(b+"/f", unix.O_RDONLY))
		testfs.RunScript(t, a, "setfacl -b f")
		require.ErrorIs(t, outsider.tryOpen(b+"/f", unix.O_RDONLY), unix.EACCES)
	})

	suite.Run("an ACL that equals a mode is stored as the mode", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, "touch f; setfacl --set u::rwx,g::r,o::- f")
		requireMode(t, b+"/f", 0o740)
		require.Empty(t, listXattrs(t, b+"/f"))
	})

	suite.Run("a default ACL is inherited and replaces the umask", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, "setfacl -d --set u::rwx,u:1003:rwx,g::rx,o::- .")
		testfs.RunScript(t, b, "umask 077; touch f; mkdir d; touch d/f")
		for _, name := range []string{"f", "d/f"} {
			requireACL(t, a, name, "user::rw- user:1003:rwx group::r-x mask::rw- other::---")
			require.NoError(t, outsider.tryOpen(a+"/"+name, unix.O_RDWR))
		}
		requireMode(t, a+"/d", 0o770)
	})
}

func requireACL(t *testing.T, directory, name, expected string) {
	t.Helper()
	output := testfs.RunScript(t, directory, `getfacl --numeric --omit-header --no-effective "$1"`, name)
	require.Equal(t, strings.Fields(expected), strings.Fields(output))
}

func writeByte(path string, flags int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("x")
	return errors.Join(err, file.Close())
}

func TestModeChangesBesideOtherCalls(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	addModeChangeCases(testfs.NewSuite(t, 2))
}

func addModeChangeCases(suite *testfs.Suite) {
	// The kernel ignores attributes that arrive during these calls.
	for name, call := range map[string]func(file *os.File) (int64, error){
		"writes": func(file *os.File) (int64, error) {
			return io.Copy(io.NewOffsetWriter(file, 0), strings.NewReader("data"))
		},
		"appends": func(file *os.File) (int64, error) { return io.Copy(file, strings.NewReader("data")) },
		"seeks":   func(file *os.File) (int64, error) { return file.Seek(0, io.SeekEnd) },
		"copies":  copyRepeatedly,
		"allocates": func(file *os.File) (size int64, err error) {
			for ; size < 50 && err == nil; size++ {
				err = unix.Fallocate(int(file.Fd()), 0, 0, 1)
			}
			time.Sleep(10 * time.Millisecond) // A permission check waits for a pause.
			return size, err
		},
	} {
		suite.Run("mode bits apply at once while the other mount "+name, func(t *testing.T, a, b string) {
			var file *os.File
			if name == "copies" || name == "allocates" { // No write may alert the node to the file.
				testfs.WriteFile(t, a+"/f", "data")
				testfs.WriteFile(t, a+"/f.source", "data")
			} else {
				file = openSharedAppenders(t, a, b)[1]
			}
			if name != "appends" {
				file = testfs.OpenFile(t, b+"/f", unix.O_RDWR)
			}
			testfs.RepeatDuring(t, func() error {
				_, err := call(file)
				return err
			}, func() error {
				for round := range 40 {
					mode, expected := []uint32{0o600, 0o644}[round%2], []error{unix.EACCES, nil}[round%2]
					if err := unix.Chmod(a+"/f", mode); err != nil {
						return err
					}
					if err := outsider.tryOpen(b+"/f", unix.O_RDONLY); !errors.Is(err, expected) {
						return errors.Join(fmt.Errorf("unexpected result of an open in round %d, with mode %o", round, mode), err)
					}
				}
				return nil
			})
		})
	}
}
