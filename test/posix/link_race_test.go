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
	suite := testfs.NewSuite(t, 2)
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
