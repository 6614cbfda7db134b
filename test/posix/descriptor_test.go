package posix

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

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
				previousSize := 8 * kib
				for version, size := range []int{8 * kib, 8 * kib, 300 * kib, 300 * kib, 12 * kib, 2 * mib} {
					expected := testfs.GenerateBytes(version, size)
					testfs.WriteFile(t, a+"/f", expected)
					// An unchanged mtime hides the change from the kernel's own invalidation.
					require.NoError(t, unix.UtimesNano(a+"/f", []unix.Timespec{mtime, mtime}))
					if size > previousSize && slices.Contains(sizeLimitedReaders, name) {
						testfs.GetDescriptorStat(t, file)
					}
					previousSize = size
					testfs.RequireBytes(t, expected, read(t, file), fmt.Sprintf("version %d", version))
				}
			})
		}
	}
}

func TestSendfileFollowsAGrowingFile(t *testing.T) {
	testfs.NewSuite(t, 2).Run("no fstat", func(t *testing.T, a, b string) {
		runtime.LockOSThread() // The node finds the descriptor through the thread that opened it.
		defer runtime.UnlockOSThread()
		testfs.WriteFile(t, a+"/f", "")
		file := testfs.OpenFile(t, b+"/f", unix.O_RDONLY)
		for _, expected := range []string{"1", "12"} {
			testfs.Append(t, a+"/f", expected[len(expected)-1:])
			for deadline := time.Now().Add(testfs.Timeout); string(readBySendfile(t, file)) != expected; time.Sleep(100 * time.Millisecond) {
				require.True(t, time.Now().Before(deadline), "sendfile still stops at the old size")
			}
		}
	})
}

// sizeLimitedReaders stop at the size that the kernel last saw, and send no request for the current one.
// Right after another mount has extended the file they need an fstat, as docs/posix.md states.
var sizeLimitedReaders = []string{"sendfile", "splice", "copy_file_range"}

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
	destination := testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_RDWR)
	for offset := int64(0); ; {
		count, err := unix.Sendfile(int(destination.Fd()), int(file.Fd()), &offset, readLimit)
		require.NoError(t, err)
		if count == 0 {
			return readByPread(t, destination)
		}
	}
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
	require.NoError(t, err)
	data := bytes.Clone(mapping)
	require.NoError(t, unix.Munmap(mapping))
	return data
}

// readAsynchronously makes one O_DIRECT read by io_submit.
func readAsynchronously(t *testing.T, file *os.File) []byte {
	// The layouts are struct iocb and struct io_event of linux/aio_abi.h. Opcode 0 is IOCB_CMD_PREAD.
	type controlBlock struct {
		_              [5]uint32
		descriptor     uint32
		buffer, length uint64
		_              [3]uint64
	}
	var event struct {
		_      [2]uint64
		result int64
		_      int64
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	require.NoError(t, err)
	var aioContext uintptr
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&aioContext)), 0)
	require.Zero(t, errno, "io_setup")
	defer unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0) //nolint:errcheck // It fails only for an invalid context.
	buffer := allocateAligned(t, readLimit)
	block := &controlBlock{descriptor: uint32(file.Fd()), buffer: uint64(uintptr(unsafe.Pointer(&buffer[0]))), length: readLimit}
	_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, 1, uintptr(unsafe.Pointer(&block)))
	require.Zero(t, errno, "io_submit")
	for errno = unix.EINTR; errno == unix.EINTR; { // io_getevents is never restarted after a signal.
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, aioContext, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	require.Zero(t, errno, "io_getevents")
	require.GreaterOrEqual(t, event.result, int64(0), "result of the asynchronous read")
	return buffer[:event.result]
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
