package procinfo

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// createBlockedFake returns a Reader in which the opens of the files names of thread 7 block until the end of the test.
func createBlockedFake(t *testing.T, status string, names ...string) *Reader {
	reader := createFake(t, map[string]string{"7/status": status})
	for _, name := range names {
		path := reader.getThreadPath(7, name)
		require.NoError(t, unix.Mkfifo(path, 0o600))
		t.Cleanup(func() {
			writer, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, err)
			require.NoError(t, writer.Close())
		})
	}
	return reader
}

func TestBlockedCallFileOccupiesOneThread(t *testing.T) {
	reader := createBlockedFake(t, "", "syscall")
	for range 3 {
		_, state := reader.PollCall(t.Context(), 7, ShortRunTime)
		require.Equal(t, InExecve, state)
	}
	reader.blocked.mutex.Lock()
	defer reader.blocked.mutex.Unlock()
	require.Equal(t, map[uint32]int{7: 1}, reader.blocked.countsByThread)
}

func TestThreadThatIsKilledInExecveHasASignalInItsExitStatus(t *testing.T) {
	const status = "Tgid:\t7\nTracerPid:\t0\nCoreDumping:\t0\nThreads:\t1\nShdPnd:\t0\nSigBlk:\t0\nSigIgn:\t0\nSigCgt:\t0\nSigPnd:\t"
	require.True(t, createBlockedFake(t, status+"100\n", "stat").HasSignalInExitStatus(7))
	require.False(t, createBlockedFake(t, status+"0\n", "stat").HasSignalInExitStatus(7))
}

func TestSlowCallIsNotBlocked(t *testing.T) {
	require.False(t, RunBlockingCall(func() {
		for start := time.Now(); time.Since(start) < 3*blockedSampleInterval; {
			continue
		}
		time.Sleep(3 * blockedSampleInterval)
	}, func() {}))
}
