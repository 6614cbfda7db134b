package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel computes the position from its own size of the file, before it sends the write.
func TestPositionAfterAnAppendUnderALock(t *testing.T) {
	t.Parallel()
	const record = "record\n"
	suite := testfs.NewSuite(t, 2)
	for kind, setLock := range map[string]func(file *os.File, isLocked bool) error{
		"flock": func(file *os.File, isLocked bool) error {
			return unix.Flock(int(file.Fd()), map[bool]int{true: unix.LOCK_EX, false: unix.LOCK_UN}[isLocked])
		},
		"fcntl": func(file *os.File, isLocked bool) error {
			return unix.FcntlFlock(file.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: map[bool]int16{true: unix.F_WRLCK, false: unix.F_UNLCK}[isLocked]})
		},
	} {
		for accessName, access := range map[string]int{"O_WRONLY": unix.O_WRONLY, "O_RDWR": unix.O_RDWR} {
			for _, lockName := range []string{"log", "lock"} {
				suite.RunOnAllMounts(fmt.Sprintf("%s of the %s with %s", kind, lockName, accessName), func(t *testing.T, directories []string) {
					var logs, locks []*os.File
					for _, directory := range directories {
						logs = append(logs, testfs.OpenFile(t, directory+"/log", unix.O_CREAT|unix.O_APPEND|access))
						locks = append(locks, testfs.OpenFile(t, directory+"/"+lockName, unix.O_CREAT|unix.O_WRONLY))
					}
					for index := range 20 {
						log, lock := logs[index%2], locks[index%2]
						require.NoError(t, errors.Join(setLock(lock, true), ignoreLength(log.WriteString(record))))
						position, err := log.Seek(0, io.SeekCurrent)
						require.NoError(t, errors.Join(err, setLock(lock, false)))
						require.EqualValues(t, (index+1)*len(record), position, "position after append %d", index)
					}
				})
			}
		}
	}
}

func TestPositionAfterAnAppendWithoutALock(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("after another node's close", func(t *testing.T, a, b string) {
		log := testfs.OpenFile(t, a+"/log", unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND)
		testfs.Append(t, b+"/log", "remote")
		require.NoError(t, ignoreLength(log.WriteString("local")))
		position, err := log.Seek(0, io.SeekCurrent)
		require.NoError(t, errors.Join(err, log.Sync()))
		testfs.RequireContent(t, b+"/log", "remotelocal")
		var violation error
		if position != int64(len("remotelocal")) {
			violation = fmt.Errorf("the position is %d", position)
		}
		knownbug.ExpectViolation(t, "W16", "the position is 5", violation)
	})
}
