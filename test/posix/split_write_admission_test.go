package posix

import (
	"fmt"
	"os/exec"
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
func TestSynchronousWriteThatTheFileSizeLimitShortensWaitsForASlowReader(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "prlimit", "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "")
	// The close would publish the size too, so the writer stays until the test has read it.
	writer := exec.CommandContext(t.Context(), "prlimit", fmt.Sprint("--fsize=", 2*mib), "perl", "-e", fmt.Sprintf(
		`$| = 1; sysopen(F, shift, %d) or die; <STDIN>; print syswrite(F, "x" x (3 << 20)), "\n"; <STDIN>`, unix.O_WRONLY|unix.O_SYNC), cluster.GetMount(0, "f"))
	input, err := writer.StdinPipe()
	require.NoError(t, err)
	output, err := writer.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, writer.Start())
	var length int
	kernelSize := getSizeOfPausedReader(t, cluster, func() error {
		if _, err := fmt.Fprintln(input); err != nil {
			return err
		}
		return ignoreLength(fmt.Fscan(output, &length))
	})
	require.NoError(t, input.Close())
	require.NoError(t, writer.Wait())
	require.Equal(t, 2*mib, length)
	require.Equal(t, 2*mib, kernelSize, "FIONREAD")
}
