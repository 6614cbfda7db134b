package posix

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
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
	const recordBytes = 3*mib + 1
	suite := testfs.NewSuite(t, 2)
	for name, submit := range asynchronousInterfaces {
		suite.RunOnAllMounts(name, func(t *testing.T, directories []string) {
			var transfers []transfer
			for _, directory := range directories {
				file := testfs.OpenFile(t, directory+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND|unix.O_DSYNC)
				transfers = append(transfers, transfer{file: file, isWrite: true, buffer: allocateAligned(t, recordBytes)})
			}
			requireWholeAsynchronousAppends(t, submit, transfers)
		})
	}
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

// A FUSE request holds at most 256 pages, so the kernel splits each of these reads.
func TestLargeReadsAcrossTheEndOfAFile(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for _, testCase := range []struct{ fileBytes, bufferBytes, misalignment int }{
		{5000, 4 * mib, 0}, {5000, mib, 16}, {mib, 2 * mib, 0}, {1536 * kib, 2 * mib, 0}, {1536 * kib, 8 * mib, 16},
	} {
		suite.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T, a, _ string) {
			expected := testfs.GenerateBytes(1, testCase.fileBytes)
			testfs.WriteFile(t, a+"/f", expected)
			file := testfs.OpenFile(t, a+"/f", unix.O_RDONLY)
			buffer := allocateAligned(t, testCase.misalignment+testCase.bufferBytes)[testCase.misalignment:]
			// Each read also shows that the node does not take it for a continuation of the previous one.
			for index, read := range []transfer{
				{buffer: buffer}, {buffer: buffer[:len(expected)]}, {buffer: buffer, offset: len(expected)},
				{buffer: buffer, entryFlags: forceWorker}, {buffer: buffer, entryFlags: registeredFile},
				{buffer: buffer, entryFlags: registeredFile | forceWorker},
				{buffer: buffer}, {buffer: buffer, offset: 7}, {buffer: buffer, offset: -1},
			} {
				clear(buffer)
				read.file = file
				testfs.RequireBytes(t, expected[max(read.offset, 0):], buffer[:requireTransfer(t, transferByRing, read)], fmt.Sprint("read ", index))
			}
		})
	}
}

// Depending on the kernel, the position advances or the second transfer fails.
func TestRingTransfersAtTheCurrentPositionDoNotOverlap(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for _, length := range []int{1, 3 * mib} {
		for name, isWrite := range map[string]bool{"reads": false, "writes": true} {
			suite.Run(fmt.Sprintf("two %s of %d bytes", name, length), func(t *testing.T, a, _ string) {
				expected := testfs.GenerateBytes(1, 2*length)
				if !isWrite {
					testfs.WriteFile(t, a+"/f", expected)
				}
				file, buffer := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR), allocateAligned(t, 2*length)
				if isWrite {
					copy(buffer, expected)
				}
				requireTransfer(t, transferByRing, transfer{file: file, isWrite: isWrite, buffer: buffer[:length], offset: -1})
				transferredBytes := 2 * length
				if _, err := transferByRing(transfer{file: file, isWrite: isWrite, buffer: buffer[length:], offset: -1}); err != nil {
					require.ErrorIs(t, err, unix.ESPIPE)
					transferredBytes = length
				}
				if isWrite {
					testfs.RequireDescriptorContent(t, file, expected[:transferredBytes])
				} else {
					testfs.RequireBytes(t, expected[:transferredBytes], buffer[:transferredBytes], "buffer")
				}
			})
		}
	}
}

func TestRingAppendsFromSmallBuffersStayWhole(t *testing.T) {
	const bufferCount, bufferBytes = 1024, 3
	testfs.NewSuite(t, 2).RunOnAllMounts("O_DSYNC", func(t *testing.T, directories []string) {
		var transfers []transfer
		for _, directory := range directories {
			file := testfs.OpenFile(t, directory+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_APPEND|unix.O_DSYNC)
			write := transfer{file: file, isWrite: true, buffer: allocateAligned(t, bufferCount*bufferBytes)}
			for index := range bufferCount {
				write.vector = append(write.vector, unix.Iovec{Base: &write.buffer[index*bufferBytes], Len: bufferBytes})
			}
			transfers = append(transfers, write)
		}
		requireWholeAsynchronousAppends(t, transferByRing, transfers)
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
			if name == "io_uring" && flags.overwrite == unix.RWF_NOAPPEND {
				continue // The node refuses it, as completed_entries_test.go asserts.
			}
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
