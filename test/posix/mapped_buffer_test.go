package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func splitBuffer(buffer []byte) [][]byte {
	return [][]byte{buffer[:1], buffer[1 : len(buffer)/3], buffer[len(buffer)/3:]}
}

// The kernel pins the pages of a read's buffer, which does not keep an invalidation from removing them from their file.
func TestReadIntoAMappingBesideInvalidations(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	const readBytes, readCount = 5*mib/4 + 1, 2
	expected := testfs.GenerateBytes(1, readBytes*readCount)
	for callName, read := range map[string]func(transfer) (int, error){
		"read":      func(r transfer) (int, error) { return unix.Read(int(r.file.Fd()), r.buffer) },
		"readv":     func(r transfer) (int, error) { return unix.Readv(int(r.file.Fd()), splitBuffer(r.buffer)) },
		"pread":     transferByPread,
		"io_submit": transferByAIO,
	} {
		for cause, invalidate := range map[string]func(mapped *os.File, remotePath string) error{
			"stat on another node": func(_ *os.File, remotePath string) error { return unix.Stat(remotePath, &unix.Stat_t{}) },
			"second mapping": func(mapped *os.File, _ string) error {
				mapping, err := unix.Mmap(int(mapped.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
				return errors.Join(err, unix.Munmap(mapping))
			},
		} {
			suite.Run(fmt.Sprintf("%s beside a %s", callName, cause), func(t *testing.T, a, b string) {
				testfs.WriteFile(t, a+"/input", expected)
				input, output := testfs.OpenFile(t, a+"/input", unix.O_RDONLY), testfs.OpenFile(t, a+"/output", unix.O_CREAT|unix.O_RDWR)
				if suite.Cluster != nil { // A local file system refuses unaligned reads with O_DIRECT.
					input = testfs.OpenFile(t, a+"/input", unix.O_RDONLY|unix.O_DIRECT)
				}
				require.NoError(t, output.Truncate(int64(len(expected))))
				mapping := testfs.MapFile(t, output, len(expected), unix.MAP_SHARED)
				testfs.RepeatDuring(t, func() error {
					time.Sleep(time.Millisecond)
					return invalidate(output, b+"/output")
				}, func() error {
					for offset := 0; offset < len(expected); offset += readBytes {
						if length, err := read(transfer{file: input, buffer: mapping[offset:][:readBytes], offset: offset}); length != readBytes {
							return fmt.Errorf("read %d of %d bytes at offset %d: %w", length, readBytes, offset, err)
						}
					}
					return nil
				})
				testfs.RequireBytes(t, expected, mapping, "the mapping")
				testfs.RequireContent(t, b+"/output", expected)
			})
		}
	}
}

// The kernel locks each page of the buffer to mark it dirty. After an asynchronous request, the node's reply would wait for
// those locks, which a page fault or an invalidation can hold while it waits for the node.
func TestDirectReadIntoAMappingEndsWithinItsSubmission(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	if suite.Cluster == nil {
		t.Skip("a local file system completes the read later")
	}
	suite.Run("io_submit", func(t *testing.T, a, b string) {
		expected := testfs.GenerateBytes(1, 2*mib)
		testfs.WriteFile(t, b+"/input", expected)
		testfs.WriteFile(t, b+"/output", make([]byte, len(expected)))
		mapping := testfs.MapFile(t, testfs.OpenFile(t, a+"/output", unix.O_RDWR), len(expected), unix.MAP_SHARED)
		requireTransfer(t, transferByAIO, transfer{
			file: testfs.OpenFile(t, a+"/input", unix.O_RDONLY|unix.O_DIRECT), buffer: mapping,
			afterSubmit: func() { testfs.RequireBytes(t, expected, mapping, "the mapping after io_submit") },
		})
	})
}

func TestReadIntoAMappingWithoutReadPermission(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("PROT_WRITE", func(t *testing.T, a, b string) {
		expected := testfs.GenerateBytes(1, 100*kib)
		testfs.WriteFile(t, a+"/input", expected)
		testfs.WriteFile(t, a+"/output", make([]byte, len(expected)))
		mapping := testfs.MapFile(t, testfs.OpenFile(t, a+"/output", unix.O_RDWR), len(expected), unix.MAP_SHARED)
		require.NoError(t, unix.Mprotect(mapping, unix.PROT_WRITE))
		requireTransfer(t, transferByPread, transfer{file: testfs.OpenFile(t, a+"/input", unix.O_RDONLY), buffer: mapping})
		testfs.RequireContent(t, b+"/output", expected)
	})
}

// A read of the capabilities also precedes fallocate, chown and truncate. vmsplice references the page as a read into the mapping
// does, so the pipe shows a later store only if that page is still the file's.
func TestReadOfCapabilitiesKeepsAPinnedPage(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	suite.RunWithTimeout("getxattr beside a remote descriptor", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", make([]byte, pageBytes))
		requireKernelSize(t, testfs.OpenFile(t, b+"/f", unix.O_RDONLY), pageBytes)
		time.Sleep(2 * time.Second) // The other node should have subscribed.
		file := testfs.OpenFile(t, a+"/f", unix.O_RDWR)
		mapping := testfs.MapFile(t, file, pageBytes, unix.MAP_SHARED)
		require.NoError(t, testfs.CopyInKernel(mapping, []byte("a")))
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer func() { require.NoError(t, errors.Join(reader.Close(), writer.Close())) }()
		require.NoError(t, ignoreLength(unix.Vmsplice(int(writer.Fd()), []unix.Iovec{{Base: &mapping[0], Len: 1}}, 0)))
		_, err = unix.Fgetxattr(int(file.Fd()), "security.capability", nil)
		require.ErrorIs(t, err, unix.ENODATA)
		require.NoError(t, testfs.CopyInKernel(mapping, []byte("b")))
		actual := make([]byte, 1)
		require.NoError(t, ignoreLength(reader.Read(actual)))
		require.Equal(t, "b", string(actual), "the first byte of the pinned page")
	})
}
