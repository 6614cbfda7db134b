package faults

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel derives the owner of these locks from the address of the open file, which the next open
// reuses, and it sends the RELEASE of the closed file asynchronously.
func TestReleaseKeepsTheLockOfTheNextOpen(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	for name, setLock := range map[string]func(fd int, isExclusive, isBlocking bool) error{"flock": setFlock, "ofd": setOFDLock} {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			competitor, err := os.Create(c.nodes[1].getPath(name))
			require.NoError(t, err)
			defer competitor.Close()
			openAndLock := func(isExclusive bool) int {
				fd, err := unix.Open(c.nodes[0].getPath(name), unix.O_RDWR|unix.O_CLOEXEC, 0)
				require.NoError(t, err)
				for err = unix.EINTR; errors.Is(err, unix.EINTR); {
					err = setLock(fd, isExclusive, true)
				}
				require.NoError(t, err)
				return fd
			}
			for attempt := range 300 {
				require.NoError(t, unix.Close(openAndLock(attempt%2 == 0)))
				fd := openAndLock(true)
				time.Sleep(2 * time.Millisecond)
				competitorErr := setLock(int(competitor.Fd()), true, false)
				require.NoError(t, unix.Close(fd))
				require.ErrorIs(t, competitorErr, unix.EAGAIN, "two nodes hold the exclusive lock in attempt %d", attempt)
			}
		})
	}
}

func setFlock(fd int, isExclusive, isBlocking bool) error {
	how := unix.LOCK_SH
	if isExclusive {
		how = unix.LOCK_EX
	}
	if !isBlocking {
		how |= unix.LOCK_NB
	}
	return unix.Flock(fd, how)
}

func setOFDLock(fd int, isExclusive, isBlocking bool) error {
	command, lock := unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}
	if isExclusive {
		lock.Type = unix.F_WRLCK
	}
	if isBlocking {
		command = unix.F_OFD_SETLKW
	}
	return unix.FcntlFlock(uintptr(fd), command, lock)
}
