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

	"github.com/leasefs/leasefs/test/testfs"
)

// raceDuration bounds the cases that repeat a race as often as they can.
const raceDuration = 4 * time.Second

// repeatConcurrently runs each worker's step in a loop, for raceDuration or until one fails.
func repeatConcurrently(t *testing.T, workerCount int, step func(worker int) error) {
	t.Helper()
	var hasFailed atomic.Bool
	deadline := time.Now().Add(raceDuration)
	testfs.RunConcurrently(t, workerCount, func(worker int) (err error) {
		for err == nil && !hasFailed.Load() && time.Now().Before(deadline) {
			err = step(worker)
		}
		hasFailed.CompareAndSwap(false, err != nil)
		return err
	})
}

func TestRenameAsALockHasOneHolder(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 6).RunOnAllMounts("on six nodes", func(t *testing.T, directories []string) {
		testfs.WriteFile(t, directories[0]+"/free", "")
		repeatConcurrently(t, 2*len(directories), func(worker int) error {
			directory := directories[worker%len(directories)]
			if err := unix.Rename(directory+"/free", directory+"/held"); err != nil {
				return ignoreMissing(err)
			}
			return os.Rename(directory+"/held", directory+"/free")
		})
	})
}

func TestLoserOfEqualRenamesWithoutReplacementGetsENOENT(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, create := range map[string]func(path string) error{
		"file":      func(path string) error { return os.WriteFile(path, nil, 0o644) },
		"directory": func(path string) error { return os.Mkdir(path, 0o755) },
	} {
		suite.RunOnAllMounts(name, func(t *testing.T, directories []string) {
			testfs.MakeDirectory(t, directories[0]+"/done")
			for index := range 200 {
				source, target := fmt.Sprint("/", index), fmt.Sprint("/done/", index)
				require.NoError(t, create(directories[index%2]+source))
				outcomes := make([]error, 2)
				testfs.RunConcurrently(t, 2, func(worker int) error {
					outcomes[worker] = unix.Renameat2(unix.AT_FDCWD, directories[worker]+source, unix.AT_FDCWD, directories[worker]+target, unix.RENAME_NOREPLACE)
					return nil
				})
				require.ElementsMatch(t, []error{nil, unix.ENOENT}, outcomes, "race %d", index)
			}
		})
	}
}

// raceCreates has each user open and remove one file of mode 0660 on its own mount. It returns the first EACCES, and permits no other error.
func raceCreates(t *testing.T, directories []string, users []user) (denial error) {
	// A default ACL of user::rwx, group::rwx and other::--- replaces the umask.
	const defaultACL = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x04\x00\x07\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	require.NoError(t, unix.Setxattr(directories[0], "system.posix_acl_default", []byte(defaultACL), 0))
	denials := errorRecorder{errno: unix.EACCES}
	repeatConcurrently(t, len(users), func(worker int) error {
		path := directories[worker] + "/lock"
		return users[worker].runCall(func() error {
			file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o660)
			if err != nil {
				return denials.filter(err)
			}
			return errors.Join(ignoreMissing(os.Remove(path)), file.Close())
		})
	})
	return denials.getFirst()
}

func TestRacingCreatesOpenOneFile(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 4)

	suite.RunOnAllMounts("for users of a supplementary group", func(t *testing.T, directories []string) {
		require.NoError(t, errors.Join(os.Chown(directories[0], 0, projectGroup), unix.Chmod(directories[0], 0o2775)))
		users := make([]user, len(directories))
		for index := range users {
			users[index] = user{uid: 1001 + index, gid: 1001 + index, groups: []int{projectGroup}}
		}
		require.NoError(t, raceCreates(t, directories, users))
	})

	suite.RunOnAllMounts("and write to it without a deadlock", func(t *testing.T, directories []string) {
		for range 100 {
			_, err := testfs.TryScript(t.Context(), directories[0], `for directory; do timeout 30 bash -c 'echo running 1<>"$0/status"' "$directory" & pids+=($!); done
				for pid in "${pids[@]}"; do wait "$pid"; done; rm status`, directories...)
			require.NoError(t, err)
		}
	})

	suite.RunOnAllMounts("or get ENOENT while the directory is replaced", func(t *testing.T, directories []string) {
		repeatConcurrently(t, len(directories), func(worker int) error {
			directory := directories[worker] + "/temporary"
			_ = os.Mkdir(directory, 0o755)
			defer unix.Rmdir(directory) //nolint:errcheck // Another worker can have a file in it.
			path := fmt.Sprint(directory, "/", worker)
			if err := os.WriteFile(path, nil, 0o644); err != nil {
				return ignoreMissing(err)
			}
			return os.Remove(path)
		})
	})
}

// The kernel sends one supplementary group with a CREATE: that of the parent directory.
func TestRacingCreatesUseSupplementaryGroups(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	suite.RunOnAllMounts("the group of the directory", func(t *testing.T, directories []string) {
		require.NoError(t, errors.Join(os.Chown(directories[0], 0, projectGroup), unix.Chmod(directories[0], 0o2775)))
		require.NoError(t, raceCreates(t, directories, []user{owner, member}))
	})

	suite.RunOnAllMounts("another group", func(t *testing.T, directories []string) {
		require.NoError(t, unix.Chmod(directories[0], 0o777))
		groups := []int{owner.gid, member.gid}
		require.NoError(t, raceCreates(t, directories, []user{{owner.uid, owner.gid, groups}, {member.uid, member.gid, groups}}))
	})
}
