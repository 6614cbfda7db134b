package promises

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// runAfterWritersCrash crashes the node of a job that appends a line to the file "output", and returns the output of script on another node.
func runAfterWritersCrash(t *testing.T, savedContent, line, script string) string {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "output"), savedContent)
	testfs.OpenInProcess(t, cluster.GetMount(0, "output"), unix.O_WRONLY|unix.O_APPEND).Require(newWriteCall([]byte(line)))
	cluster.GetNode(0).Kill()
	require.ErrorIs(t, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "renamed")), unix.EIO)
	return strings.TrimSpace(harness.RunProgram(t, nil, "bash", "-c", `cd "$1"; `+script, "bash", cluster.GetMount(1)).RequireSuccess(t))
}

func TestProgramThatIgnoresReadErrorsFailsOnAMarkedOutput(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	var violation error
	if output := runAfterWritersCrash(t, "header\n", "record\n", `perl -e 'open(F, "<", "output") or die; print while <F>'; echo $?`); strings.HasSuffix(output, "\n0") {
		violation = fmt.Errorf("the reader has printed %q and succeeded", strings.TrimSuffix(output, "0"))
	}
	knownbug.ExpectViolation(t, "W20", "succeeded", violation)
}

func TestParallelRepeatsNoJobOfAMarkedLog(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "parallel")
	const log = "Seq\tHost\tStarttime\tJobRuntime\tSend\tReceive\tExitval\tSignal\tCommand\n1\t:\t0\t0\t0\t0\t0\t0\techo first\n"
	var violation error
	output := runAfterWritersCrash(t, "", log, "PARALLEL_HOME="+t.TempDir()+" parallel --will-cite -k --joblog output --resume echo ::: first second; echo $?")
	if strings.Contains(output, "first") && strings.HasSuffix(output, "\n0") {
		violation = fmt.Errorf("the finished job has run again: %q", output)
	}
	knownbug.ExpectViolation(t, "W21", "has run again", violation)
}
