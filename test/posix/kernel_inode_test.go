package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestPathWalkUsesTheLatestModeOfItsFirstDirectory(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.NewSuite(t, 2).Run("beside calls of fstat", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/file", "")
		directory, changeCount := int(testfs.OpenFile(t, a, unix.O_PATH).Fd()), 0
		repeatConcurrently(t, 9, func(worker int) error {
			if worker > 0 {
				return unix.Fstat(directory, new(unix.Stat_t))
			}
			changeCount++
			mode, expected := [2]uint32{0o755, 0o700}[changeCount%2], [2]error{nil, unix.EACCES}[changeCount%2]
			if err := unix.Chmod(b, mode); err != nil {
				return err
			}
			if err := outsider.runCall(func() error { return unix.Fstatat(directory, "file", new(unix.Stat_t), 0) }); !errors.Is(err, expected) {
				return errors.Join(fmt.Errorf("the walk after change %d, to mode %o, has a wrong result", changeCount, mode), err)
			}
			return nil
		})
	})
}

func TestACLOfAFileUnderANewNameIsCurrent(t *testing.T) {
	t.Parallel()
	const name, noID = "system.posix_acl_access", "\x00\xff\xff\xff\xff"
	encodeACL := func(userID string) []byte {
		return []byte("\x02\x00\x00\x00" + "\x01\x00\x06" + noID + "\x02\x00\x04\x00" + userID + "\x04\x00\x04" + noID + "\x10\x00\x04" + noID + "\x20\x00\x04" + noID)
	}
	testfs.NewSuite(t, 2).Run("after a remote change and rename", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, b+"/0", "")
		_, err := unix.Getxattr(a+"/0", name, nil)
		require.ErrorIs(t, err, unix.ENODATA)
		for index, expected := range [][]byte{encodeACL("\xe9\x03\x00\x00"), encodeACL("\xea\x03\x00\x00")} {
			oldName, newName := fmt.Sprint("/", index), fmt.Sprint("/", index+1)
			require.NoError(t, errors.Join(unix.Setxattr(b+oldName, name, expected, 0), os.Rename(b+oldName, b+newName)))
			actual := make([]byte, len(expected))
			_, err := unix.Getxattr(a+newName, name, actual)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

// The kernel sends no OPEN for a FIFO or with O_PATH, so the node reclaims both inodes.
func TestDescriptorWithoutAnOpenSurvivesAnUnlink(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	mount := cluster.GetMount(0)
	countInodes := func() uint64 {
		var status unix.Statfs_t
		require.NoError(t, unix.Statfs(mount, &status))
		return status.Files - status.Ffree
	}
	initialCount := countInodes()
	require.NoError(t, unix.Mkfifo(mount+"/fifo", 0o600))
	testfs.WriteFile(t, mount+"/file", "")
	fifo, file := testfs.OpenFile(t, mount+"/fifo", unix.O_RDWR), testfs.OpenFile(t, mount+"/file", unix.O_PATH)
	expected := testfs.GetDescriptorStat(t, fifo)
	require.NoError(t, errors.Join(os.Remove(mount+"/fifo"), os.Remove(mount+"/file")))
	time.Sleep(8 * time.Second) // The reclamation takes about 3 s, and no call shows it for a correct node.
	harness.WaitUntil(t, "the inodes are released", func() bool { return countInodes() == initialCount })

	actual := testfs.GetDescriptorStat(t, fifo)
	expected.Nlink, expected.Ctim = 0, actual.Ctim
	require.Equal(t, expected, actual)
	require.NoError(t, testfs.TryOpen(fmt.Sprint("/proc/self/fd/", fifo.Fd()), unix.O_WRONLY))

	violation := unix.Fstat(int(file.Fd()), new(unix.Stat_t))
	if violation != nil {
		require.ErrorIs(t, violation, unix.ESTALE)
	}
	knownbug.ExpectViolation(t, "E44", "stale file handle", violation)
}
