package promises

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// Perl's readline takes an error for the end of the file. This program waits for its standard input after $ARGV[1] lines.
const lineCopier = `perl -e 'open(F, "<", $ARGV[0]) or die; print scalar <F> for 1 .. $ARGV[1]; print STDERR "ready\n"; <STDIN>; print while <F>' "$1"`

const (
	inputLineCount = 100000
	sigbusStatus   = "135"
)

// startReadingJob returns a function that lets the job continue, and one that returns its output and exit status.
func startReadingJob(t *testing.T, script, path string) (resume func(), waitForFields func() []string) {
	command := exec.CommandContext(t.Context(), "bash", "-c", "ulimit -c 0; "+script+"; echo $?", "bash", path)
	var output strings.Builder
	command.Stdout = &output
	input, err := command.StdinPipe()
	require.NoError(t, err)
	messages, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	message, err := bufio.NewReader(messages).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "ready\n", message)
	return func() { require.NoError(t, input.Close()) }, func() []string {
		_, err := io.Copy(io.Discard, messages)
		require.NoError(t, err)
		require.NoError(t, command.Wait())
		return strings.Fields(output.String())
	}
}

func TestReadThatFailsWithinAFileEndsItsProgram(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	restartNode := func(end func(*harness.Process)) func(*testing.T, *harness.Cluster, func()) {
		return func(_ *testing.T, cluster *harness.Cluster, resumeJobs func()) {
			end(cluster.GetNode(0))
			cluster.Up()
			resumeJobs()
		}
	}
	for name, injectFault := range map[string]func(t *testing.T, cluster *harness.Cluster, resumeJobs func()){
		"fence": func(t *testing.T, cluster *harness.Cluster, resumeJobs func()) {
			cluster.GetNode(0).Pause()
			resumeJobs()
			time.Sleep(time.Second)
			testfs.RunScript(t, cluster.GetMount(1), "touch busy") // It waits for the fence.
			cluster.GetNode(0).Resume()
		},
		"crash": restartNode((*harness.Process).Kill),
		"stop":  restartNode((*harness.Process).Terminate),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			require.NoError(t, os.WriteFile(cluster.GetMount(1, "input"), []byte(strings.Repeat("line\n", inputLineCount)), 0o644))
			// Each value is the expected exit status. The shell discards that of a pipeline's first program, as after any crash of it.
			jobs := map[string]string{
				lineCopier + " 1 > /dev/null":                      sigbusStatus,
				"set -o pipefail; " + lineCopier + " 1 | wc -l":    sigbusStatus,
				lineCopier + " 1 | wc -l; (exit ${PIPESTATUS[0]})": sigbusStatus,
				"trap '' BUS; " + lineCopier + " 1 > /dev/null":    "0",
			}
			jobs["unshare --pid --fork "+lineCopier+" 1 > /dev/null || (exit 99)"] = "99" // The init of a container gets SIGKILL.
			var resumes []func()
			results := map[string]func() []string{}
			for script := range jobs {
				resume, waitForFields := startReadingJob(t, script, cluster.GetMount(0, "input"))
				resumes, results[script] = append(resumes, resume), waitForFields
			}
			if name == "fence" { // Without a writer, the watchdog stays only for the readers.
				startBufferedWriter(t, cluster.GetMount(0, "busy"))
			}
			injectFault(t, cluster, func() {
				for _, resume := range resumes {
					resume()
				}
			})
			for script, expected := range jobs {
				fields := results[script]()
				assert.Equal(t, expected, fields[len(fields)-1], "%s: %q", script, fields)
			}
		})
	}
}

func TestFailedFirstReadEndsItsProgram(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "input"), "line\n")
	resume, waitForFields := startReadingJob(t, lineCopier+" 0", cluster.GetMount(0, "input"))
	cluster.GetNode(0).Kill()
	resume()
	var violation error
	if fields := waitForFields(); fields[0] == "0" {
		violation = errors.New("the program has succeeded without a line")
	}
	knownbug.ExpectViolation(t, "W22", "without a line", violation)
}

func TestReadAfterAnotherProcessHasLostItsLockEndsItsProgram(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "input"), strings.Repeat("line\n", inputLineCount))
	testfs.OpenInProcess(t, cluster.GetMount(0, "input"), unix.O_RDONLY).Require(flockCall)
	resume, waitForFields := startReadingJob(t, lineCopier+" 1 > /dev/null", cluster.GetMount(0, "input"))
	fenceLockHolder(t, cluster, "input")
	resume()
	require.Equal(t, []string{sigbusStatus}, waitForFields())
}
