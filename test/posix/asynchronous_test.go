package posix

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/testfs"
)

func requireTransfer(t *testing.T, submit func(transfer) (int, error), r transfer) int {
	t.Helper()
	skipWithoutWriteFlags(t, int(r.flags))
	length, err := submit(r)
	if errors.Is(err, uring.ErrUnavailable) {
		t.Skip(err)
	}
	require.NoError(t, err)
	return length
}

// requireRefusal requires that r fails, and leaves its buffer and its file, which another node has at remotePath, as they were.
func requireRefusal(t *testing.T, submit func(transfer) (int, error), r transfer, remotePath string) {
	t.Helper()
	require.NoError(t, r.file.Sync())
	content, err := os.ReadFile(remotePath)
	require.NoError(t, err)
	buffer := bytes.Clone(r.buffer)
	if _, err = submit(r); errors.Is(err, uring.ErrUnavailable) {
		t.Skip(err)
	}
	require.ErrorIs(t, err, unix.EOPNOTSUPP)
	require.NoError(t, r.file.Sync())
	testfs.RequireContent(t, remotePath, content)
	testfs.RequireBytes(t, buffer, r.buffer, "the buffer")
}

// repeatAfterRefusal is for a write of io_uring that the kernel can have sent at an old size of the file.
func repeatAfterRefusal(submit func(transfer) (int, error)) func(transfer) (int, error) {
	return func(r transfer) (length int, err error) {
		deadline := time.Now().Add(testfs.Timeout)
		for err = unix.EAGAIN; (errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EOPNOTSUPP)) && time.Now().Before(deadline); {
			length, err = submit(r)
		}
		return length, err
	}
}

func TestAsynchronousReadsPassTheOldSize(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, submit := range asynchronousInterfaces {
		suite.Run(name, func(t *testing.T, a, b string) {
			expected, buffer := testfs.GenerateBytes(1, 20*kib), allocateAligned(t, 8*kib)
			testfs.WriteFile(t, a+"/f", expected[:kib])
			file := testfs.OpenFile(t, b+"/f", unix.O_RDONLY|unix.O_DIRECT)
			testfs.Append(t, a+"/f", expected[kib:])
			var actual []byte
			for length := 1; length > 0; actual = append(actual, buffer[:length]...) {
				length = requireTransfer(t, submit, transfer{file: file, buffer: buffer, offset: len(actual)})
			}
			testfs.RequireBytes(t, expected, actual, name)
		})
	}
}

func TestAsynchronousAppendsStayWhole(t *testing.T) {
	const recordBytes = mib // The longest request.
	suite := testfs.NewSuite(t, 2)
	for name, submit := range asynchronousInterfaces {
		suite.RunOnAllMounts(name, func(t *testing.T, directories []string) {
			var transfers []transfer
			for _, directory := range directories {
				file := testfs.OpenFile(t, directory+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND|unix.O_DSYNC)
				transfers = append(transfers, transfer{file: file, isWrite: true, buffer: allocateAligned(t, recordBytes)})
			}
			if name == "io_uring" {
				submit = repeatAfterRefusal(submit)
			}
			requireWholeAsynchronousAppends(t, submit, transfers)
		})
	}
}

// The kernel cuts each of these into several requests.
func TestLargeAsynchronousAppendsAreRefused(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, submit := range asynchronousInterfaces {
		for _, flags := range []struct{ open, write int }{{unix.O_APPEND, 0}, {unix.O_APPEND | unix.O_DSYNC, 0}, {0, unix.RWF_APPEND}} {
			suite.Run(fmt.Sprintf("%s %+v", name, flags), func(t *testing.T, a, b string) {
				file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY|flags.open)
				testfs.Append(t, b+"/f", "remote")
				requireRefusal(t, submit, transfer{file: file, isWrite: true, buffer: allocateAligned(t, 3*mib+1), flags: uint32(flags.write)}, b+"/f")
				write := describeVectorWrite(t, file, 1024, 3)
				write.flags = uint32(flags.write)
				requireRefusal(t, submit, write, b+"/f")
			})
		}
	}
}

// On some kernels, io_uring continues a short write at its first offset.
func TestShortRingWriteDoesNotMisplaceItsRest(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("the greatest file size", func(t *testing.T, a, b string) {
		const offset = meta.MaxFileSize - mib
		write := transfer{file: testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_WRONLY|unix.O_DIRECT), isWrite: true, buffer: allocateAligned(t, 2*mib), offset: offset}
		copy(write.buffer, testfs.GenerateBytes(1, 2*mib))
		submit := openLastingRing(t, write.file)
		require.Equal(t, mib, requireTransfer(t, submit, write))
		require.NoError(t, write.file.Sync())
		actual := make([]byte, mib)
		require.NoError(t, ignoreLength(testfs.OpenFile(t, b+"/f", unix.O_RDONLY).ReadAt(actual, offset)))
		testfs.RequireBytes(t, write.buffer[:mib], actual, "the written part")
	})
}

func describeVectorWrite(t *testing.T, file *os.File, bufferCount, bufferBytes int) transfer {
	write := transfer{file: file, isWrite: true, buffer: allocateAligned(t, bufferCount*bufferBytes)}
	for index := range bufferCount {
		write.vector = append(write.vector, unix.Iovec{Base: &write.buffer[index*bufferBytes], Len: uint64(bufferBytes)})
	}
	return write
}

func TestAppendFlagsOfIOSubmit(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for expected, flags := range map[string]struct{ open, write int }{
		"12remoteA": {0, unix.RWF_APPEND}, "1Aremote": {unix.O_APPEND, unix.RWF_NOAPPEND},
	} {
		suite.Run(expected, func(t *testing.T, a, b string) {
			testfs.WriteFile(t, a+"/f", "12")
			file, buffer := testfs.OpenFile(t, a+"/f", unix.O_RDWR|flags.open), allocateAligned(t, 1)
			testfs.Append(t, b+"/f", "remote")
			buffer[0] = 'A'
			requireTransfer(t, transferByAIO, transfer{file: file, isWrite: true, buffer: buffer, offset: 1, flags: uint32(flags.write)})
			testfs.RequireDescriptorContent(t, file, expected)
		})
	}
}

func TestFailedAsynchronousWriteKeepsRemoteData(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, submit := range asynchronousInterfaces {
		for expected, offset := range map[unix.Errno]int{unix.EFAULT: 0, unix.EFBIG: 1 << 62} {
			suite.Run(name+" "+unix.ErrnoName(expected), func(t *testing.T, a, b string) {
				file, buffer := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR), allocateAligned(t, 4*kib)
				require.Zero(t, requireTransfer(t, submit, transfer{file: file, buffer: buffer}))
				testfs.Append(t, b+"/f", "remote")
				if expected == unix.EFAULT {
					require.NoError(t, unix.Mprotect(buffer, unix.PROT_NONE))
				}
				for _, entryFlags := range []uint8{0, registeredFile} {
					_, err := submit(transfer{file: file, isWrite: true, buffer: buffer, offset: offset, entryFlags: entryFlags})
					require.ErrorIs(t, err, expected)
					testfs.RequireContent(t, b+"/f", "remote")
				}
				require.NoError(t, file.Truncate(2))
				testfs.RequireContent(t, b+"/f", "re")
			})
		}
	}
}

func TestReadsAcrossTheEndOfAFile(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	readers := maps.Clone(asynchronousInterfaces)
	readers["pread"] = transferByPread
	for name, read := range readers {
		suite.Run(name, func(t *testing.T, a, _ string) {
			testfs.WriteFile(t, a+"/f", "abc")
			file, buffer := testfs.OpenFile(t, a+"/f", unix.O_RDONLY), allocateAligned(t, 4*kib)
			// Each of the last two has the length that the read before it did not get.
			for _, length := range []int{4 * kib, 4 * kib, 9, 6, 3} {
				require.Equal(t, "abc", string(buffer[:requireTransfer(t, read, transfer{file: file, buffer: buffer[:length]})]))
			}
		})
	}
}

// A FUSE request holds at most 256 pages, so the kernel splits each of these reads. With O_DIRECT, Linux 6.12 continues it at its first offset.
func TestLargeReadsAcrossTheEndOfAFile(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for _, testCase := range []struct{ fileBytes, bufferBytes, misalignment int }{
		{5000, 4 * mib, 0}, {5000, mib, 16}, {mib, 2 * mib, 0}, {1536 * kib, 2 * mib, 0}, {1536 * kib, 8 * mib, 16},
	} {
		suite.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T, a, _ string) {
			expected := testfs.GenerateBytes(1, testCase.fileBytes)
			testfs.WriteFile(t, a+"/f", expected)
			buffer := allocateAligned(t, testCase.misalignment+testCase.bufferBytes)[testCase.misalignment:]
			for _, flags := range []int{unix.O_RDONLY, unix.O_RDONLY | unix.O_DIRECT} {
				file := testfs.OpenFile(t, a+"/f", flags)
				// Each read also shows that the node does not take it for a continuation of the previous one.
				for index, read := range []transfer{
					{buffer: buffer}, {buffer: buffer[:len(expected)]}, {buffer: buffer, offset: len(expected)},
					{buffer: buffer, entryFlags: forceWorker}, {buffer: buffer, entryFlags: registeredFile},
					{buffer: buffer, entryFlags: registeredFile | forceWorker}, {buffer: buffer}, {buffer: buffer, offset: 7},
				} {
					clear(buffer)
					read.file = file
					testfs.RequireBytes(t, expected[read.offset:], buffer[:requireTransfer(t, transferByRing, read)], fmt.Sprint("read ", index))
				}
			}
		})
	}
}

// The position advances, or the kernel is one that would not advance it, and the transfer is refused.
func TestRingTransfersAtTheCurrentPositionDoNotOverlap(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for _, length := range []int{1, 3 * mib} {
		for name, isWrite := range map[string]bool{"reads": false, "writes": true} {
			for _, flags := range []int{0, unix.O_DIRECT} {
				suite.Run(fmt.Sprintf("two %s of %d bytes with flags %#o", name, length, flags), func(t *testing.T, a, b string) {
					expected, buffer := testfs.GenerateBytes(1, 2*length), allocateAligned(t, 2*length)
					if isWrite {
						copy(buffer, expected)
					} else {
						testfs.WriteFile(t, a+"/f", expected)
					}
					file, transferredBytes := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|flags), 0
					for piece := range slices.Chunk(buffer, length) {
						count, err := transferByRing(transfer{file: file, isWrite: isWrite, buffer: piece, offset: -1})
						if transferredBytes += count; err != nil {
							require.ErrorIs(t, err, unix.EOPNOTSUPP)
						}
					}
					position, err := file.Seek(0, io.SeekCurrent)
					require.NoError(t, errors.Join(err, file.Sync()))
					require.EqualValues(t, transferredBytes, position)
					require.Contains(t, []int{0, 2 * length}, transferredBytes)
					if isWrite {
						testfs.RequireContent(t, b+"/f", expected[:transferredBytes])
					} else {
						testfs.RequireBytes(t, expected[:transferredBytes], buffer[:transferredBytes], "buffer")
					}
				})
			}
		}
	}
}

func TestRingAppendsFromSmallBuffersStayWhole(t *testing.T) {
	testfs.NewSuite(t, 2).RunOnAllMounts("O_DSYNC", func(t *testing.T, directories []string) {
		var transfers []transfer
		for _, directory := range directories {
			file := testfs.OpenFile(t, directory+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND|unix.O_DSYNC)
			transfers = append(transfers, describeVectorWrite(t, file, 256, 3))
		}
		requireWholeAsynchronousAppends(t, repeatAfterRefusal(transferByRing), transfers)
	})
}

func requireWholeAsynchronousAppends(t *testing.T, submit func(transfer) (int, error), transfers []transfer) {
	recordBytes := len(transfers[0].buffer)
	require.Zero(t, requireTransfer(t, submit, transfer{file: transfers[0].file, buffer: transfers[0].buffer}))
	requireWholeAppends(t, []*os.File{transfers[0].file, transfers[1].file}, recordBytes, func(side int, value byte) (int, error) {
		copy(transfers[side].buffer, bytes.Repeat([]byte{value}, recordBytes))
		return submit(transfers[side])
	})
}

// With FUSE_ASYNC_DIO the node would find the thread of an overwrite in its next call.
func TestAsynchronousOverwriteIsNotTakenForALaterCall(t *testing.T) {
	const recordBytes, recordCount = 512, 30
	suite := testfs.NewSuite(t, 2)
	for name, submit := range asynchronousInterfaces {
		for _, flags := range []struct{ open, overwrite, append int }{{0, 0, unix.RWF_APPEND}, {unix.O_APPEND, unix.RWF_NOAPPEND, 0}} {
			for _, logName := range []string{"f", "log"} {
				suite.Run(fmt.Sprintf("%s %+v %s", name, flags, logName), func(t *testing.T, a, b string) {
					expected := map[string][]byte{"f": testfs.GenerateBytes(0, recordCount*recordBytes)}
					testfs.WriteFile(t, b+"/f", expected["f"])
					file, log := testfs.OpenFile(t, a+"/f", unix.O_RDWR|flags.open), testfs.OpenFile(t, a+"/"+logName, unix.O_CREAT|unix.O_RDWR|flags.open)
					buffer := allocateAligned(t, recordBytes)
					for index := range recordCount {
						copy(buffer, testfs.GenerateBytes(1+index, recordBytes))
						copy(expected["f"][index*recordBytes:], buffer)
						record, descriptor := buffer, int(log.Fd())
						expected[logName] = append(expected[logName], record...)
						overwrite := transfer{file: file, isWrite: true, buffer: buffer, offset: index * recordBytes, flags: uint32(flags.overwrite)}
						overwrite.afterSubmit = func() {
							_, err := unix.Pwritev2(descriptor, [][]byte{record}, 0, flags.append)
							require.NoError(t, err)
						}
						requireTransfer(t, submit, overwrite)
						require.NoError(t, errors.Join(file.Sync(), log.Sync()))
					}
					for fileName, content := range expected {
						testfs.RequireContent(t, b+"/"+fileName, content)
					}
				})
			}
		}
	}
}

// FUSE_ASYNC_DIO would cut these reads within 1 MiB after the old size.
func TestOneLargeReadReachesTheNewSize(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for _, testCase := range []struct{ oldBytes, misalignment int }{{1, 0}, {mib, 0}, {mib, 16}, {2*mib + 1, 16}} {
		for name, reader := range map[string]struct {
			submit     func(transfer) (int, error)
			entryFlags uint8
		}{
			"io_uring": {transferByRing, 0}, "pread": {transferByPread, 0},
			"worker": {transferByRing, forceWorker}, "io_submit": {transferByAIO, 0},
		} {
			suite.Run(fmt.Sprintf("%s %+v", name, testCase), func(t *testing.T, a, b string) {
				expected := testfs.GenerateBytes(1, 4*mib+1)
				testfs.WriteFile(t, a+"/f", expected[:testCase.oldBytes])
				file, buffer := testfs.OpenFile(t, b+"/f", unix.O_RDONLY), allocateAligned(t, 6*mib)[testCase.misalignment:]
				testfs.Append(t, a+"/f", expected[testCase.oldBytes:])
				length := requireTransfer(t, reader.submit, transfer{file: file, buffer: buffer, entryFlags: reader.entryFlags})
				testfs.RequireBytes(t, expected, buffer[:length], name)
			})
		}
	}
}

func transferByPread(r transfer) (int, error) {
	return unix.Pread(int(r.file.Fd()), r.buffer, int64(r.offset))
}
