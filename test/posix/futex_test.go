package posix

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// Operations of futex(2).
const (
	futexWait    = 0
	futexWake    = 1
	futexRequeue = 3
)

// waitOnFutex sleeps until a wake of the first word of mapping, which must be 0, for at most testfs.Timeout.
func waitOnFutex(mapping []byte) error {
	timeout := unix.NsecToTimespec(testfs.Timeout.Nanoseconds())
	if _, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&mapping[0])), futexWait, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// findFutexWaiter reports whether operation has reached a waiter on the first word of mapping.
// futexRequeue moves it to the same word, so it keeps sleeping.
func findFutexWaiter(t *testing.T, mapping []byte, operation uintptr) bool {
	t.Helper()
	wakeCount := uintptr(0)
	if operation == futexWake {
		wakeCount = 1
	}
	waiterCount, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&mapping[0])), operation, wakeCount, 1, uintptr(unsafe.Pointer(&mapping[0])), 0)
	require.Zero(t, errno)
	return waiterCount == 1
}

// The kernel queues a waiter under the inode of its own mount, and sends no request. A process-shared pthread mutex is such a futex.
func TestFutexWakesAWaiterOnAnotherNode(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("shared mapping", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/lock", make([]byte, os.Getpagesize()))
		mapLockFile := func(directory string) []byte {
			return testfs.MapFile(t, testfs.OpenFile(t, directory+"/lock", unix.O_RDWR), os.Getpagesize(), unix.MAP_SHARED)
		}
		waiterMapping, localMapping, remoteMapping := mapLockFile(a), mapLockFile(a), mapLockFile(b)
		waitErr := make(chan error, 1)
		go func() {
			err := waitOnFutex(waiterMapping)
			for errors.Is(err, unix.EINTR) {
				err = waitOnFutex(waiterMapping)
			}
			waitErr <- err
		}()
		harness.WaitUntil(t, "the waiter sleeps", func() bool { return findFutexWaiter(t, localMapping, futexRequeue) })

		var violation error
		if !findFutexWaiter(t, remoteMapping, futexWake) {
			violation = errors.New("FUTEX_WAKE on the other node woke 0 waiters, expected 1")
			harness.WaitUntil(t, "a local wake reaches the waiter", func() bool { return findFutexWaiter(t, localMapping, futexWake) })
		}
		require.NoError(t, <-waitErr)
		knownbug.ExpectViolation(t, "E2", "woke 0 waiters", violation)
	})
}
