package posix

import (
	"encoding/binary"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestReaddir(t *testing.T) {
	suite := testfs.NewSuite(t, 2)

	suite.Run("dot entries and inode numbers", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, testfs.MakeDirectory(t, a+"/d")+"/f", "")
		entries := readRemainingEntries(t, testfs.OpenFile(t, b+"/d", unix.O_DIRECTORY))
		require.ElementsMatch(t, []string{".", "..", "f"}, getNames(entries))
		for _, entry := range entries {
			require.Equal(t, testfs.GetStat(t, a+"/d/"+entry.name).Ino, entry.inode, "inode of %q", entry.name)
		}
	})

	suite.Run("seekdir returns to any position", func(t *testing.T, a, b string) {
		expected := append(testfs.CreateEmptyFiles(t, a, 1500), ".", "..")
		directory := testfs.OpenFile(t, b, unix.O_DIRECTORY)
		entries := readRemainingEntries(t, directory)
		require.ElementsMatch(t, expected, getNames(entries))
		for _, index := range []int{700, 0, 1, 1499, 2, 1024, 1501} {
			requireSeek(t, directory, entries[index].nextOffset, io.SeekStart, entries[index].nextOffset)
			require.Equal(t, getNames(entries[index+1:]), getNames(readRemainingEntries(t, directory)), "after entry %d", index)
		}
	})

	suite.Run("seekdir keeps its position after earlier names are removed", func(t *testing.T, a, b string) {
		testfs.CreateEmptyFiles(t, a, 600)
		directory := testfs.OpenFile(t, b, unix.O_DIRECTORY)
		entries := readRemainingEntries(t, directory)
		for _, entry := range entries[:20] {
			if entry.name[0] != '.' {
				require.NoError(t, unix.Unlink(a+"/"+entry.name))
			}
		}
		requireSeek(t, directory, entries[299].nextOffset, io.SeekStart, entries[299].nextOffset)
		require.Equal(t, getNames(entries[300:]), getNames(readRemainingEntries(t, directory)))
	})

	suite.Run("rewinddir sees remote changes", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/old", "")
		directory := testfs.OpenFile(t, b, unix.O_DIRECTORY)
		require.Len(t, readRemainingEntries(t, directory), 3)
		require.NoError(t, unix.Rename(a+"/old", a+"/new"))
		requireSeek(t, directory, 0, io.SeekStart, 0)
		require.ElementsMatch(t, []string{".", "..", "new"}, getNames(readRemainingEntries(t, directory)))
	})

	suite.Run("removing entries during a listing skips none", func(t *testing.T, a, b string) {
		testfs.CreateEmptyFiles(t, a, 600)
		directory := testfs.OpenFile(t, b, unix.O_DIRECTORY)
		for page := readEntryPage(t, directory); len(page) > 0; page = readEntryPage(t, directory) {
			for index, entry := range page {
				if entry.name[0] != '.' {
					require.NoError(t, unix.Unlink([]string{a, b}[index%2]+"/"+entry.name))
				}
			}
		}
		require.Empty(t, testfs.ListNames(t, a))
	})
}

type directoryEntry struct {
	name       string
	inode      uint64
	nextOffset int64
}

// readEntryPage makes one getdents64 call, with a buffer smaller than the kernel's own request.
func readEntryPage(t *testing.T, directory *os.File) (entries []directoryEntry) {
	buffer := make([]byte, 1000)
	count, err := unix.Getdents(int(directory.Fd()), buffer)
	require.NoError(t, err)
	for records := buffer[:count]; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[16:]):] {
		entries = append(entries, directoryEntry{
			inode:      binary.NativeEndian.Uint64(records),
			nextOffset: int64(binary.NativeEndian.Uint64(records[8:])),
			name:       unix.ByteSliceToString(records[19:]),
		})
	}
	return entries
}

func readRemainingEntries(t *testing.T, directory *os.File) (entries []directoryEntry) {
	for page := readEntryPage(t, directory); len(page) > 0; page = readEntryPage(t, directory) {
		entries = append(entries, page...)
	}
	return entries
}

func getNames(entries []directoryEntry) (names []string) {
	for _, entry := range entries {
		names = append(names, entry.name)
	}
	return names
}
