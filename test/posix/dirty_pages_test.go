package posix

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// No case starts a process, whose exec would close a duplicate of each descriptor and so publish its file.
func TestDirtyPagesAreVisible(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	const size, storedOffset, stored = 16 * mib, 5 * mib, "stored"
	mapNewFile := func(t *testing.T, path string) (*os.File, []byte) {
		file := testfs.OpenFile(t, path, unix.O_CREAT|unix.O_RDWR)
		require.NoError(t, file.Truncate(size))
		return file, testfs.MapFile(t, file, size, unix.MAP_SHARED)
	}

	for call, check := range map[string]func(*testing.T, *os.File){
		"SEEK_DATA": func(t *testing.T, file *os.File) {
			offset, err := file.Seek(0, unix.SEEK_DATA)
			require.NoError(t, err)
			require.LessOrEqual(t, offset, int64(storedOffset))
		},
		"SEEK_HOLE": func(t *testing.T, file *os.File) {
			offset, err := file.Seek(storedOffset, unix.SEEK_HOLE)
			require.NoError(t, err)
			require.Greater(t, offset, int64(storedOffset))
			require.Less(t, offset, int64(size))
		},
		"st_blocks": func(t *testing.T, file *os.File) {
			blockCount := testfs.GetDescriptorStat(t, file).Blocks
			require.Positive(t, blockCount)
			require.Less(t, blockCount*512, int64(size))
		},
		"read": func(t *testing.T, file *os.File) {
			actual := make([]byte, len(stored))
			_, err := file.ReadAt(actual, storedOffset)
			require.NoError(t, err)
			require.Equal(t, stored, string(actual))
		},
	} {
		for index, mount := range []string{"the same", "another"} {
			suite.Run(fmt.Sprintf("%s on %s mount", call, mount), func(t *testing.T, a, b string) {
				_, mapping := mapNewFile(t, a+"/f")
				reader := testfs.OpenFile(t, []string{a, b}[index]+"/f", unix.O_RDONLY)
				copy(mapping[storedOffset:], stored)
				check(t, reader)
			})
		}
	}

	// Each second page makes a request of its own, and together they exceed the kernel's background slots.
	suite.Run("stores after close, once they are unmapped", func(t *testing.T, a, b string) {
		for round := range 3 {
			name, expected := fmt.Sprint("/", round), make([]byte, size)
			file, mapping := mapNewFile(t, a+name)
			require.NoError(t, file.Close())
			for offset := 0; offset < size; offset += 2 * pageBytes {
				mapping[offset], expected[offset] = 1, 1
			}
			require.NoError(t, testfs.UnmapFile(mapping))
			before := testfs.GetStat(t, b+name)
			testfs.RequireDescriptorContent(t, testfs.OpenFile(t, b+name, unix.O_RDONLY|unix.O_NOATIME), expected)
			require.Equal(t, before, testfs.GetStat(t, b+name))
		}
	})
}
