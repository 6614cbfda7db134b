package posix

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestWatchReportsARemovalThatHasWaited(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for name, remove := range map[string]func(path string) error{
		"rmdir":  unix.Rmdir,
		"rename": func(path string) error { return unix.Rename(path+"-source", path) },
	} {
		for _, isOpen := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,isOpen=%t", name, isOpen), func(t *testing.T) {
				path := cluster.GetMount(0, fmt.Sprint(name, isOpen))
				testfs.MakeDirectory(t, path+"-source")
				testfs.MakeDirectory(t, cluster.GetMount(1, fmt.Sprint(name, isOpen))) // Its creator has its lock.
				watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC)
				require.NoError(t, err)
				defer unix.Close(watcher)
				_, err = unix.InotifyAddWatch(watcher, path, unix.IN_DELETE_SELF)
				require.NoError(t, err)
				var directory *os.File
				if isOpen {
					directory = testfs.OpenFile(t, path, unix.O_PATH)
				}

				const pauseDuration = 500 * time.Millisecond
				creator, start := cluster.GetNode(1), time.Now()
				creator.Pause()
				time.AfterFunc(pauseDuration, func() { _ = unix.Kill(creator.PID, unix.SIGCONT) })
				require.NoError(t, remove(path))
				require.GreaterOrEqual(t, time.Since(start), pauseDuration, "the removal has not waited")
				if isOpen {
					time.Sleep(pauseDuration)
					// Unlike a stat, this does not update the link count.
					openPath, err := os.Readlink(fmt.Sprint("/proc/self/fd/", directory.Fd()))
					require.NoError(t, err)
					require.Equal(t, path+" (deleted)", openPath)
					require.NoError(t, directory.Close())
				}
				require.Eventually(t, func() bool {
					count, _ := unix.Poll([]unix.PollFd{{Fd: int32(watcher), Events: unix.POLLIN}}, 0)
					return count == 1
				}, 10*time.Second, 10*time.Millisecond, "the watch has no event")
			})
		}
	}
}
