package posix

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func linkDescriptor(file *os.File, path string) error {
	return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
}

func TestTemporaryFiles(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	content := testfs.GenerateBytes(0, 5*mib)
	// An orphan that nothing protects is reclaimed within about 3 s.
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		suite.Run(fmt.Sprint("link after ", delay), func(t *testing.T, a, b string) {
			file := testfs.OpenFile(t, a, unix.O_TMPFILE|unix.O_RDWR)
			testfs.WriteAt(t, file, 0, content)
			require.Zero(t, testfs.GetDescriptorStat(t, file).Nlink)
			require.Empty(t, testfs.ListNames(t, b))
			time.Sleep(delay)
			testfs.WriteFile(t, b+"/existing", "")
			require.ErrorIs(t, linkDescriptor(file, a+"/existing"), unix.EEXIST)
			require.NoError(t, linkDescriptor(file, a+"/f"))
			testfs.RequireContent(t, b+"/f", content)
			require.EqualValues(t, 1, testfs.GetStat(t, b+"/f").Nlink)
			require.NoError(t, file.Close())
			time.Sleep(5*time.Second - delay)
			testfs.RequireContent(t, b+"/f", content)
		})
	}
	suite.Run("no link with O_EXCL", func(t *testing.T, a, _ string) {
		require.ErrorIs(t, linkDescriptor(testfs.OpenFile(t, a, unix.O_TMPFILE|unix.O_RDWR|unix.O_EXCL), a+"/f"), unix.ENOENT)
	})
	suite.Run("no link after a remote unlink", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a, unix.O_TMPFILE|unix.O_RDWR)
		require.NoError(t, linkDescriptor(file, a+"/f"))
		require.NoError(t, os.Remove(b+"/f"))
		require.ErrorIs(t, linkDescriptor(file, a+"/g"), unix.ENOENT)
	})
}

func TestTemporaryFileIsReclaimedAfterClose(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	if suite.Cluster == nil {
		t.Skip("the free space of existing mounts can change")
	}
	suite.Run("free space", func(t *testing.T, a, b string) {
		initialFreeBytes := testfs.GetFreeBytes(t, b)
		file := testfs.OpenFile(t, a, unix.O_TMPFILE|unix.O_RDWR|unix.O_SYNC)
		testfs.WriteAt(t, file, 0, testfs.GenerateBytes(0, 5*mib))
		require.Eventually(t, func() bool { return testfs.GetFreeBytes(t, b) < initialFreeBytes }, testfs.Timeout, 10*time.Millisecond)
		require.NoError(t, file.Close())
		testfs.WaitForFreeBytes(t, b, initialFreeBytes)
	})
}
