package posix

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

const (
	kib = testfs.KiB
	mib = testfs.MiB
)

func TestReadAndWrite(t *testing.T) {
	suite := testfs.NewSuite(t, 2)

	suite.Run("unaligned overwrites from both mounts", func(t *testing.T, a, b string) {
		expected := testfs.GenerateBytes(1, 3*mib)
		testfs.WriteFile(t, a+"/f", expected)
		for index, offset := range []int{0, 1, 4095, 64*kib - 1, mib - 7, 2 * mib} {
			patch := testfs.GenerateBytes(10+index, 1+index*33333)
			copy(expected[offset:], patch)
			testfs.Overwrite(t, []string{a, b}[index%2]+"/f", int64(offset), patch)
		}
		testfs.RequireContent(t, a+"/f", expected)
		testfs.RequireContent(t, b+"/f", expected)
	})

	suite.Run("buffered writes are visible on the same mount", func(t *testing.T, a, _ string) {
		testfs.WriteAt(t, testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY), 2, "data")
		testfs.RequireContent(t, a+"/f", "\x00\x00data")
	})

	suite.Run("two open writers keep each other's ranges", func(t *testing.T, a, b string) {
		files := []*os.File{
			testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY),
			testfs.OpenFile(t, b+"/f", unix.O_WRONLY),
		}
		expected := testfs.GenerateBytes(2, 40*100)
		for index := range 40 {
			testfs.WriteAt(t, files[index%2], int64(index*100), expected[index*100:][:100])
		}
		require.NoError(t, files[0].Close())
		require.NoError(t, files[1].Close())
		testfs.RequireContent(t, a+"/f", expected)
	})

	suite.Run("read at and past the end", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "12345")
		descriptor := int(testfs.OpenFile(t, b+"/f", unix.O_RDONLY).Fd())
		for offset, expected := range map[int64]int{3: 2, 5: 0, 1 << 40: 0} {
			count, err := unix.Pread(descriptor, make([]byte, 10), offset)
			require.NoError(t, err)
			require.Equal(t, expected, count, "offset %d", offset)
		}
	})

	suite.Run("fsync and fdatasync publish", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		testfs.WriteAt(t, file, 0, "one")
		require.NoError(t, file.Sync())
		testfs.RequireContent(t, b+"/f", "one")
		testfs.WriteAt(t, file, 3, "two")
		require.NoError(t, unix.Fdatasync(int(file.Fd())))
		testfs.RequireContent(t, b+"/f", "onetwo")
		testfs.WriteAt(t, file, 6, "three")
		require.NoError(t, testfs.OpenFile(t, a+"/f", unix.O_RDONLY).Sync())
		testfs.RequireContent(t, b+"/f", "onetwothree")
		require.NoError(t, testfs.OpenFile(t, a, unix.O_DIRECTORY).Sync())
	})

	for name, flag := range map[string]int{"O_SYNC": unix.O_SYNC, "O_DSYNC": unix.O_DSYNC, "O_SYNC with O_APPEND": unix.O_SYNC | unix.O_APPEND} {
		suite.Run(name+" publishes each write", func(t *testing.T, a, b string) {
			file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY|flag)
			for index := range 3 {
				_, err := file.WriteString("x")
				require.NoError(t, err)
				testfs.RequireContent(t, b+"/f", "xxx"[:index+1])
			}
		})
	}

	suite.Run("RWF_DSYNC publishes", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("one"), []byte("two")}, 0, unix.RWF_DSYNC)
		require.NoError(t, err)
		testfs.RequireContent(t, b+"/f", "onetwo")
	})

	suite.Run("O_APPEND writes at the end that another mount set", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND)
		for range 2 {
			testfs.Append(t, b+"/f", "bb")
			_, err := file.WriteString("a")
			require.NoError(t, err)
			require.NoError(t, file.Sync())
		}
		testfs.RequireDescriptorContent(t, file, "bbabba")
		require.NoError(t, os.Truncate(b+"/f", 1))
		_, err := file.WriteString("a")
		require.NoError(t, err)
		require.NoError(t, file.Close())
		testfs.RequireContent(t, b+"/f", "ba")
	})

	suite.Run("F_SETFL switches O_APPEND", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		testfs.Append(t, b+"/f", "bbb")
		for _, flags := range []int{unix.O_APPEND, 0} {
			_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
			require.NoError(t, err)
			_, err = unix.Pwrite(int(file.Fd()), []byte("a"), 0)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
		testfs.RequireContent(t, b+"/f", "abba")
	})

	suite.Run("O_TRUNC empties a file that another mount has cached", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "content")
		testfs.RequireContent(t, a+"/f", "content")
		require.NoError(t, testfs.TryOpen(b+"/f", unix.O_WRONLY|unix.O_TRUNC))
		testfs.RequireContent(t, a+"/f", "")
	})

	suite.Run("truncate down and up exposes zeros", func(t *testing.T, a, b string) {
		data := testfs.GenerateBytes(3, 200*kib)
		testfs.WriteFile(t, a+"/f", data)
		require.NoError(t, os.Truncate(b+"/f", 70001))
		testfs.RequireContent(t, a+"/f", data[:70001])
		require.NoError(t, os.Truncate(a+"/f", 300*kib))
		testfs.RequireContent(t, b+"/f", slices.Concat(data[:70001], make([]byte, 300*kib-70001)))
	})

	suite.Run("thousands of extents", func(t *testing.T, a, b string) {
		const extentCount, stride = 3000, 8 * kib
		expected := make([]byte, extentCount*stride)
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY)
		require.NoError(t, file.Truncate(int64(len(expected))))
		for index := range extentCount {
			patch := testfs.GenerateBytes(index, 100)
			copy(expected[index*stride:], patch)
			testfs.WriteAt(t, file, int64(index*stride), patch)
		}
		require.NoError(t, file.Close())
		testfs.RequireContent(t, b+"/f", expected)
		require.NoError(t, os.Truncate(b+"/f", 1500*stride+50))
		testfs.RequireContent(t, a+"/f", expected[:1500*stride+50])
	})

	suite.Run("O_DIRECT", func(t *testing.T, a, b string) {
		buffer := allocateAligned(t, 128*kib)
		expected := testfs.GenerateBytes(4, len(buffer))
		copy(buffer, expected)
		writer := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY|unix.O_DIRECT)
		testfs.WriteAt(t, writer, 0, buffer)
		require.NoError(t, writer.Close())
		clear(buffer)
		_, err := testfs.OpenFile(t, b+"/f", unix.O_RDONLY|unix.O_DIRECT).ReadAt(buffer, 0)
		require.NoError(t, err)
		testfs.RequireBytes(t, expected, buffer, "direct read")
	})

	suite.Run("copy_file_range between files", func(t *testing.T, a, b string) {
		data := testfs.GenerateBytes(5, 2*mib+3)
		testfs.WriteFile(t, a+"/source", data)
		destination := testfs.OpenFile(t, b+"/destination", unix.O_CREAT|unix.O_WRONLY)
		copyRange(t, testfs.OpenFile(t, b+"/source", unix.O_RDONLY), destination)
		require.NoError(t, destination.Close())
		testfs.RequireContent(t, a+"/destination", data)
	})

	suite.Run("statfs", func(t *testing.T, a, b string) {
		var first, second unix.Statfs_t
		require.NoError(t, unix.Statfs(a, &first))
		require.NoError(t, unix.Statfs(b, &second))
		require.EqualValues(t, 255, first.Namelen)
		require.Equal(t, first.Blocks, second.Blocks)
		require.Positive(t, first.Bavail)
		require.LessOrEqual(t, first.Bavail, first.Bfree)
		require.LessOrEqual(t, first.Bfree, first.Blocks)
	})
}
