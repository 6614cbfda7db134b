package posix

import (
	"errors"
	"fmt"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel would end these calls with a short count, and without a request that tells the node.
func TestSplitWriteWithAnUnreadablePageHasNoEffect(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, write := range map[string]func(transfer) (int, error){
		"write":     func(r transfer) (int, error) { return unix.Write(int(r.file.Fd()), r.buffer) },
		"writev":    func(r transfer) (int, error) { return unix.Writev(int(r.file.Fd()), splitBuffer(r.buffer)) },
		"io_submit": transferByAIO,
	} {
		for _, flags := range []int{0, unix.O_SYNC, unix.O_APPEND} {
			if name == "io_submit" && flags == unix.O_APPEND {
				continue // TestLargeAsynchronousAppendsAreRefused has this case.
			}
			suite.Run(fmt.Sprintf("%s with flags %#o", name, flags), func(t *testing.T, a, b string) {
				testfs.WriteFile(t, a+"/f", "saved")
				r := transfer{file: testfs.OpenFile(t, a+"/f", unix.O_WRONLY|flags), isWrite: true, buffer: allocateAligned(t, 6*mib)}
				for _, offset := range []int{mib, 5*mib + pageBytes, 6*mib - pageBytes} {
					page := r.buffer[offset:][:pageBytes]
					require.NoError(t, unix.Mprotect(page, unix.PROT_NONE))
					_, err := write(r)
					require.ErrorIs(t, err, unix.EFAULT, "unreadable page at %d", offset)
					require.NoError(t, unix.Mprotect(page, unix.PROT_READ))
				}
				require.NoError(t, r.file.Sync())
				testfs.RequireContent(t, b+"/f", "saved")
				require.Equal(t, len(r.buffer), requireTransfer(t, write, r))
			})
		}
	}
}

// The kernel shortens the call to the limit before its first request.
func TestSynchronousWriteThatTheFileSizeLimitShortensWaitsForReaders(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "prlimit", "perl")
	testfs.NewSuite(t, 2).Run("FIONREAD", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "")
		const limit = 7 * mib / 2
		source := fmt.Sprintf(`sysopen(W, shift, %d) and open(R, "<", shift) or die; $length = syswrite(W, "x" x (5 << 20));
			ioctl(R, %d, $size = "") or die; print "$length ", unpack("i", $size)`, unix.O_WRONLY|unix.O_SYNC, unix.TIOCINQ)
		output := harness.RunProgram(t, nil, "prlimit", fmt.Sprint("--fsize=", limit), "perl", "-e", source, a+"/f", b+"/f").RequireSuccess(t)
		require.Equal(t, fmt.Sprint(limit, limit), output, "the count, and the other kernel's size")
	})
}

// The program revokes its buffer after the admission, so the kernel ends the call after the first piece, without a request.
func TestSynchronousWriteThatLosesItsBufferWaitsForReaders(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "")
	reader, writer := testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_RDONLY), testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_WRONLY|unix.O_SYNC)
	buffer := allocateAligned(t, 3*mib)
	var length, readerSize int
	cluster.GetReplica(0).Pause()
	testfs.RunConcurrently(t, 2, func(index int) (err error) {
		if index == 0 {
			if length, err = unix.Write(int(writer.Fd()), buffer); err == nil {
				readerSize, err = getKernelSize(reader)
			}
			return err
		}
		defer cluster.GetReplica(0).Resume()
		harness.WaitUntil(t, "the node has faulted in the buffer", func() bool {
			var residency [1]byte
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&buffer[len(buffer)-pageBytes])), pageBytes, uintptr(unsafe.Pointer(&residency)))
			return errno == 0 && residency[0]&1 != 0
		})
		return unix.Mprotect(buffer[mib:], unix.PROT_NONE)
	})
	require.Equal(t, mib, length, "the short count")
	require.Equal(t, length, readerSize, "the other kernel's size")
}

// The reader's refresh needs the page that its fault has locked, and that fault needs the writer's lock.
func TestLargeSynchronousAppendsBesideAMappedReader(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).RunWithTimeout("the last page", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "x")
		reader, writer := testfs.OpenFile(t, b+"/f", unix.O_RDONLY), testfs.OpenFile(t, a+"/f", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
		mapping, err := unix.Mmap(int(reader.Fd()), 0, 64*mib, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Munmap(mapping)) }()
		record, start := testfs.GenerateBytes(1, 3*mib), time.Now()
		runBesideLoad(t, func() error {
			return repeatCall(10, func(round int) error {
				length, writeErr := unix.Write(int(writer.Fd()), record)
				if size, err := getKernelSize(reader); writeErr != nil || err != nil || length != len(record) || size != 1+(round+1)*len(record) {
					return fmt.Errorf("append %d has returned %d, and the reader's kernel has size %d: %w", round, length, size, errors.Join(writeErr, err))
				}
				return nil
			})
		}, func() error {
			size, err := getKernelSize(reader)
			return errors.Join(err, testfs.CopyInKernel(make([]byte, 1), mapping[max(size, 1)-1:][:1]))
		})
		require.Less(t, time.Since(start), 15*time.Second, "no append may wait for the timeout of the lock")
	})
}
