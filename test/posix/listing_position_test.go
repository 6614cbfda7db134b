package posix

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestListingsBesideChanges(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)

	suite.Run("a saved position survives a reread of a changed page", func(t *testing.T, a, b string) {
		testfs.CreateEmptyFiles(t, a, 1200)
		directory := testfs.OpenFile(t, b, unix.O_DIRECTORY)
		entries := readRemainingEntries(t, directory)
		for _, entry := range entries[100:150] {
			require.NoError(t, unix.Unlink(a+"/"+entry.name))
		}
		testfs.WriteFile(t, a+"/"+entries[50].name+"-added", "")
		for _, index := range []int{10, 1000, 120, 1100} {
			requireSeek(t, directory, entries[index].nextOffset, io.SeekStart, entries[index].nextOffset)
			expected := slices.Concat(entries[min(index+1, 100):100], entries[max(index+1, 150):])
			require.Equal(t, expected, readRemainingEntries(t, directory), "after entry %d", index)
		}
	})

	suite.Run("a listing has each file that inotify has reported", func(t *testing.T, a, _ string) {
		watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		require.NoError(t, err)
		events := os.NewFile(uintptr(watcher), "inotify")
		defer events.Close()
		_, err = unix.InotifyAddWatch(watcher, a, unix.IN_CREATE)
		require.NoError(t, err)
		for index := range 100 {
			directory, err := os.Open(a)
			require.NoError(t, err)
			var names []string
			testfs.RunConcurrently(t, 2, func(worker int) (err error) {
				if worker == 0 {
					return os.WriteFile(fmt.Sprint(a, "/", index), nil, 0o644)
				} else if _, err = events.Read(make([]byte, 4096)); err == nil {
					names, err = directory.Readdirnames(0)
				}
				return err
			})
			require.NoError(t, directory.Close())
			require.Contains(t, names, fmt.Sprint(index))
		}
	})
}
