package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestSparseFiles(t *testing.T) {
	suite := testfs.NewSuite(t, 2)

	suite.Run("a hole of 1 TiB uses no space", func(t *testing.T, a, b string) {
		const offset = 1 << 40
		testfs.WriteFile(t, a+"/f", "")
		testfs.Overwrite(t, a+"/f", offset, "end")
		stat := testfs.GetStat(t, b+"/f")
		require.EqualValues(t, offset+3, stat.Size)
		require.Less(t, stat.Blocks*512, int64(mib))
		require.Positive(t, stat.Blocks, "tar and cp treat a file without blocks as one hole")
		buffer := make([]byte, 6)
		_, err := testfs.OpenFile(t, b+"/f", unix.O_RDONLY).ReadAt(buffer, offset-3)
		require.NoError(t, err)
		require.Equal(t, "\x00\x00\x00end", string(buffer))
	})

	suite.Run("buffered data counts as blocks and as data", func(t *testing.T, a, _ string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR)
		testfs.WriteAt(t, file, mib, testfs.GenerateBytes(1, 64*kib))
		require.GreaterOrEqual(t, testfs.GetDescriptorStat(t, file).Blocks*512, int64(64*kib))
		requireSeek(t, file, 0, unix.SEEK_DATA, mib)
	})

	suite.Run("SEEK_DATA and SEEK_HOLE", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", testfs.GenerateBytes(1, 64*kib))
		testfs.Overwrite(t, a+"/f", mib, testfs.GenerateBytes(2, 64*kib))
		require.NoError(t, os.Truncate(a+"/f", 2*mib))
		file := testfs.OpenFile(t, b+"/f", unix.O_RDONLY)
		requireSeek(t, file, 5, unix.SEEK_DATA, 5)
		requireSeek(t, file, 0, unix.SEEK_HOLE, 64*kib)
		requireSeek(t, file, 64*kib, unix.SEEK_DATA, mib)
		requireSeek(t, file, mib, unix.SEEK_HOLE, mib+64*kib)
		_, err := file.Seek(mib+64*kib, unix.SEEK_DATA)
		require.ErrorIs(t, err, unix.ENXIO)
		_, err = file.Seek(2*mib, unix.SEEK_HOLE)
		require.ErrorIs(t, err, unix.ENXIO)
	})

	for _, testCase := range []struct {
		name           string
		mode           uint32
		offset, length int
		expectedSize   int
		zeroes         bool
	}{
		{"extends", 0, 100, 400 * kib, 400*kib + 100, false},
		{"inside the file changes nothing", 0, 100, 100, 256 * kib, false},
		{"KEEP_SIZE", unix.FALLOC_FL_KEEP_SIZE, 0, mib, 256 * kib, false},
		{"PUNCH_HOLE", unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, 1001, 140 * kib, 256 * kib, true},
		{"PUNCH_HOLE past the end", unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, 1001, mib, 256 * kib, true},
		{"ZERO_RANGE", unix.FALLOC_FL_ZERO_RANGE, 200 * kib, 100 * kib, 300 * kib, true},
	} {
		suite.Run("fallocate "+testCase.name, func(t *testing.T, a, b string) {
			data := testfs.GenerateBytes(1, 256*kib)
			testfs.WriteFile(t, b+"/f", data)
			testfs.RequireContent(t, b+"/f", data)
			file := testfs.OpenFile(t, a+"/f", unix.O_WRONLY)
			require.NoError(t, unix.Fallocate(int(file.Fd()), testCase.mode, int64(testCase.offset), int64(testCase.length)))
			require.NoError(t, file.Close())
			expected := make([]byte, testCase.expectedSize)
			copy(expected, data)
			if testCase.zeroes {
				clear(expected[testCase.offset:min(len(expected), testCase.offset+testCase.length)])
			}
			testfs.RequireContent(t, b+"/f", expected)
		})
	}
}

func requireSeek(t *testing.T, file *os.File, offset int64, whence int, expected int64) {
	t.Helper()
	actual, err := file.Seek(offset, whence)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "lseek from offset %d with whence %d", offset, whence)
}
