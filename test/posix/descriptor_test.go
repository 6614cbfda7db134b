package posix

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// TestOpenDescriptors covers the calls for which the kernel may use its own file size or cached pages.
func TestOpenDescriptors(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	readers := map[string]func(t *testing.T, file *os.File) []byte{
		"pread":             readByPread,
		"SEEK_END":          readBySeek(io.SeekEnd),
		"SEEK_HOLE":         readBySeek(unix.SEEK_HOLE),
		"sendfile":          readBySendfile,
		"splice":            readBySplice,
		"copy_file_range":   readByCopyRange,
		"asynchronous read": readAsynchronously,
		"new mapping":       readByMapping,
	}
	for name, read := range readers {
		for _, flags := range []int{unix.O_RDONLY, unix.O_RDWR} {
			suite.Run(fmt.Sprintf("%s with access mode %d", name, flags), func(t *testing.T, a, b string) {
				testfs.WriteFile(t, a+"/f", testfs.GenerateBytes(0, 8*kib))
				file := testfs.OpenFile(t, b+"/f", flags)
				mtime := testfs.GetStat(t, a+"/f").Mtim
				for version, size := range []int{8 * kib, 8 * kib, 300 * kib, 300 * kib, 12 * kib, 2 * mib} {
					expected := testfs.GenerateBytes(version, size)
					testfs.WriteFile(t, a+"/f", expected)
					// An unchanged mtime hides the change from the kernel's own invalidation.
					require.NoError(t, unix.UtimesNano(a+"/f", []unix.Timespec{mtime, mtime}))
					testfs.RequireBytes(t, expected, read(t, file), fmt.Sprintf("version %d", version))
				}
			})
		}
	}
}

// readLimit exceeds the size of every version in TestOpenDescriptors.
const readLimit = 4 * mib

func readByPread(t *testing.T, file *os.File) []byte {
	data, err := testfs.ReadDescriptor(file)
	require.NoError(t, err)
	return data
}

func readBySeek(whence int) func(*testing.T, *os.File) []byte {
	return func(t *testing.T, file *os.File) []byte {
		size, err := file.Seek(0, whence)
		require.NoError(t, err)
		data := make([]byte, size)
		_, err = file.ReadAt(data, 0)
		require.NoError(t, err)
		return data
	}
}

func readBySendfile(t *testing.T, file *os.File) []byte {
	data, err := testfs.ReadBySendfile(file, 0)
	require.NoError(t, err)
	return data
}

func readBySplice(t *testing.T, file *os.File) []byte {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var data bytes.Buffer
	for offset := int64(0); ; {
		count, err := unix.Splice(int(file.Fd()), &offset, int(writer.Fd()), nil, 16*kib, 0)
		require.NoError(t, err)
		if count == 0 {
			return data.Bytes()
		}
		_, err = io.CopyN(&data, reader, count)
		require.NoError(t, err)
	}
}

func readByCopyRange(t *testing.T, file *os.File) []byte {
	destination := testfs.OpenFile(t, file.Name()+".copy", unix.O_CREAT|unix.O_RDWR|unix.O_TRUNC)
	copyRange(t, file, destination)
	return readByPread(t, destination)
}

func readByMapping(t *testing.T, file *os.File) []byte {
	size := int(testfs.GetDescriptorStat(t, file).Size)
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if errors.Is(err, unix.ENODEV) { // Before Linux 6.6. A private mapping without stores has the same pages.
		mapping, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_PRIVATE)
	}
	require.NoError(t, err)
	data := bytes.Clone(mapping)
	require.NoError(t, unix.Munmap(mapping))
	return data
}

func readAsynchronously(t *testing.T, file *os.File) []byte {
	return readAsynchronouslyFrom(t, file, 0)
}

// readAsynchronouslyFrom makes one O_DIRECT read by io_submit.
func readAsynchronouslyFrom(t *testing.T, file *os.File, offset int64) []byte {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	require.NoError(t, err)
	buffer := allocateAligned(t, readLimit)
	return buffer[:requireTransfer(t, transferByAIO, transfer{file: file, buffer: buffer, offset: int(offset)})]
}

// copyRange calls copy_file_range until it reports the end of source.
func copyRange(t *testing.T, source, destination *os.File) {
	for offset := int64(0); ; {
		count, err := unix.CopyFileRange(int(source.Fd()), &offset, int(destination.Fd()), nil, readLimit, 0)
		require.NoError(t, err)
		if count == 0 {
			return
		}
	}
}

func allocateAligned(t *testing.T, size int) []byte {
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(buffer)) })
	return buffer
}
