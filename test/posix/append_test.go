package posix

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// sharedAppendContent is what openSharedAppenders writes.
const sharedAppendContent = "abababab"

// openSharedAppenders opens the file f on both mounts, and alternates appends between them.
func openSharedAppenders(t *testing.T, a, b string) []*os.File {
	files := []*os.File{
		testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND),
		testfs.OpenFile(t, b+"/f", unix.O_RDWR|unix.O_APPEND),
	}
	for index := range len(sharedAppendContent) {
		_, err := files[index%2].WriteString(sharedAppendContent[index : index+1])
		require.NoError(t, errors.Join(err, files[index%2].Sync()))
	}
	return files
}

// TestOperationsBetweenSharedAppends changes a file in other ways while two mounts append to it.
func TestOperationsBetweenSharedAppends(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for script, expected := range map[string]string{
		"truncate -s 3 f":                 "aba",
		"truncate -s 9 f":                 sharedAppendContent + "\x00",
		": > f":                           "",
		"printf XY 1<> f":                 "XYababab",
		"fallocate -p -o 1 -l 2 f":        "a\x00\x00babab",
		"chmod 600 f":                     sharedAppendContent,
		"touch -d @5 f":                   sharedAppendContent,
		"mv f g":                          sharedAppendContent,
		"ln f g; rm f":                    sharedAppendContent,
		"rm f":                            sharedAppendContent,
		"cp f g; cat g >> f":              sharedAppendContent + sharedAppendContent,
		"cp --sparse=always f g; cmp f g": sharedAppendContent,
	} {
		suite.Run(script, func(t *testing.T, a, b string) {
			files := openSharedAppenders(t, a, b)
			testfs.RunScript(t, a, script)
			for _, file := range files {
				testfs.RequireDescriptorContent(t, file, expected)
				_, err := file.WriteString("z")
				require.NoError(t, err)
				expected += "z"
				testfs.RequireDescriptorContent(t, file, expected)
				require.NoError(t, file.Sync())
			}
			testfs.RequireBytes(t, expected, readByMapping(t, files[0]), "mapping")
		})
	}
}

// A FUSE request holds at most 256 pages, so the kernel splits each of these calls.
func TestLargeAppendsStayWhole(t *testing.T) {
	addLargeAppendCases(testfs.NewSuite(t, 2))
}

func addLargeAppendCases(suite *testfs.Suite) {
	for name, testCase := range map[string]struct{ openFlags, writeFlags, bufferCount, bufferSize int }{
		"one buffer":                 {unix.O_APPEND, 0, 1, 3*mib + 1},
		"one buffer with O_DSYNC":    {unix.O_APPEND | unix.O_DSYNC, 0, 1, 3 * mib},
		"one buffer with RWF_APPEND": {unix.O_DSYNC, unix.RWF_APPEND, 1, 3 * mib},
		"large buffers":              {unix.O_APPEND, 0, 3, 700 * kib},
		"small buffers with O_DSYNC": {unix.O_APPEND | unix.O_DSYNC, 0, 1024, 3},
	} {
		suite.Run(name, func(t *testing.T, a, b string) {
			files := []*os.File{
				testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY|testCase.openFlags),
				testfs.OpenFile(t, b+"/f", unix.O_WRONLY|testCase.openFlags),
			}
			requireWholeAppends(t, files, testCase.bufferCount*testCase.bufferSize, func(side int, value byte) (int, error) {
				buffers := slices.Repeat([][]byte{bytes.Repeat([]byte{value}, testCase.bufferSize)}, testCase.bufferCount)
				if len(buffers) == 1 && testCase.writeFlags == 0 {
					return unix.Write(int(files[side].Fd()), buffers[0])
				}
				return unix.Pwritev2(int(files[side].Fd()), buffers, -1, testCase.writeFlags)
			})
		})
	}
}

// requireWholeAppends has appendRecord append to both files concurrently, each time with a byte value of
// its own. A call that stalls may be a short write.
func requireWholeAppends(t *testing.T, files []*os.File, recordBytes int, appendRecord func(side int, value byte) (int, error)) {
	const recordCount = 6
	lengths := make([]int, 2*recordCount)
	testfs.RunConcurrently(t, 2, func(side int) (err error) {
		for value := side; value < len(lengths) && err == nil; value += 2 {
			lengths[value], err = appendRecord(side, byte(value))
		}
		return errors.Join(err, files[side].Close())
	})
	content, err := os.ReadFile(files[0].Name())
	require.NoError(t, err)
	var wholeCount int
	for range lengths {
		require.NotEmpty(t, content)
		length := lengths[content[0]]
		require.Equal(t, length, len(content)-len(bytes.TrimLeft(content, string(content[:1]))), "consecutive bytes of one call")
		if content = content[length:]; length == recordBytes {
			wholeCount++
		}
	}
	require.Empty(t, content)
	require.Greater(t, wholeCount, recordCount, "calls that were not short")
}

func TestAppendFlagsOfOneCall(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	writeWithFlags := func(t *testing.T, file *os.File, offset int64, data string, flags int) {
		skipWithoutWriteFlags(t, flags)
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(data)}, offset, flags)
		require.NoError(t, err)
	}
	for script, expected := range map[string]string{
		"printf remote >> f": "12345remote", "truncate -s 2 f": "12", "printf remote 1<> f": "remote",
	} {
		suite.Run("RWF_APPEND after "+script, func(t *testing.T, a, b string) {
			file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR)
			testfs.WriteAt(t, file, 0, "12345")
			testfs.RunScript(t, b, script)
			testfs.WriteAt(t, file, 0, expected[:1])
			writeWithFlags(t, file, 0, "A", unix.RWF_APPEND)
			writeWithFlags(t, file, 0, "B", unix.RWF_APPEND)
			testfs.RequireDescriptorContent(t, file, expected+"AB")
		})
	}
	suite.Run("a write at the old size is no append", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR)
		testfs.Append(t, b+"/f", "remote")
		writeWithFlags(t, file, 0, "A", 0)
		testfs.RequireDescriptorContent(t, file, "Aemote")
	})
	suite.Run("RWF_NOAPPEND", func(t *testing.T, a, b string) {
		file := openSharedAppenders(t, a, b)[0]
		writeWithFlags(t, file, 1, "X", unix.RWF_NOAPPEND)
		testfs.RequireDescriptorContent(t, file, "aX"+sharedAppendContent[2:])
	})
	suite.Run("an append that faults midway does not keep the lock", func(t *testing.T, a, b string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND)
		buffer := allocateAligned(t, 3*mib)
		require.NoError(t, unix.Mprotect(buffer[2*mib:], unix.PROT_NONE))
		_, _, errno := unix.Syscall(unix.SYS_WRITE, file.Fd(), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		require.Equal(t, unix.EFAULT, errno)
		testfs.Append(t, b+"/f", "remote")
		testfs.RequireDescriptorContent(t, file, "remote")
	})
}
