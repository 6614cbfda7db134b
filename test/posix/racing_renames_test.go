package posix

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func ignoreMissing(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

func TestRacingRenamesOfOneFile(t *testing.T) {
	const fileCount = 150
	suite := testfs.NewSuite(t, 2)
	for name, testCase := range map[string]struct {
		targetPrefix string
		fileType     uint32
	}{"in one directory": {"/target", unix.S_IFREG}, "across directories": {"/done/", unix.S_IFREG}, "for a FIFO": {"/target", unix.S_IFIFO}} {
		suite.RunOnAllMounts("one succeeds "+name, func(t *testing.T, directories []string) {
			testfs.MakeDirectory(t, directories[0]+"/done")
			for index := range fileCount {
				source, target := fmt.Sprint("/source", index), fmt.Sprint(testCase.targetPrefix, index)
				if testCase.fileType == unix.S_IFIFO {
					require.NoError(t, unix.Mkfifo(directories[index%2]+source, 0o644))
				} else {
					testfs.WriteFile(t, directories[index%2]+source, "data")
				}
				var successCount atomic.Int32
				testfs.RunConcurrently(t, 4, func(worker int) error {
					directory := directories[worker%2]
					openErr := ignoreMissing(testfs.TryOpen(directory+source, unix.O_RDONLY|unix.O_NONBLOCK))
					err := unix.Rename(directory+source, directory+target)
					if err == nil {
						successCount.Add(1)
					}
					return errors.Join(openErr, ignoreMissing(err), testfs.TryOpen(directory+target, unix.O_RDONLY|unix.O_NONBLOCK))
				})
				require.EqualValues(t, 1, successCount.Load(), "successful renames of file %d", index)
			}
		})
	}
	suite.Run("a reader opens each file that it has seen under its former name", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "data")
		testfs.RepeatDuring(t, func() error {
			return errors.Join(ignoreMissing(unix.Access(b+"/temporary", unix.F_OK)), testfs.TryOpen(b+"/f", unix.O_RDONLY))
		}, func() (err error) {
			for index := 0; index < fileCount && err == nil; index++ {
				err = errors.Join(os.WriteFile(a+"/temporary", []byte("data"), 0o644), unix.Rename(a+"/temporary", a+"/f"))
			}
			return err
		})
	})
}
