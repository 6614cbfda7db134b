package testfs

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// CopyInKernel is copy for mappings. The kernel accesses both slices with ordinary loads and stores, so a page
// fault that hangs does not stop the Go runtime, and SIGBUS becomes EFAULT.
func CopyInKernel(destination, source []byte) error {
	descriptor, err := unix.MemfdCreate("copy", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	length, err := unix.Pwrite(descriptor, source, 0)
	if err == nil {
		length, err = unix.Pread(descriptor, destination[:length], 0)
	}
	if err == nil && length != len(source) {
		err = unix.EFAULT
	}
	return errors.Join(err, unix.Close(descriptor))
}

// RunWithTimeout is Run for a case that can deadlock in the kernel. After Timeout it fails the case and kills
// the nodes, which ends every blocked call.
func (s *Suite) RunWithTimeout(name string, testCase func(t *testing.T, a, b string)) {
	s.runWithRestartableTimeout(name, func(t *testing.T, a, b string, _ func()) { testCase(t, a, b) })
}

// RunWithRoundTimeout is RunWithTimeout for a case with a fixed number of rounds. Each call of startRound restarts the timeout,
// and all rounds together must end within Timeout on a ControlClock.
func (s *Suite) RunWithRoundTimeout(name string, testCase func(t *testing.T, a, b string, startRound func())) {
	s.runWithRestartableTimeout(name, func(t *testing.T, a, b string, startRound func()) {
		clock, start := StartControlClock(t), time.Now()
		testCase(t, a, b, startRound)
		t.Logf("the case took %v, and %v on the control clock", time.Since(start), clock.Now())
		require.Less(t, clock.Now(), Timeout)
	})
}

func (s *Suite) runWithRestartableTimeout(name string, testCase func(t *testing.T, a, b string, restartTimeout func())) {
	s.Run(name, func(t *testing.T, a, b string) {
		finished := make(chan struct{})
		timer := time.AfterFunc(Timeout, func() {
			defer close(finished)
			t.Errorf("the case is still running after %v", Timeout)
			for index := 0; s.Cluster != nil && index < len(s.mounts); index++ {
				s.Cluster.GetNode(index).Kill()
			}
		})
		defer func() {
			if !timer.Stop() {
				<-finished
			}
		}()
		testCase(t, a, b, func() {
			if timer.Stop() {
				timer.Reset(Timeout)
			}
		})
	})
}
