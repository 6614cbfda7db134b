package posix

import (
	"fmt"
	"testing"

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
