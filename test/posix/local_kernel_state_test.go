package posix

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkRefusal returns a violation if a call has succeeded. It requires that a failure has the expected errno.
func checkRefusal(t *testing.T, expected unix.Errno, err error) (violation error) {
	t.Helper()
	if err == nil {
		return fmt.Errorf("the call succeeded, expected: %w", expected)
	}
	require.ErrorIs(t, err, expected)
	return nil
}

// The kernel decides locks and leases without a request.
func TestExclusionAcrossNodes(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, create := range map[string]func(path string, mode uint32) error{"directory": unix.Mkdir, "FIFO": unix.Mkfifo} {
		suite.Run("flock of a "+name, func(t *testing.T, a, b string) {
			require.NoError(t, create(a+"/lock", 0o755))
			tryLock := func(directory string) error {
				return unix.Flock(int(testfs.OpenFile(t, directory+"/lock", unix.O_RDONLY|unix.O_NONBLOCK).Fd()), unix.LOCK_EX|unix.LOCK_NB)
			}
			require.NoError(t, tryLock(a))
			knownbug.ExpectViolation(t, "W1", "the call succeeded", checkRefusal(t, unix.EAGAIN, tryLock(b)))
		})
	}

	suite.Run("F_SETLEASE", func(t *testing.T, a, b string) {
		require.NoError(t, unix.Mknod(a+"/file", unix.S_IFREG|0o644, 0))
		_, err := unix.FcntlInt(testfs.OpenFile(t, a+"/file", unix.O_RDONLY).Fd(), unix.F_SETLEASE, unix.F_RDLCK)
		if errors.Is(err, unix.EINVAL) {
			t.Skip("this kernel grants no leases")
		}
		require.NoError(t, err)
		knownbug.ExpectViolation(t, "W1", "the call succeeded", checkRefusal(t, unix.EAGAIN, testfs.TryOpen(b+"/file", unix.O_WRONLY|unix.O_NONBLOCK)))
	})

	suite.Run("execve of a file that is open for writing", func(t *testing.T, a, b string) {
		copySleepProgram(t, b)
		testfs.OpenFile(t, b+"/sleep", unix.O_WRONLY)
		require.Contains(t, testfs.RunScript(t, a, `LC_ALL=C env ./sleep 0 2>&1 || true`), "Text file busy")
	})
}

// The kernel keeps a path and a watch with one dentry and node id.
func TestDirectoryAfterItsUseByAnotherNode(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	// watch returns a function that reports a violation unless an event is queued.
	watch := func(t *testing.T, path string, mask uint32) (checkEvent func() error) {
		watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Close(watcher)) })
		_, err = unix.InotifyAddWatch(watcher, path, mask)
		require.NoError(t, err)
		return func() error {
			if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(watcher), Events: unix.POLLIN}}, 1000); count != 1 {
				return fmt.Errorf("the watch of %q has no event %#x", path, mask)
			}
			return nil
		}
	}

	// checkPathAfterRename looks names up from a directory's descriptor or its parent, after a remote rename from old to new.
	// It then reads the descriptor's path, which comes from the dentry as that of getcwd does.
	checkPathAfterRename := func(t *testing.T, a, b string, names ...string) (violation error) {
		directory := int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/old"), unix.O_PATH).Fd())
		require.NoError(t, os.Rename(b+"/old", b+"/new"))
		for _, name := range names {
			require.NoError(t, ignoreMissing(unix.Fstatat(directory, strings.Replace(name, "PARENT", a, 1), new(unix.Stat_t), 0)))
		}
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", directory))
		require.NoError(t, err)
		if path != a+"/new" {
			violation = fmt.Errorf("the directory has the path %s", path)
		}
		return violation
	}

	suite.Run("getcwd follows a remote rename", func(t *testing.T, a, b string) {
		require.NoError(t, checkPathAfterRename(t, a, b))
	})

	suite.Run("getcwd succeeds after a remote rename and a lookup of the old name", func(t *testing.T, a, b string) {
		require.NoError(t, checkPathAfterRename(t, a, b, "PARENT/old"))
	})

	for _, names := range [][]string{{"absent"}, {"PARENT/new"}, {"PARENT/old", "absent"}, {"PARENT/old", "PARENT/new"}} {
		suite.Run(fmt.Sprint("getcwd follows a remote rename after lookups of ", names), func(t *testing.T, a, b string) {
			require.NoError(t, checkPathAfterRename(t, a, b, names...))
		})
	}

	suite.Run("inotify reports a local create after a remote rename", func(t *testing.T, a, b string) {
		checkEvent := watch(t, testfs.MakeDirectory(t, a+"/old/output"), unix.IN_CREATE)
		require.NoError(t, os.Rename(b+"/old", b+"/new"))
		testfs.WriteFile(t, a+"/new/output/file", "")
		require.NoError(t, checkEvent())
	})

	suite.Run("inotify reports a local create after a remote move to another parent", func(t *testing.T, a, b string) {
		checkEvent := watch(t, testfs.MakeDirectory(t, a+"/old/output"), unix.IN_CREATE)
		require.NoError(t, os.Rename(b+"/old", testfs.MakeDirectory(t, b+"/parent")+"/new"))
		testfs.WriteFile(t, a+"/parent/new/output/file", "")
		require.NoError(t, checkEvent())
	})
}

// errorRecorder keeps the first error with one errno.
type errorRecorder struct {
	errno unix.Errno
	first atomic.Pointer[error]
}

// filter returns err unless it has the errno.
func (r *errorRecorder) filter(err error) error {
	if errors.Is(err, r.errno) {
		r.first.CompareAndSwap(nil, &err)
		return nil
	}
	return err
}

func (r *errorRecorder) getFirst() error {
	if first := r.first.Load(); first != nil {
		return *first
	}
	return nil
}

// The kernel repeats a call only once.
func TestRacesThatOutlastTheKernelsRetry(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	suite.Run("open with O_CREAT beside the creation of a FIFO", func(t *testing.T, a, b string) {
		knownbug.ExpectViolationInAttempts(t, "E34", "file exists", 20, func(t *testing.T) error {
			violations := errorRecorder{errno: unix.EEXIST}
			repeatConcurrently(t, 2, func(worker int) error {
				if worker == 0 {
					return violations.filter(testfs.TryOpen(a+"/name", unix.O_RDWR|unix.O_CREAT))
				}
				_ = unix.Mkfifo(b+"/name", 0o644) // The other worker can have created the name.
				return ignoreMissing(os.Remove(b + "/name"))
			})
			return violations.getFirst()
		})
	})

	suite.Run("link beside the removal of an opened name", func(t *testing.T, a, _ string) {
		testfs.WriteFile(t, a+"/file", "")
		paths, violations := [2]string{testfs.MakeDirectory(t, a+"/0") + "/link", testfs.MakeDirectory(t, a+"/1") + "/link"}, errorRecorder{errno: unix.ENOENT}
		repeatConcurrently(t, 3, func(worker int) error {
			if worker == len(paths) {
				_ = testfs.TryOpen(paths[0], unix.O_RDONLY) // The name is often absent.
				return nil
			} else if err := os.Link(a+"/file", paths[worker]); err != nil {
				return violations.filter(err)
			}
			return os.Remove(paths[worker])
		})
		require.NoError(t, violations.getFirst())
	})

	suite.Run("open of a republished file beside lookups of its temporary name", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/file", "")
		violations := errorRecorder{errno: unix.ESTALE}
		repeatConcurrently(t, 6, func(worker int) error {
			switch worker {
			case 0:
				return errors.Join(os.WriteFile(a+"/temporary", []byte("data"), 0o644), unix.Rename(a+"/temporary", a+"/file"))
			case 1:
				return errors.Join(unix.Mkdir(b+"/other", 0o755), unix.Rmdir(b+"/other"))
			case 2, 3:
				return ignoreMissing(unix.Access(b+"/temporary", unix.F_OK))
			}
			return violations.filter(testfs.TryOpen(b+"/file", unix.O_RDONLY))
		})
		require.NoError(t, violations.getFirst())
	})

	suite.RunOnAllMounts("equal renames without replacement", func(t *testing.T, directories []string) {
		violations := errorRecorder{errno: unix.EEXIST}
		for index := range 100 {
			source, target := fmt.Sprint("/source", index), fmt.Sprint("/target", index)
			testfs.WriteFile(t, directories[0]+source, "")
			testfs.RunConcurrently(t, 2, func(worker int) error {
				directory := directories[worker]
				return violations.filter(ignoreMissing(unix.Renameat2(unix.AT_FDCWD, directory+source, unix.AT_FDCWD, directory+target, unix.RENAME_NOREPLACE)))
			})
		}
		require.NoError(t, violations.getFirst())
	})
}
