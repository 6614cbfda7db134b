package knownissues

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkOutput returns the output of script as an error, unless it is expected.
func checkOutput(shell *testfs.Interpreter, script, expected string) error {
	if output := shell.Execute(script); output != expected {
		return errors.New(output)
	}
	return nil
}

// startExecShell returns a shell in an empty directory, in which run_exec is 'leasefs exec'.
func startExecShell(t *testing.T) *testfs.Interpreter {
	testfs.SkipWithoutPrograms(t, "cc")
	shell := testfs.StartShell(t, harness.GetBinary(t), harness.CreateDirectory(t))
	require.Empty(t, shell.Execute(`binary=$1; cd "$2"; run_exec() { "$binary" exec --config= --library-dir "$PWD/library" -- "$@"; }; run_exec true`))
	return shell
}

func TestExecKeepsIgnoredSignals(t *testing.T) {
	t.Parallel()
	shell := startExecShell(t)
	require.Empty(t, shell.Execute(`trap "" PIPE; sh -c 'kill -PIPE $$'`))
	knownbug.ExpectViolation(t, "E339", "^status 141$", checkOutput(shell, `run_exec sh -c 'kill -PIPE $$'; echo status $?`, "status 0"))
}

func TestFirstAppendOfATracedProcessSucceeds(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	c := startCluster(t, 2)
	shell := testfs.StartShell(t, c.GetMount(0, "log"))
	require.Empty(t, shell.Execute(`exec 3> "$1"; perl -MFcntl -e 'fcntl STDOUT, F_SETFL, O_APPEND or die' >&3`))
	runtime.LockOSThread() // This thread is the tracer, and ends with the test.
	require.NoError(t, unix.PtraceSeize(shell.GetPID()))
	testfs.Append(t, c.GetMount(1, "log"), "remote\n")
	knownbug.ExpectViolation(t, "E335", "Interrupted system call", checkOutput(shell, `echo local >&3`, ""))
}

func TestBindMountOfAFileSurvivesItsReplacement(t *testing.T) {
	t.Parallel()
	c, boundPath := startCluster(t, 1), t.TempDir()+"/bound"
	testfs.RunScript(t, c.GetMount(0), `echo old > reference; echo new > next; touch "$1"`, boundPath)
	require.NoError(t, unix.Mount(c.GetMount(0, "reference"), boundPath, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(boundPath, unix.MNT_DETACH)) }()
	require.NoError(t, os.Rename(c.GetMount(0, "next"), c.GetMount(0, "reference")))
	var violation error
	for attempt := 0; attempt < maxAttemptCount && violation == nil; attempt++ {
		time.Sleep(8 * time.Second)
		violation = checkContent(boundPath, "old\n")
	}
	knownbug.ExpectViolation(t, "E336", "stale file handle", violation)
}
