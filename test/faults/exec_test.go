package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/history/workload"
	"github.com/leasefs/leasefs/test/libccall"
	"github.com/leasefs/leasefs/test/testfs"
)

var execCountersPattern = regexp.MustCompile(`(?s)\nleasefs_exec_calls_total (\S+).*\nleasefs_exec_declined_calls_total (\S+)`)

// The clients make each stat, readlink and getxattr of a path through the library of 'leasefs exec'.
func TestExecUnderRandomFaults(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "cc")
	if runInOwnProcess(t) {
		return
	}
	directory := harness.CreateDirectory(t)
	caller, program := filepath.Join(directory, "caller"), filepath.Join(directory, "leasefs")
	require.NoError(t, libccall.BuildCaller(caller))
	require.NoError(t, os.WriteFile(program, []byte(testfs.ReadText(t, harness.GetBinary(t))), 0o755)) // The clients can be another user's.
	commandLine := []string{program, "exec", "--library-dir", directory, caller}
	harness.Run(t, commandLine[1:]...).RequireSuccess(t)
	t.Setenv(workload.CallerVariable, strings.Join(commandLine, " "))
	var hasAnswered atomic.Bool
	runRandomFaults(t, clusterOptions{afterStart: func(c *cluster) {
		go wait.Repeat(t.Context(), time.Second, func() { // The counters end with the node's process.
			body, _ := monitoring.Fetch(t.Context(), c.nodes[0].metricsAddress, "/metrics")
			var callCount, declinedCount float64
			if match := execCountersPattern.FindSubmatch(body); match != nil {
				_, _ = fmt.Sscan(string(match[1])+" "+string(match[2]), &callCount, &declinedCount)
			}
			hasAnswered.CompareAndSwap(false, callCount > declinedCount)
		})
	}}, *seedFlag+1)
	require.True(t, hasAnswered.Load(), "the node must have answered a call of the library")
}
