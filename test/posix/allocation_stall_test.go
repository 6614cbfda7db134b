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

// The rename holds the kernel's lock of the file, which the node needs to confirm that the reply to a fallocate is applied.
func TestRenameDoesNotStallBesideFallocateAndRemoteAppends(t *testing.T) {
	t.Parallel()
	const stallTimeout, loadDuration = 4 * time.Second, 10 * time.Second
	clock := testfs.StartControlClock(t)
	runCase := func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/name0", make([]byte, 256*kib))
		file, appender := testfs.OpenFile(t, a+"/name0", unix.O_RDWR), testfs.OpenFile(t, b+"/name0", unix.O_WRONLY|unix.O_APPEND)
		var violation error
		runBesideLoad(t, func() error {
			for round, deadline := 0, time.Now().Add(loadDuration); violation == nil && time.Now().Before(deadline); round++ {
				time.Sleep(time.Duration(round%6) * time.Millisecond)
				start := clock.Now()
				if err := os.Rename(fmt.Sprint(a, "/name", round%2), fmt.Sprint(a, "/name", (round+1)%2)); err != nil {
					return err
				} else if duration := clock.Now() - start; duration > stallTimeout {
					violation = fmt.Errorf("a rename took %v on the control clock, expected at most %v", duration, stallTimeout)
				}
			}
			return nil
		}, func() error {
			return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 240*kib, 9000)
		}, func() error {
			return ignoreLength(appender.WriteString("record\n"))
		})
		require.NoError(t, appender.Sync())
		require.NoError(t, violation)
	}
	suite := testfs.NewSuite(t, 2)
	suite.Run("buffered appends", runCase)
}
