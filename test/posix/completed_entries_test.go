package posix

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/test/testfs"
)

// openLastingRing returns a function that runs transfers on one ring, whose queue keeps their entries.
func openLastingRing(t *testing.T, file *os.File) (submit func(transfer) (int, error)) {
	runtime.LockOSThread()
	ring, err := openRing(file)
	if errors.Is(err, uring.ErrUnavailable) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(func() {
		ring.Close()
		runtime.UnlockOSThread()
	})
	return func(r transfer) (int, error) { return r.runOn(ring) }
}

func describeWrite(t *testing.T, file *os.File, data string, offset int) transfer {
	buffer := allocateAligned(t, len(data))
	copy(buffer, data)
	return transfer{file: file, isWrite: true, buffer: buffer, offset: offset}
}

func TestCompletedRingEntriesDoNotAffectLaterCalls(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, flags := range map[string]int{"buffered": unix.O_RDWR, "O_DIRECT": unix.O_RDWR | unix.O_DIRECT} {
		run := func(caseName string, testCase func(t *testing.T, file *os.File, submit func(transfer) (int, error))) {
			suite.Run(name+" "+caseName, func(t *testing.T, a, _ string) {
				testfs.WriteFile(t, a+"/f", "123")
				file := testfs.OpenFile(t, a+"/f", flags)
				testCase(t, file, openLastingRing(t, file))
			})
		}
		run("an overwrite of a registered file after RWF_APPEND", func(t *testing.T, file *os.File, submit func(transfer) (int, error)) {
			appending, overwrite := describeWrite(t, file, "A", 0), describeWrite(t, file, "B", 1)
			appending.flags, overwrite.entryFlags = unix.RWF_APPEND, registeredFile
			overwrite.buffer = append(allocateAligned(t, 2)[:0], "BC"...) // With equal lengths, the completed entry can have sent the request.
			requireTransfer(t, submit, appending)
			require.NoError(t, file.Sync()) // While the file has buffered writes, the offset alone rules out an append.
			requireTransfer(t, submit, overwrite)
			testfs.RequireDescriptorContent(t, file, "1BCA")
		})
		run("a repeated offset after offset -1", func(t *testing.T, file *os.File, submit func(transfer) (int, error)) {
			if _, err := submit(describeWrite(t, file, "B", -1)); err != nil {
				require.ErrorIs(t, err, unix.EOPNOTSUPP)
			}
			for _, offset := range []int{2, 1, 1, 2, 0, 0, 1} { // The queue wraps around before the write at the position.
				requireTransfer(t, submit, describeWrite(t, file, "A", offset))
			}
			testfs.RequireDescriptorContent(t, file, "AAA")
		})
		run("pread across the end after a ring's read", func(t *testing.T, file *os.File, submit func(transfer) (int, error)) {
			buffer := allocateAligned(t, 2*mib)
			require.Equal(t, 3, requireTransfer(t, submit, transfer{file: file, buffer: buffer}))
			for _, length := range []int{9, 6, 3, 2 * mib, 2 * mib} {
				require.Equal(t, 3, requireTransfer(t, transferByPread, transfer{file: file, buffer: buffer[:length]}))
			}
		})
	}
}

// Only the submission queue has these flags, and its entries may be completed ones.
func TestAppendFlagsOfRingWrites(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for name, entryFlags := range map[string]uint8{"descriptor": 0, "registered file": registeredFile} {
		prepareWrite := func(t *testing.T, a, b string, openFlags int, flags uint32) transfer {
			testfs.WriteFile(t, a+"/f", "12")
			write := describeWrite(t, testfs.OpenFile(t, a+"/f", unix.O_RDWR|openFlags), "A", 1)
			write.flags, write.entryFlags = flags, entryFlags
			testfs.Append(t, b+"/f", "remote")
			return write
		}
		suite.Run("RWF_APPEND "+name, func(t *testing.T, a, b string) {
			write := prepareWrite(t, a, b, 0, unix.RWF_APPEND)
			submit := openLastingRing(t, write.file)
			if _, err := submit(write); err != nil { // The kernel may already have the new size.
				require.ErrorIs(t, err, unix.EAGAIN)
				requireTransfer(t, submit, write)
			}
			testfs.RequireDescriptorContent(t, write.file, "12remoteA")
		})
		suite.Run("RWF_NOAPPEND "+name, func(t *testing.T, a, b string) {
			write := prepareWrite(t, a, b, unix.O_APPEND, unix.RWF_NOAPPEND)
			write.buffer = append(allocateAligned(t, 2)[:0], "BC"...) // No entry of another case has this length.
			requireTransfer(t, openLastingRing(t, write.file), write)
			testfs.RequireDescriptorContent(t, write.file, "1BCemote")
		})
	}
}

func TestCompletedRingEntryDoesNotHideAnOverlap(t *testing.T) {
	testfs.NewSuite(t, 2).Run("offset -1 after a write at the position", func(t *testing.T, a, _ string) {
		file := testfs.OpenFile(t, a+"/f", unix.O_CREAT|unix.O_RDWR|unix.O_DIRECT)
		submit := openLastingRing(t, file)
		for _, offset := range []int{2, 1, 0} {
			requireTransfer(t, submit, describeWrite(t, file, "A", offset))
		}
		expected := "BBA"
		for range 2 {
			if _, err := submit(describeWrite(t, file, "B", -1)); err != nil {
				require.ErrorIs(t, err, unix.EOPNOTSUPP)
				expected = "AAA"
			}
		}
		testfs.RequireDescriptorContent(t, file, expected)
	})
}

// On some kernels, the continuation of the short read has the offset and the length of the completed entry.
func TestCompletedRingEntryDoesNotAdmitTheContinuationOfAShortRead(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("half of the buffer", func(t *testing.T, a, _ string) {
		testfs.WriteFile(t, a+"/f", "abc")
		file, buffer := testfs.OpenFile(t, a+"/f", unix.O_RDONLY|unix.O_DIRECT), allocateAligned(t, 6)
		submit := openLastingRing(t, file)
		for _, length := range []int{3, 6} {
			require.Equal(t, "abc", string(buffer[:requireTransfer(t, submit, transfer{file: file, buffer: buffer[:length]})]))
		}
	})
}

// The node could keep the data only by a store to the address in an entry, which can be stale.
func TestRingReadIntoAMappingIsRefused(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("MAP_SHARED", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/input", "input")
		testfs.WriteFile(t, a+"/output", "saved")
		input, mapping := testfs.OpenFile(t, a+"/input", unix.O_RDONLY), testfs.MapFile(t, testfs.OpenFile(t, a+"/output", unix.O_RDWR), 5, unix.MAP_SHARED)
		requireRefusal(t, transferByRing, transfer{file: input, buffer: mapping}, b+"/output")
		require.Equal(t, 5, requireTransfer(t, transferByRing, transfer{file: input, buffer: allocateAligned(t, 5)}), "a read into other memory")
	})
}
