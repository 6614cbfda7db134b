package posix

import (
	"errors"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The node polls for a series of requests from one thread, and must keep serving others when one of them blocks.
func TestBlockedRequestOfASeriesDoesNotStopTheNode(t *testing.T) {
	testfs.NewSuite(t, 2).Run("flock", func(t *testing.T, a, b string) {
		holder := testfs.OpenFile(t, b+"/f", unix.O_RDWR|unix.O_CREAT)
		require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
		fd := int(testfs.OpenFile(t, a+"/f", unix.O_RDWR).Fd())
		seriesEnded, locked := make(chan struct{}), make(chan error, 1)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for range 200 {
				_, _ = unix.Pread(fd, make([]byte, 1), 0)
			}
			close(seriesEnded)
			err := error(unix.EINTR)
			for errors.Is(err, unix.EINTR) {
				err = unix.Flock(fd, unix.LOCK_EX)
			}
			locked <- err
		}()
		<-seriesEnded
		testfs.RunScript(t, a, "for name in $(seq 20); do echo data > $name && cat $name || exit; done")
		require.Empty(t, locked)
		require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_UN))
		require.NoError(t, <-locked)
	})
}
