package posix

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// A fanotify listener delays an open between its GETATTR and its OPEN.
func TestDelayedOpenGetsTheNewSize(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("after the node has forgotten the file", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, b+"/f", "old")
		descriptor, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
		if errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) {
			t.Skip("cannot create a fanotify listener:", err)
		}
		require.NoError(t, err)
		listener := os.NewFile(uintptr(descriptor), "fanotify")
		defer listener.Close()
		require.NoError(t, unix.FanotifyMark(descriptor, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM, unix.AT_FDCWD, a+"/f"))
		var file *os.File
		testfs.RunConcurrently(t, 2, func(index int) (err error) {
			if index == 0 {
				file, err = os.Open(a + "/f")
				return err
			}
			for err = unix.EINTR; errors.Is(err, unix.EINTR); {
				_, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1)
			}
			err = errors.Join(err, os.WriteFile(b+"/f", []byte("newer"), 0))
			time.Sleep(4 * time.Second) // The node evicts an unused inode after 2.5 s.
			return errors.Join(err, listener.Close())
		})
		defer file.Close()
		requireKernelSize(t, file, len("newer"))
	})
}
