package simulation

import (
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

// progressLimits bound the time between two outputs of a process. Only cpuTime is independent of the machine's load.
type progressLimits struct{ cpuTime, realTime time.Duration }

// countingWriter lets another goroutine see that output has arrived.
type countingWriter struct {
	text       strings.Builder
	writeCount atomic.Int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.writeCount.Add(1)
	return w.text.Write(data)
}

// runCommand returns the combined output of command. It sends SIGQUIT at a limit.
func (l progressLimits) runCommand(command *exec.Cmd) (string, error) {
	var output countingWriter
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		return "", err
	}
	exit := make(chan error)
	go func() { exit <- command.Wait() }()
	var writeCount int64
	var startCPUTime time.Duration
	for startTime := time.Now(); ; {
		select {
		case err := <-exit:
			return output.text.String(), err
		case <-time.After(100 * time.Millisecond):
		}
		cpuTime := readCPUTime(command.Process.Pid)
		if count := output.writeCount.Load(); count != writeCount {
			writeCount, startCPUTime, startTime = count, cpuTime, time.Now()
		} else if cpuTime-startCPUTime > l.cpuTime || time.Since(startTime) > l.realTime {
			_ = command.Process.Signal(syscall.SIGQUIT) // It fails only after the exit.
			err := <-exit
			return output.text.String(), err
		}
	}
}

// readCPUTime returns 0 for a process that has exited.
func readCPUTime(pid int) time.Duration {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

func TestWatchdogEndsOnlyAProcessWithoutProgress(t *testing.T) {
	harness.SkipInShortMode(t)
	t.Parallel()
	const short, long = 300 * time.Millisecond, time.Hour
	runScript := func(limits progressLimits, script string) error {
		_, err := limits.runCommand(exec.Command("perl", "-e", `$SIG{QUIT} = sub { exit 3 }; $| = 1; print "started"; `+script))
		return err
	}
	require.Error(t, runScript(progressLimits{short, long}, "1 while 1"))
	require.Error(t, runScript(progressLimits{long, short}, "sleep 1 while 1"))
	require.NoError(t, runScript(progressLimits{short, long}, "sleep 1"))
	require.NoError(t, runScript(progressLimits{time.Second, long}, `for $end (1 .. 15) { 1 while (times)[0] + (times)[1] < $end / 10; print "." }`))
}
