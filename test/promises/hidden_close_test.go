package promises

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const containerClusterScript = `"$0" up --detach --dir "$1" --nodes 2 --replicas 1 --store builtin >/dev/null || exit
echo; read line; "$0" down --dir "$1" >/dev/null`

// startDescriptorCloser returns a job that has duplicated descriptor of the process pid. At the end of its input, it closes the
// duplicate as a shell ends a redirection, and gets a handled signal meanwhile.
func startDescriptorCloser(t *testing.T, pid, descriptor string) outputJob {
	command := exec.CommandContext(t.Context(), "perl", "-MPOSIX", "-e", fmt.Sprintf(
		`$| = 1; $SIG{ALRM} = sub {}; ($duplicate = syscall(%d, syscall(%d, %s, 0), %s, 0)) >= 0 or die $!; print "\n"; <STDIN>; alarm 1; dup2(0, $duplicate)`,
		unix.SYS_PIDFD_GETFD, unix.SYS_PIDFD_OPEN, pid, descriptor))
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	job := outputJob{command, input, bufio.NewReader(output)}
	_, err := job.output.ReadByte()
	require.NoError(t, err)
	return job
}

// A hidden caller can still close a descriptor that it has received. The node cannot tell the two jobs apart, because an
// INTERRUPT does not name its signal.
func TestInterruptedCloseOfAHiddenCallerOutlastsALongOutage(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "nsenter", "perl")
	directory := harness.CreateDirectory(t)
	container := fmt.Sprint("/proc/", testfs.StartInNamespaces(t, containerClusterScript, harness.GetBinary(t), directory))
	writer := testfs.StartShell(t, directory, container)
	require.Empty(t, writer.Execute(`exec nsenter --pid="$2/ns/pid_for_children" --mount="$2/ns/mnt" `+
		`perl -e '$| = 1; while (<STDIN>) { s/^echo // ? print : eval; print $@ }' "$1"`))
	defer writer.Execute(`kill("CONT", $replica) if $replica; exit`)
	require.Empty(t, writer.Execute(`open(S, "<", "$ARGV[0]/cluster.json") or die; ($replica) = join("", <S>) =~ /"replicas".*?"pid": *(\d+)/s or die`))
	descriptors := strings.Fields(writer.Execute(
		`open(R, ">", "$ARGV[0]/mnt/0/redirected") and open(K, ">", "$ARGV[0]/mnt/0/killed") or die $!; print fileno(R), " ", fileno(K), "\n"`))
	writerPID := strings.TrimSpace(testfs.ReadText(t, fmt.Sprintf("/proc/%d/task/%[1]d/children", writer.GetPID())))
	redirected, killed := startDescriptorCloser(t, writerPID, descriptors[0]), startDescriptorCloser(t, writerPID, descriptors[1])

	require.Empty(t, writer.Execute(`syswrite(R, "data") and syswrite(K, "data") and kill("STOP", $replica) or die $!`))
	require.NoError(t, errors.Join(redirected.input.Close(), killed.Process.Kill()))
	time.Sleep(longOutageDuration)
	assert.False(t, redirected.hasExited(), "the job has exited before its output could be published")
	require.Empty(t, writer.Execute(`kill("CONT", $replica) or die $!`))
	require.NoError(t, redirected.Wait())
	require.ErrorContains(t, killed.Wait(), "signal")
	require.Equal(t, "data", writer.Execute(`open(F, "<", "$ARGV[0]/mnt/1/redirected") or die $!; print <F>, "\n"`))
}
