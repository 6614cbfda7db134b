package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestSmallCopyFileRange(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	suite.Run("from an extended file to one with O_DSYNC", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "12")
		source, destination := testfs.OpenFile(t, a+"/f", unix.O_RDONLY), testfs.OpenFile(t, a+"/copy", unix.O_CREAT|unix.O_WRONLY|unix.O_DSYNC)
		_, err := destination.WriteString("header")
		require.NoError(t, err)
		testfs.Append(t, b+"/f", "remote")
		copyRange(t, source, destination)
		testfs.RequireContent(t, b+"/copy", "header12remote")
		flags, err := unix.FcntlInt(source.Fd(), unix.F_GETFL, 0)
		require.NoError(t, err)
		require.Zero(t, flags&unix.O_DIRECT, "O_DIRECT of the source")
	})
}

// copyRepeatedly extends destination by a series of copies from the file of the same name plus ".source".
func copyRepeatedly(destination *os.File) (copiedBytes int64, err error) {
	source, err := os.Open(destination.Name() + ".source")
	if err != nil {
		return 0, err
	}
	defer source.Close()
	for ; copiedBytes < 1000 && err == nil; copiedBytes++ {
		_, err = unix.CopyFileRange(int(source.Fd()), new(int64), int(destination.Fd()), nil, 1, 0)
	}
	return copiedBytes, err
}
