package posix

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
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
	suite := testfs.NewSuite(t, 2)
	writeRecord := func(log *os.File) error { return ignoreLength(unix.Write(int(log.Fd()), []byte("local"))) }
	for name, c := range map[string]struct {
		openFlags    int
		appendRecord func(log *os.File) error
	}{
		"O_APPEND": {unix.O_APPEND, writeRecord},
		"F_SETFL": {0, func(log *os.File) error {
			return errors.Join(ignoreLength(unix.FcntlInt(log.Fd(), unix.F_SETFL, unix.O_APPEND)), writeRecord(log))
		}},
		"RWF_APPEND": {0, func(log *os.File) error {
			return ignoreLength(unix.Pwritev2(int(log.Fd()), [][]byte{[]byte("local")}, -1, unix.RWF_APPEND))
		}},
	} {
		suite.Run(name+" after another node's close", func(t *testing.T, a, b string) {
			log, expected := testfs.OpenFile(t, a+"/log", unix.O_CREAT|unix.O_WRONLY|c.openFlags), ""
			for round := range 10 {
				testfs.Append(t, b+"/log", "remote")
				require.NoError(t, c.appendRecord(log))
				expected += "remotelocal"
				position, err := log.Seek(0, io.SeekCurrent)
				require.NoError(t, errors.Join(err, log.Sync()))
				require.EqualValues(t, len(expected), position, "round %d", round)
			}
			testfs.RequireContent(t, b+"/log", expected)
		})
	}

	// The local appends overlap the refreshes for the remote ones, and are not synced.
	suite.Run("after concurrent appends", func(t *testing.T, a, b string) {
		log, remote := testfs.OpenFile(t, a+"/log", unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND), testfs.OpenFile(t, b+"/log", unix.O_WRONLY|unix.O_APPEND)
		var size int64
		for round := range 50 {
			var isSaved atomic.Bool
			testfs.RunConcurrently(t, 2, func(index int) (err error) {
				if index == 0 {
					defer isSaved.Store(true)
					return errors.Join(writeRecord(remote), remote.Sync())
				}
				for ; err == nil && !isSaved.Load(); size += int64(len("local")) {
					err = writeRecord(log)
				}
				return err
			})
			require.NoError(t, writeRecord(log))
			size += 2 * int64(len("local"))
			position, err := log.Seek(0, io.SeekCurrent)
			require.NoError(t, err)
			require.Equal(t, size, position, "round %d", round)
		}
	})
}

// Both kernels take the position from the same size before either node has a request.
func TestPositionAfterSimultaneousAppends(t *testing.T) {
	t.Parallel()
	const record = "record\n"
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	var logs [2]*os.File
	var positions [2]int64
	for index := range logs {
		logs[index] = testfs.OpenFile(t, cluster.GetMount(index, "log"), unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	}
	cluster.GetReplica(0).Pause()
	time.AfterFunc(300*time.Millisecond, cluster.GetReplica(0).Resume)
	testfs.RunConcurrently(t, len(logs), func(index int) (err error) {
		if _, err = logs[index].WriteString(record); err == nil {
			positions[index], err = logs[index].Seek(0, io.SeekCurrent)
		}
		return err
	})
	testfs.RequireContent(t, cluster.GetMount(0, "log"), record+record)
	var violation error
	if positions[0] == positions[1] {
		violation = fmt.Errorf("both positions are %d", positions[0])
	}
	knownbug.ExpectViolation(t, "W16", "both positions are 7", violation)
}
