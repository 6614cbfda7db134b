package posix

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The rename holds the kernel's lock of the file, which the node needs to confirm that the reply to a fallocate is applied.
// Its duration is counted in steps of a control, which a slow machine delays too. On an idle one, maxStepCount of them take about 4 s.
func TestRenameDoesNotStallBesideFallocateAndRemoteAppends(t *testing.T) {
	t.Parallel()
	const maxStepCount, stepInterval, loadDuration = 70, 40 * time.Millisecond, 10 * time.Second
	runCase := func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/name0", make([]byte, 256*kib))
		file, appender := testfs.OpenFile(t, a+"/name0", unix.O_RDWR), testfs.OpenFile(t, b+"/name0", unix.O_WRONLY|unix.O_APPEND)
		controls := []*os.File{testfs.OpenFile(t, a+"/control0", unix.O_CREAT|unix.O_WRONLY), testfs.OpenFile(t, b+"/control1", unix.O_CREAT|unix.O_WRONLY)}
		var stepCount atomic.Int64
		var violation error
		runBesideLoad(t, func() error {
			for round, deadline := 0, time.Now().Add(loadDuration); violation == nil && time.Now().Before(deadline); round++ {
				time.Sleep(time.Duration(round%6) * time.Millisecond)
				start, initialCount := time.Now(), stepCount.Load()
				if err := os.Rename(fmt.Sprint(a, "/name", round%2), fmt.Sprint(a, "/name", (round+1)%2)); err != nil {
					return err
				} else if count := stepCount.Load() - initialCount; count > maxStepCount {
					violation = fmt.Errorf("a rename took %v and %d steps of the control, expected at most %d steps", time.Since(start), count, maxStepCount)
				}
			}
			return nil
		}, func() error {
			return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 240*kib, 9000)
		}, func() error {
			return ignoreLength(appender.WriteString("record\n"))
		}, func() error {
			time.Sleep(stepInterval)
			mode := os.FileMode(0o600 + stepCount.Add(1)%2)
			return errors.Join(controls[0].Chmod(mode), controls[1].Chmod(mode))
		})
		t.Logf("the control made %d steps", stepCount.Load())
		require.NoError(t, appender.Sync())
		require.NoError(t, violation)
	}
	suite := testfs.NewSuite(t, 2)
	suite.Run("buffered appends", runCase)
}
