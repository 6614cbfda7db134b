package procinfo

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kernelcall"
)

// Only kernelcall.Runnable extends a recall, so a starved caller must not be reported as kernelcall.Pending, nor a blocked one as runnable.
func TestWatchStarvation(t *testing.T) {
	thread, inspect := startWatchedCall(t)
	thread.writeFile("syscall", "running\n")
	require.Equal(t, kernelcall.Pending, inspect(), "without a readable user time")
	for index, sample := range []struct {
		isBlocked bool
		userTicks int
		expected  kernelcall.Progress
	}{
		{false, 100, kernelcall.Runnable},
		{true, 100, kernelcall.Pending},
		{false, 101, kernelcall.Runnable},
		{false, 200, kernelcall.Finished},
	} {
		if thread.writeFile("syscall", "running\n"); sample.isBlocked {
			thread.blockInCall(1, "request_wait_answer", "fuse_file_fallocate")
		}
		thread.writeFile(fmt.Sprintf("task/%d/stat", os.Getpid()), fmt.Sprintf("1 (caller) R 0 0 0 0 0 0 0 0 0 0 %d 0\n", sample.userTicks))
		require.Equal(t, sample.expected, inspect(), "sample %d", index)
	}
}
