package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel decrements its link count after an unlink, and refuses to link a file whose count is 0.
func TestUnlinkOfOneOfSeveralNames(t *testing.T) {
	addUnlinkCases(testfs.NewSuite(t, 2))
}

func addUnlinkCases(suite *testfs.Suite) {
	suite.Run("a concurrent link succeeds", func(t *testing.T, a, _ string) {
		testfs.WriteFile(t, a+"/f", "data")
		directories := []string{testfs.MakeDirectory(t, a+"/0"), testfs.MakeDirectory(t, a+"/1")}
		testfs.RunConcurrently(t, len(directories), func(index int) (err error) {
			for step := 0; step < 300 && err == nil; step++ {
				path := fmt.Sprint(directories[index], "/", step)
				err = errors.Join(os.Link(a+"/f", path), os.Remove(path))
			}
			return err
		})
	})
	suite.Run("a concurrent open of the name succeeds or finds nothing", func(t *testing.T, a, _ string) {
		testfs.WriteFile(t, a+"/f", "data")
		testfs.RepeatDuring(t, func() error { return ignoreMissing(testfs.TryOpen(a+"/g", unix.O_RDONLY)) }, func() (err error) {
			for step := 0; step < 100 && err == nil; step++ {
				err = errors.Join(os.Link(a+"/f", a+"/g"), os.Remove(a+"/g"))
			}
			return err
		})
	})
	suite.Run("the link count follows an unlink of a cached name", func(t *testing.T, a, _ string) {
		testfs.WriteFile(t, a+"/f", "data")
		require.NoError(t, os.Link(a+"/f", a+"/g"))
		file := testfs.OpenFile(t, a+"/g", unix.O_RDONLY)
		for range 100 { // Reuse lets the kernel cache the names and attributes.
			require.Equal(t, testfs.GetStat(t, a+"/f").Nlink, testfs.GetStat(t, a+"/g").Nlink)
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, os.Remove(a+"/g"))
		require.EqualValues(t, 1, testfs.GetDescriptorStat(t, file).Nlink)
		require.EqualValues(t, 1, testfs.GetStat(t, a+"/f").Nlink)
		testfs.RequireMissing(t, a+"/g")
		require.NoError(t, os.Remove(a+"/f"))
		require.Zero(t, testfs.GetDescriptorStat(t, file).Nlink)
	})
}

// The kernel marks the directory that it has looked up as removed, even if the call replaces another or none.
func TestDirectoryThatEscapesARenameOverItStaysUsable(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	suite.Run("mkdirat", func(t *testing.T, a, b string) {
		for round := range 100 {
			base := fmt.Sprint("/", round)
			testfs.MakeDirectory(t, b+base+"/source")
			inode := testfs.GetStat(t, testfs.MakeDirectory(t, b+base+"/target")).Ino
			target := testfs.OpenFile(t, a+base+"/target", unix.O_PATH)
			testfs.RunConcurrently(t, 2, func(index int) error {
				if index == 0 {
					return unix.Rename(b+base+"/target", b+base+"/moved")
				}
				time.Sleep(time.Duration(round%10) * 200 * time.Microsecond)
				return unix.Rename(a+base+"/source", a+base+"/target")
			})
			if testfs.GetStat(t, b+base+"/moved").Ino == inode {
				require.NoError(t, unix.Mkdirat(int(target.Fd()), "child", 0o755), "round %d", round)
			}
		}
	})
}
