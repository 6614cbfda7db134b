package posix

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestRenamesBesideAnOpenDirectory(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)

	suite.Run("its path follows a local rename beside lookups of the old name", func(t *testing.T, a, _ string) {
		testfs.SkipUnlessRoot(t)
		link := fmt.Sprint("/proc/self/fd/", testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/0"), unix.O_PATH).Fd())
		names, renameCount := [2]string{a + "/0", a + "/1"}, 0
		repeatConcurrently(t, 3, func(worker int) error {
			if worker < len(names) {
				return ignoreMissing(unix.Access(names[worker], unix.F_OK))
			}
			if err := unix.Rename(names[renameCount%2], names[(renameCount+1)%2]); err != nil {
				return err
			}
			renameCount++
			if path, err := os.Readlink(link); err != nil || strings.HasSuffix(path, " (deleted)") {
				return errors.Join(err, fmt.Errorf("the path after rename %d is %q", renameCount, path))
			}
			return nil
		})
	})

	suite.Run("a name that it has had again is absent after a remote rename", func(t *testing.T, a, b string) {
		testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/first"), unix.O_PATH)
		require.NoError(t, errors.Join(unix.Rename(a+"/first", a+"/second"), unix.Rename(a+"/second", a+"/first"), unix.Rename(b+"/first", b+"/third")))
		testfs.RequireMissing(t, a+"/first")
	})

	// The directory gets the same node id after each FORGET.
	suite.Run("a name that it has had again is absent after the kernel has forgotten it", func(t *testing.T, a, b string) {
		for round := range 10 {
			work := fmt.Sprint("/work", round)
			require.NoError(t, errors.Join(os.Rename(testfs.MakeDirectory(t, a+work), a+"/queued"), os.Rename(b+"/queued", b+"/checked")))
			require.NoDirExists(t, a+"/queued")
			time.Sleep(20 * time.Millisecond) // The FORGET arrives.
			require.NoError(t, errors.Join(os.Rename(a+"/checked", a+work), os.Rename(b+work, b+work+".done")))
			require.ErrorIs(t, unix.Access(a+work, unix.F_OK), unix.ENOENT)
		}
	})

	suite.Run("its parent is right after a rename of a file with its former name", func(t *testing.T, a, b string) {
		job := testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/incoming/job"), unix.O_PATH)
		require.NoError(t, os.Rename(b+"/incoming/job", testfs.MakeDirectory(t, b+"/done")+"/moved"))
		testfs.WriteFile(t, a+"/incoming/job", "")
		require.NoError(t, os.Rename(a+"/incoming/job", a+"/done/file"))
		var parent unix.Stat_t
		require.NoError(t, unix.Fstatat(int(job.Fd()), "..", &parent, 0))
		require.Equal(t, testfs.GetStat(t, b+"/done").Ino, parent.Ino)
	})

	suite.Run("changes of it and in it do not deadlock after remote moves", func(t *testing.T, a, b string) {
		descriptor := int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/0/work"), unix.O_PATH).Fd())
		testfs.WriteFile(t, a+"/0/work/file", "")
		moveCount := 0
		repeatConcurrently(t, 4, func(worker int) (err error) {
			start := time.Now()
			switch worker {
			case 0:
				time.Sleep(100 * time.Millisecond)
				moveCount++
				parent := fmt.Sprint(b, "/", moveCount)
				return errors.Join(os.Mkdir(parent, 0o755), os.Rename(fmt.Sprint(b, "/", moveCount-1, "/work"), parent+"/work"))
			case 1:
				err = errors.Join(unix.Renameat(descriptor, "file", unix.AT_FDCWD, a+"/file"), unix.Renameat(unix.AT_FDCWD, a+"/file", descriptor, "file"))
			default:
				err = unix.Setxattr(fmt.Sprintf("/proc/self/fd/%d/.", descriptor), "user.name", nil, 0)
			}
			if duration := time.Since(start); duration > 6*time.Second {
				return fmt.Errorf("a call of worker %d took %v", worker, duration)
			}
			return err
		})
	})
}

func TestRemovalThroughTheParentOfAMovedDirectoryKeepsTheOldFile(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2, skipRenameBroadcasts(t))
	suite.Run("moved and removed", func(t *testing.T, a, b string) {
		work := testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/old/work"), unix.O_PATH)
		testfs.WriteFile(t, a+"/old/file", "")
		require.NoError(t, errors.Join(unix.Rename(b+"/old/work", b+"/work"), unix.Rmdir(b+"/work")))
		expected := unix.ESTALE
		if testing.Short() { // Without hooks the dentry has followed the move.
			expected = unix.ENOENT
		}
		require.ErrorIs(t, unix.Unlinkat(int(work.Fd()), "../file", 0), expected)
		require.FileExists(t, b+"/old/file")
	})

	// A rename across directories holds the mount's rename mutex, without which the kernel moves no dentry.
	suite.Run("moved beside local renames", func(t *testing.T, a, b string) {
		source, target := testfs.MakeDirectory(t, a+"/incoming")+"/job", testfs.MakeDirectory(t, a+"/done")+"/job"
		work := testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/old/work"), unix.O_PATH)
		for _, path := range []string{source, a + "/old/file", a + "/file"} {
			testfs.WriteFile(t, path, "")
		}
		var unlinkErr error
		testfs.RepeatDuring(t, func() error { return errors.Join(unix.Rename(source, target), unix.Rename(target, source)) }, func() error {
			err := unix.Rename(b+"/old/work", b+"/work")
			unlinkErr = unix.Unlinkat(int(work.Fd()), "../file", 0)
			return err
		})
		if require.FileExists(t, b+"/old/file"); unlinkErr == nil {
			require.NoFileExists(t, b+"/file")
		} else {
			require.ErrorIs(t, unlinkErr, unix.ESTALE)
			require.FileExists(t, b+"/file")
		}
	})
}
