package promises

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The files with dirty pages need more threads than the watchdog has, so their user is stopped.
func TestWatchdogStopsNoReaderOfOtherFiles(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	mapper, reader := startPerlInterpreter(t, cluster.GetMount(0)), startPerlInterpreter(t, cluster.GetMount(0))
	require.Empty(t, reader.Execute(`for (1..16) { sysopen($files[$_], "$ARGV[0]/input$_", O_CREAT | O_RDONLY) or die }`))
	require.Empty(t, mapper.Execute(fmt.Sprintf(`for (1..500) { open(F, "+>", "$ARGV[0]/mapped$_") and truncate(F, 1) or die; `+
		`push @addresses, syscall(%d, 0, 1, 3, 1, fileno(F), 0); close(F) } `+
		`pipe(R, W); for (@addresses) { syswrite(W, "d"); syscall(%d, fileno(R), $_, 1) == 1 or die }`, unix.SYS_MMAP, unix.SYS_READ)))
	isStopped := func(process *testfs.Interpreter) bool {
		return strings.Contains(testfs.ReadText(t, fmt.Sprintf("/proc/%d/status", process.GetPID())), "tracing stop")
	}
	cluster.GetNode(0).Pause()
	defer cluster.GetNode(0).Resume()
	harness.WaitUntil(t, "the stop of the mapper", func() bool { return isStopped(mapper) })
	time.Sleep(time.Second)
	require.False(t, isStopped(reader))
}
