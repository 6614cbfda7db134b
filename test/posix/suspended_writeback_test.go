package posix

import (
	"cmp"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// closeDuplicateAtIdlePriority sends a FLUSH from a thread that the kernel runs late after each wait.
func closeDuplicateAtIdlePriority(file *os.File) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		duplicate, err := unix.Dup(int(file.Fd()))
		result <- cmp.Or(err, unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0), unix.Close(duplicate))
	}()
	return <-result
}

// A close suspends writeback until its thread has run after the running WRITE. Before Linux 6.16, a page that munmap
// writes back meanwhile is already clean, so an invalidation does not wait for it.
func TestDroppedPagesKeepStoresBesideALateClose(t *testing.T) {
	const pageCount, roundCount = 3, 150
	suite := testfs.NewSuite(t, 2)
	for name, dropPages := range map[string]func(local, remote *os.File) error{
		"a remote read": func(_, remote *os.File) error { return ignoreLength(remote.ReadAt(make([]byte, 1), 0)) },
		"an unlock":     func(local, _ *os.File) error { return lockAndUnlock(local) },
	} {
		suite.RunWithTimeout(name, func(t *testing.T, a, b string) {
			expected := make([]byte, pageCount*pageBytes)
			testfs.WriteFile(t, a+"/f", expected)
			local, remote := testfs.OpenFile(t, a+"/f", unix.O_RDWR), testfs.OpenFile(t, b+"/f", unix.O_RDONLY)
			steps := []func() error{func() error { return closeDuplicateAtIdlePriority(local) }}
			for page := range pageCount {
				steps = append(steps, func() error {
					value := expected[page*pageBytes:][:1]
					value[0]++
					return useMapping(local, int64(len(expected)), func(mapping []byte) error { return testfs.CopyInKernel(mapping[page*pageBytes:], value) })
				})
			}
			runBesideLoad(t, func() error { return repeatCall(roundCount, func(int) error { return dropPages(local, remote) }) }, steps...)
			require.NoError(t, local.Sync())
			testfs.RequireContent(t, b+"/f", expected)
		})
	}
}

// Before Linux 6.16, the writeback of a page can still be on its way when an unlock has invalidated it.
func TestWritesSurviveTheWritebackOfAPageThatIsBeingDropped(t *testing.T) {
	testfs.NewSuite(t, 2).RunWithTimeout("an unlock", func(t *testing.T, a, _ string) {
		const roundCount = 300
		testfs.WriteFile(t, a+"/f", make([]byte, 2))
		file := testfs.OpenFile(t, a+"/f", unix.O_RDWR)
		store := func() error {
			return useMapping(file, 1, func(mapping []byte) error { return testfs.CopyInKernel(mapping, []byte("x")) })
		}
		increment := newCounterStep("written", func(value []byte) error { return ignoreLength(file.ReadAt(value, 1)) },
			func(value []byte) error { return ignoreLength(file.WriteAt(value, 1)) })
		runBesideLoad(t, func() error { return repeatCall(roundCount, func(int) error { return increment() }) },
			store, store, store, func() error { return lockAndUnlock(file) })
	})
}

func lockAndUnlock(file *os.File) error {
	return cmp.Or(unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}),
		unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
}
