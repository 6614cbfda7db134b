package procinfo_test

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

func TestIsSameProcessAcceptsOnlyThreadsOfOneProcess(t *testing.T) {
	entries, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	require.Greater(t, len(entries), 1)
	process := uint32(os.Getpid())
	for _, entry := range entries {
		id, err := strconv.ParseUint(entry.Name(), 10, 32)
		require.NoError(t, err)
		thread := uint32(id)
		if !procinfo.Host.IsSameProcess(thread, process) || !procinfo.Host.IsSameProcess(process, thread) {
			require.NoDirExists(t, "/proc/self/task/"+entry.Name(), "only a thread that has exited is unknown")
		}
		require.False(t, procinfo.Host.IsSameProcess(thread, uint32(os.Getppid())))
		require.False(t, procinfo.Host.IsSameProcess(thread, 0))
	}
}
